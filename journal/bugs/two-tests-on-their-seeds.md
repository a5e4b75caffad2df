# Two tests passed only on their seeds

**Found by** a model, when changes of the wire failed them.

| Test | Cause | Fix | Before | After |
|---|---|---|---|---|
| `Crowd.ThatBorrowsFromAfarLeavesRoomForTheFlood` allows control half of a link. | Messages to other routers could alone take half. | They take a third once the link is busy. | 45 to 50.2% on 6 seeds, of which 2 failed | 41 to 43% |
| `merge-over-a-thin-link` allows 10 s. | A pull that timed out was still served, and then served again. | A repeated pull takes the place of the earlier one. | 6.8 to 9.6 s on 20 seeds | 5.1 to 8.3 s, and 18 under 6.7 s |

**Cost.** In that crowd, the 99th percentile of the wait for a lease rose from 3.0 to 4.4 s. The median stayed at 0.18 s.

**A wrong guess.** The audit was thought to fill the thin link. It does not. A witness that is behind does publish again what it has witnessed, about 350 claims there.
