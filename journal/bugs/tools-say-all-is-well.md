# `trace`, `routers` and `switch` gave wrong answers

**Found by** two desk testers and the tester who played an engineer (all models), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| `trace` let a captive phone out, or left by a silent provider. | It knew only whether the uplink was down. | Both are failures of their own. |
| It let an IPv6 address out when IPv6 had no way. | The probe had no family. | It has. Beyond a router of 0.5.0 it follows IPv4. |
| By MAC address it followed an abandoned lease. | It took the lowest address. | It takes the lease that was renewed last. This has no test. |
| "Not heard since" moved to a neighbour's restart. | Losses were saved hourly. | A stop saves them too. |
| It still moved after a neighbour's crash. | The neighbour gave its own start as the time of the loss. | It marks that as a guess, in its row and its file. A guess replaces no known date, and a date is dropped as soon as there is a route again. |
| It was the time at which one link had failed, long before. | A neighbour's word always won. | A much later loss of the route wins. |
| `switch` counted forgotten routers. | It went by the ring's seats. | It goes by the list of routers. |

**Cost.** One byte in a probe and in a row, and one write at a stop.

**Tests.** `tests/system/test_truthful_tools.py` and `test_a_switch_does_not_count_forgotten_routers`.
