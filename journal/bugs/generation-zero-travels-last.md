# A renewed claim at generation 0 travelled last at a merge

**Found by** a model, by reading. No missed deadline was seen.

**Cause.** A renewal goes in the log that is pulled last if its claim is old, and age was read from the generation. So a firm claim at generation 0 always looked old, though it is the likeliest to have a rival.
Its renewal supersedes its grant, so a phone that reconnected during a split had its duplicate found only at the end of the merge.

**Fix.** Such a claim always counts as young.

**Cost.** Its renewals are pulled in full and ahead of locations: 10 bytes each, where a brief renewal takes 3.5.

**Test.** `Table.ARenewalAtGenerationZeroNeverWaits`.
