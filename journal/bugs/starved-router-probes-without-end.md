# A starved router probed departed phones without end

**Found by** a model that [timed 0.5.1 against 0.5.0](../cost-of-0.5.1.md#a-storm-among-starved-routers). It was never released.

**How it showed.** A simulated storm among slow routers broke `roam_reached` eight times as often as under 0.5.0. Links went down, and tables still differed 12 s after the end.

**Cause.** A router that was 50 ms late to judge a departed phone [began a new round of probes](thrown-off-unread.md), and put the verdict off. A starved router is always that late, so no round was the last.
The busiest router sent phones 10,563 frames in place of 3,550. Its turns grew to seconds, and its neighbours gave it up.

**Fix.** A stall earns one probe, and a further stall only if it is twice as long. Probes also end once the phone's entry is cleared.

The simulator had a fault of its own. It never told the pacer when a turn's packets had left, as the daemon does, so a slow router took its own delay for a queue.

| `roam_reached` broken, without NAT | `run --seed 7101` | 1 | 2 | With NAT, 7101 |
|---|---|---|---|---|
| 0.5.0 | 130 | 51 | 192 | 690 |
| Before | 1,131 | | | 1,603 |
| Only the simulator mended | 717 | | | |
| Only the probes mended | 103 | | | |
| Both | 69 | 14 | 100 | 576 |

**Guessed wrongly.** The fixes of pacing, since undoing them gave 600. Once links fail, any change moves the count by hundreds. Counting each router's turns and frames found the cause in one run.

**Test.** `Probed.ARouterThatIsAlwaysLateSoonStopsAskingAPhoneThatHasLeft`.
