# A lease is tentative just over 2 s after the tenth router resumes

**Open. Found by** the explorer: seed 950003830, and 960003545 and 960003825 with `--conflicts`.

**How it shows.** One router of exactly ten pauses for 3 s or so. A phone that asks 2.00 to 2.07 s after it resumes gets a tentative lease, until its next renewal.

**Cause.** To the others this is a merge that brings them up to ten, and [no lease is firm for 2 s after one](n8-promoted-in-a-merge.md). They count from the route's return. The promise counts from the resume, which no other router sees.

**Not fixed.** A shorter wait would pass, but it is what keeps a lease from being promoted before a merge has brought its firm rival. To hold the ACK until the wait is over would slow every new phone in those seconds.
Neither was built.

**Test.** `tests/known/tenth-router-resumes`, which breaks on 19 of its 20 seeds.
