# K32: tests that passed only on their own seeds

**Found by** running them on other seeds. Any change that moved the dice could fail them.

| Test | Cause | Now |
|---|---|---|
| `Stream.DoesNotTakeAVeryLossyLinkForAFullOne` | The router's fault: retries vary the round trip, and it took the timeout as the sign of a queue. | It takes the mean. No false congestion in 200 seeds, and the test runs 30. |
| `Stream.RecoversALostLastBatch` | Its 100 ms left no time for the repair after a Hello that takes up to 100 ms. | The Hello and the repair are bounded apart, on 100 seeds. |
| `Stream.KeepsToItsShareOfALossyLink`, `Stream.SlowsDownForASlowLinkAndRecovers` | They bounded the first seed and the extremes of a spread. | Quantiles of three times as many seeds. The second's low ones are the 2nd and 8th percentiles, where they were the least and the 5th, and it gains two medians. |
| `Routes.WakeRoutersSeldomEvenInAStorm`, `Session.StartsAgainWhenItFallsOutOfTheRing` | The bound lay inside the spread. | It holds for the mean or median of 30 seeds, and each seed has a looser one. |
| `routes-differ-by-direction` | Downloads were to make the routes differ, and did not on 10 of 40 seeds. | The order in which links come up does it, on 100 of 100. |
| `call-beside-downloads` | Its p99 was the worst of 80 samples. | It is that of every datagram, and the worst of the 80 is bounded by 50 ms. |
| `found-winner-changes-twice` | Its duplicates came by chance. | One phone names a taken address. `tests/unit/leasing/reversal_test.cpp` shows the bug for which it was kept, and fails without that fix. |

**Still so.** `call-beside-downloads` fails on 14 of 1,500 seeds, and on 8 without the padded packets that try a link. In about one seed in 1,000, with or without them, one download all but stops. That is not traced.
The downloads in the old `routes-differ-by-direction` broke `roam_reached` on 1 of 40 seeds, with full link queues. That is not traced either.
