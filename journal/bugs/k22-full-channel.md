# K22: phones are not reached on a full shared channel (open)

**Found by** the lab.

**How it shows.** `ferry --routers 120 --channel-kbps 6000` breaks `roam_reached` on four of the seeds 301 to 306.

**Cause.** The lab's probes and the routers' own messages together [need more air than there is](../probes-on-shared-air.md). These runs, at cd3bfa0, had a temporary log of each dropped probe, and of
what each router was offered and how busy its air was, by the second. No probe was lost for want of a route. All were dropped by a pacer or a full queue, most of them at one uplink.

A probe takes 260 µs from every router in range. So one that goes two hops or more takes at least 520 µs of the uplink's air, before any retry or control frame.

| Seed | Broken | Probes dropped; share at that uplink | Probes offered there in the worst second | Air that two hops of them need | Seconds with its air 90% full or more |
|---|---|---|---|---|---|
| 301 | 0 | 3,173; 96% | 667 kbit/s | 72% | 22 |
| 302 | 132 | 27,379; 71% | 1,352 kbit/s | 146% | 17 |
| 303 | 425 | 33,018; 95% | 1,647 kbit/s | 178% | 32 |
| 304 | 2 | 2,626; 93% | 671 kbit/s | 73% | 14 |
| 305 | 0 | 250; 100% | 288 kbit/s | 31% | 15 |
| 306 | 1,104 | 100,471; 77% | 2,223 kbit/s | 241% | 35 |

The offers are lower bounds, since only links that were busy or dropping were logged. On 302, 303 and 306 the lab offers more than the channel can carry. On 304 it need not, but control took
29% of that uplink's air in its fullest second, so less control might hold it. [Earlier trials](../probes-on-shared-air.md) found no such saving that helped.

**The other runs of K22.**

| Run | Now |
|---|---|
| `storm --routers 400 --phones 20000 --seconds 29`, seeds 8101 to 8108 | All eight hold. Four broke in 0.3.0. |
| `arrivals --slow 40 --seed 1084` | [The router's fault](new-phone-among-slow-routers.md) |
| The community maps | Not run, since they are not kept here |

**Test.** `ferry-on-a-full-channel`, expected to fail, has 30 routers on 1.7 Mbit/s. It broke on all of 24 seeds.

**Since then,** [thinner probes](../probe-budget.md) let 302, 303 and 306 hold. The test still fails.
