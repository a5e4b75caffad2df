# A call moves during a switch

Open. On a loaded machine, the tests of the switch failed now and then with "Connection refused": a call's datagram had left by another
border than its exit. A developer (a model) timed such datagrams in a copy of the tests that started some daemons late. There are three cases.

| The switch | In charge at the phone's router | The call |
|---|---|---|
| A failed trial | The held copy, started afresh | Moves until its exit is back |
| From 0.5.1 | This release | Moves after 3 s, until its exit is back |
| Back to 0.5.1 | 0.5.1 | Moves, often for good |

**A failed trial** cleans the kernel before it goes back. So the phone's router has no hint and no list, and takes the first border that it hears.
With the exit's daemon 2 s late the call left by another for 0.8 s, and with 6 s for 3.6 s. The same happened with 0.6.0 on both sides of the switch,
and with 0.7 on both sides. 0.5.1 kept the call in the one run that was tried.

**From 0.5.1** there is no list to inherit, so a router waits for borders that are still starting, for 3 s (`kStagger`), as 0.6.0 does.
With the exit's daemon 6 s late, the call left by another for 1.5 s. From 0.6.0 the same delay moved nothing.
A longer wait was not tried, since it would soon break the limit of 5 s on a call's silence.

**Back to 0.5.1,** the phone's router has no record of the call. With the lampposts' daemons 8 s late, 0.7's programs kept two roamed calls to their exits
beside borders that ran 0.5.1. Both moved a second before their router's 0.5.1 was ready, which is about when it takes over.
A call's exit is often not its nearest border here, even with no roam, both in 0.7 and before it.

Over a mix of delays, a call moved in 9 runs of 16 on the way back from 0.7, and in 2 of 12 from the programs before this release's fixes.
Those runs were not matched. With the two roams and the lampposts 8 s late, it was 2 of 4 against 0 of 4.
**So the fault is older, but 0.7 may have made it more likely.** Why 0.5.1 does not learn the exit from the borders is not traced.

**Tests.** No router was changed, and no test forces these. The two tests of a whole switch run alone, with the same demands.
After a failed trial from 0.6.0, a call may move, and must go back.
