# N81: a disk let a tentative renewal replace a firm lease

**Found by** the leases tester (a model), by reading. It was shown in a unit test only.

**How it would show.** One side of a split renews a claim that it knows only as tentative. After the merge and a power cut, the lease is tentative everywhere.

**Cause.** The disk keeps one record of each claim, and took the later stamp. The table never lets a tentative record supersede a firm one.

**Fix.** The disk keeps the firm one, for as long as either. **Cost:** none.

**Test.** `Store.ATentativeRenewalLeavesAFirmLeaseFirm`.
