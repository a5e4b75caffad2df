# A very slow link shut a phone out if its rate was configured

**Found by** a reviewer (a model), as the failures of `link-below-the-pace-floor` that were left with the true `link_kbps`.

**How it showed.** With `link_kbps = 200` on a link of that rate, a phone lost every packet for 1.4 to 3.5 s beside a download, on 8% of seeds. The download got only 60 to 80 kbit/s.

| | Cause | Fix |
|---|---|---|
| A | One frame takes 60 ms there, which looked like a queue. The rules that allow for that began at an eighth of `link_kbps`, so the pace sank to under half of the link. | They apply under 250 kbit/s too. |
| B | Small packets may pass in a burst of 16 ms, which at that pace does not hold two. | The burst is at least 600 bytes. |
| C | An answer after a run of lost echoes let the brake off, and a cut needed a second long wait. | Such an answer is enough, if it has waited long itself. |
| D | With A, the pace rose at its fastest up to the link's own rate. | It creeps from 85% of `link_kbps`, as on other links. |
| E | A first echo whose answer met the full queue on the way back was taken to show one on the way there, and the idle direction's pace fell to 16 kbit/s. | It takes two round trips. |

| Change | True rate | Default rate | 120 kbit/s, default |
|---|---|---|---|
| None | 117 of 1,500 failed | 0 of 1,500 | 11 of 300 |
| A | 2 of 600 | | |
| A, B | 1 of 600 | 1 of 600 | 3 of 600 |
| A, B, C | 1 of 1,000 | 0 of 1,000 | 3 of 1,000 |
| A to D | 2 of 2,400 | 1 of 1,500 | |
| **All five** | 1 of 2,400 | 0 of 2,400 | |

The download now gets about 145 kbit/s. So few failures cannot tell the last four rows apart: C to E were each read from the trace of a seed that failed.

**Wrong guesses.** That the wait to aim for should go by the pace, and not by the measured load: 2 of 1,000 failed, and 7 at 120 kbit/s. That the pace should also fall slowly near the configured rate: 7 of 1,500 failed.

**Open.** One seed of those 4,800 still fails, and was not traced. Seeds 1 to 600 hold with both rates, but each change of the wire draws them anew, so CI allows four failures.

**Found on the way.** `IsNotFooledByJitterOrALongerDelay` held on only 11 of 40 seeds. When a link with 30 ms of jitter gained 48 ms of delay, its waits were never level to 8 ms, so the delay was taken for a queue. The pace collapsed and lost over 500 kB on 32 seeds. A plateau now allows for the jitter that the link has shown, and that happens on 3. The test holds on 28, since such jitter still keeps the pace close to the load.

**Tests.** `very-slow-link-with-its-true-rate-on-other-seeds`. Two expected failures became too rare to show in 300 seeds, and have thinner links: `download-beside-a-call-on-a-very-slow-link` fails 23 of 150 at 80 kbit/s, and `tour-crosses-a-full-thin-link` 5 at 100.
