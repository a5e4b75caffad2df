# A search for a witness was dropped with no answer

**Found by** reading the code. It was not seen in a run.

**Cause.** With 2,048 searches open, `Witness::find` dropped its callback, so that exchange waited until it expired.

**Fix.** The oldest search fails in its place, and its exchange, if it is still open, tries again. **Cost:** none.

**Test.** `Witness.EverySearchIsAnsweredThoughTooManyAreOpen`.
