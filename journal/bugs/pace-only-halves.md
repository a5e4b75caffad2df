# A download shut other phones out of a very slow link

**How it showed.** On a link of 200 kbit/s with `link_kbps` at 2,000, some phone lost every packet for 1.4 s or more in 21 of 600 simulated runs. That was put down to the download's start, but 8 of them came later.

| | Cause | Fix |
|---|---|---|
| A | Each cut at most halved the pace. A full queue drops most echoes, so four cuts took 1.3 s. | If the queue has dropped an echo, a cut may go to an eighth. |
| B | The brake on silence stopped at an eighth of `link_kbps`, which is more than this link carries. | It goes on to a quarter of that, if the neighbour is heard. |
| C | A wait under one frame's time counts as the link's own. That time came from the last looks, which often see no frame, so a growing queue was excused. | While the pace holds phones back, the time comes from the pace. |
| D | A cut went by what the router's queue took in, which is nearly nothing just after a cut. The pace fell to a quarter of the link's rate, where even sparse flows are dropped. | A cut leaves 70% of what the neighbour has received since the queue filled. |

| Change | Runs that failed | Call's loss | Download, kbit/s |
|---|---|---|---|
| None | 21 of 600 | 3.5% | 120 |
| A | 8 of 600 | 3.4% | 119 |
| B | 10 of 600 | 3.6% | 121 |
| C | 18 of 600 | 3.0% | 122 |
| A, B, C | 11 of 600 | 2.6% | 119 |
| A, D | 4 of 900 | 4.8% | 142 |
| A, B, D | 2 of 2,000 | 4.7% | 141 |
| A, C, D | 7 of 3,100 | 3.7% | 141 |
| **All four** | 1 of 3,000 | 3.6% | 140 |

On real daemons, 24 of 24 runs held, which is too few to tell one failure in 25 from none. In all rows but the last, A needed the latest answer itself to follow a lost echo. The same seeds of 100 fail before and after in `none-of-200-downloaders-starves` (9) and `downloads-slow-without-loss` (3).

**Wrong guesses.** That A to C would be enough: steeper cuts exposed D. That the neighbour's count alone would do for a cut: it sees few frames, and 10 of 900 runs failed.
That D could apply to any long wait: `IsNotFooledByJitterOrALongerDelay` failed, so it needs a lost echo.

**Open.** In the one run that is left, the pace and the unanswered echoes were reset as the download began, as they are when a link goes down. At 120 kbit/s, 11 of 300 runs fail, where 25 did. Of three that were read, one had looks half a second apart, and two lost small packets in the router's own queue.

**Tests.** `link-below-the-pace-floor-on-other-seeds`. `download-beside-a-call-on-a-very-slow-link` is expected to fail.
