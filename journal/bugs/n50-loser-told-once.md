# N50: an IPv6-only loser that missed one frame was not told for a minute

**Found by** the clients tester (a model), on real daemons.

**How it showed.** The loser heard nothing for the 2 s round a merge. It then sent from its lost prefix for 58 s before it was told.

**Cause.** The withdrawal, and the probe whose answer stands for a solicitation, were sent once, and the router then took the phone as told.

**Fix.** Both are repeated at any frame from the lost prefix, at most once a second. A loser that sends nothing and has shown no other address gets both every 2 s for a minute, and then each minute while it may be here.

**Cost.** Up to 60 small frames in the first minute for a loser that is asleep.

**Tests.** `NdTest.TellsALoserAgainForAsLongAsItUsesTheLostPrefix` and `NdTest.TellsAnIdleLoserAgainUntilItHasGone`.
