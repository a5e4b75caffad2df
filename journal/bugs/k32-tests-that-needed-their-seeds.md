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

**Second reading,** by the tester of the link fixes (a model). The six old unit tests still passed on their own seeds, so no limit had needed to go, and several new forms were looser.

- The old limits are back on their own seeds, beside the sweeps, and the sweeps' extremes are bounded. The median of `Session.StartsAgainWhenItFallsOutOfTheRing` is bounded by 11.75 s; the reader proposed about 11.5 s, and it is now 11.6 s.
- `call-beside-downloads` has its 30 ms again. The old workload of `routes-differ-by-direction` is back as `roams-beside-downloads`.
- No router reverses a winner in `found-winner-changes-twice` any more, so it is now `taken-address-named-in-a-split`. No scenario shows a conflict settling across a reversal.
- Locations are checked again beside a link of 40 kbit/s. `Routes.WakeRoutersSeldomEvenInAStorm` runs 6 seeds, since 30 took 27 s.
- The reader saw a download stall on 4 of 1,000 seeds of `call-beside-downloads`, and on none with 0.3.0.
  `roams-beside-downloads` broke `roam_reached` on 7 of 120 seeds, as the downloads begin.
  [Both are traced](downloads-in-a-rush.md).
