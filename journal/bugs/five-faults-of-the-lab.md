# Five faults of the lab

**Found by** the tester who traced the explorer's failures (a model). Each made the lab blame the router, or point at the wrong cause.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 12 of 18 resets were of calls that had fallen quiet. | The lab stops a stream that has no way out, so it judged no steady one through a split. | The quiet calls stay, and their resets are the router's. `--steady-calls` runs the same seeds without the silences, and so does a batch in the tests. | `SteadyCalls.GoOnWhileTheyHaveNoWayOut` |
| 4 of 5 hangs were of a phone that had walked into another fragment. | `Life::same_wait` went on counting there, against a stated limit: that router cannot know how long the call has waited. | It begins again, but only between two fragments. | `ConnectionKept.CountsAWaitAfreshOnlyInAnotherFragment` |
| A connection was called ended early. | A daemon that ran for 0.2 s counted as a way to the border. | Reach must last 0.4 s. | `ConnectionKept.DoesNotTakeAMomentsLinkForReach` |
| Five reroutes never ended, in every build. | Their first probe left before its connection had an exit, so any uplink seemed to do. Their border lay beyond the cut. | The exit is where that probe arrived. | `Reroutes.LeaveOutAConnectionWhoseBorderIsBeyondTheCut` |
| Three shrunk files had another cause than their seeds. | The shrinker deleted links, until borders had never met. | It keeps a district with NAT in one piece. | `Shrink.KeepsADistrictWithNatInOnePiece` |

**Cost.** Shrunk files keep more links, so the test of how small they get has no NAT. `call-waits-afresh-after-a-visit-beyond-a-split`, which showed that limit, now holds.
