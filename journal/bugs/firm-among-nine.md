# A firm lease was granted among nine routers

**Found by** the explorer. It had been called a limit.

**Cause.** A router that had answered an earlier and a later ballot counted for those between, though it may have been cut off then.

**Fix.** Nine routers must answer one ballot. Once each has been heard, ballots are repeated with no backoff, and after 24 of them and 6 s the lease is tentative.

**Test.** `ten-routers-never-at-once` failed on 7 seeds of 100, and now on none of 300.

**What failed.** With the backoff kept, phones on a line of ten with 45% loss waited for up to 26 s.

**Cost.** On that line the median wait rose from 0.8 to 1.1 s, and 1 lease of 24 was tentative. At 30% loss nothing changed. Answers within 150 ms of the question still count as given at one moment.
