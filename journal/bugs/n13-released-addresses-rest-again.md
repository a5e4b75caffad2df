# N13: an empty pool was reported full after a power cut

**Found by** the leases tester (a model).

**How it showed.** Phones released their leases, and the district lost power. It then said `pool_full` with no lease running.

**Cause.** The clock resumed from the last renewal on the disk. The releases lay in its future, so their rest had not begun.

**Fix.** It resumes from the endings too. **Cost:** none.

**Test.** `AfterPowerCut.AReleasedAddressDoesNotRestAgain`.
