# Restarts changed what a router made of a border

**Found by** a tester (a model), each in 3 runs of 3.

| How it showed | Cause | Test |
|---|---|---|
| A lamppost's restart reset a connection by a doubted border whose line worked, and moved a call. | A doubted border kept its flows only at routers that had seen it fit. | `ADoubtedBorderKeepsItsFlowsWhateverItWasBefore` |
| While the only good border restarted, DNS and new connections went to a dead provider for 10 s. | Only borders with a daemon could be the best. | `WhileTheOnlyGoodBorderStartsItKeepsItsRank` |
| A call lost 1.5 s while a border with a dead provider restarted. The explorer had found that. | A border that was starting counted as live. | `border-with-a-dead-provider-restarts` |
| When a sixth border became the best, a flow by the fifth left by it for a moment. | The plan dropped a stop that did not fit. | `ASixthBorderThatBecomesTheBestPushesNoneOffTheTour`, `TourPlans` |

**Fix.** [A border's state is what it says now](../a-borders-word.md#a-borders-state), and a tour that has no room goes on to every border.

**Cost.** If the best border dies and the next is only doubtful, new connections take that one 0.5 s later.
