# N82: a second clash of the same two phones was not reported

**Found by** the leases tester (a model), by reading. It was shown in a unit test of whole routers.

**Cause.** A conflict was known by its address, winner and loser, and the last 4,096 were never reported again.

**Fix.** The report also names the loser's claim, so a new claim is a new conflict. **Cost:** 24 bytes for each conflict that is remembered.

**Test.** `TwoPhones.ThatClashOverOneAddressAgainAreReportedAgain`.
