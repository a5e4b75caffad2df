# What the slowest reroutes are made of

Reroutes took 220 ms at p99 on a day and 350 to 500 ms in a storm, against targets of 100 and 250. We had blamed slow flows and second failures, without tracing
any. So we printed, for each sample, the alarms and verdicts on its path and every search and change of next hop for its destination.

A full-size run has only 90 to 260 samples, so designs were compared on eight seeds pooled (8101 to 8108), in the simulator:

| Set | `generate` |
|---|---|
| Light days; light storms | `day --routers 300 --phones 1500 --seconds 90`; `storm --routers 400 --phones 2400 --seconds 32` |
| Days; storms | `day --routers 300 --phones 24000 --seconds 50`; `storm --routers 400 --phones 20000 --seconds 29` |

Rows with no commit are changes of a constant or a few lines.

## Five causes

**1. A dead router was found again by each of its neighbours.** The first moved its packets to a second, whose route also led through the dead one. That one's
traffic was new and went one way, so it took 140 ms more, and then a third began. Nearly every storm sample over 200 ms had such a chain.

| Light storms | Mean | Over 250 ms, of about 330 |
|---|---|---|
| As it was | 127 ms | 25 |
| A message tells the neighbours which router is suspect (d7b7078) | 103 ms | 10 |
| That message, and the quicker check of cause 2 | 99 ms | 10 |
| **No message: a router that is searched checks its own next hop** (183fbda, c844b20), and that check | 97 ms | 10 |
| Both | 96 ms | 6 |

On the heavier storms, both together gave 1 of 309 and the check alone 1 of 296. So the message went.

**2. One-way traffic waited 95 ms.** At 20 packets a second, the answer to one check came 6 ms after a packet, so the next but one just missed the limit.

| Days | Over 100 ms | Checks | Control's air, p50 / max |
|---|---|---|---|
| 95 ms, as it was (light days) | 55 of 1,516 | | 9.1 / 29% |
| 85 ms | 14 of 870 | 391,000 | |
| **45 ms** | **6 of 787** | 673,000 | 11 / 31% |
| 45 ms, but one check in 90 ms at most | 14 of 777 | | |
| 45 ms up to four packets, and otherwise 95 (5938f85) | 19 of 779 | 436,000 | 10 / 32% |

This is a real trade-off against [shared air](probes-on-shared-air.md), where no row meets the target. We chose the row that meets one of the two.

**3. The allowance for a busy channel was spent on idle links.** It was eight times the mean round trip's excess over the least. But IHUs ride in long frames, and
come every 2 s, so one burst stretched a verdict from 30 to as much as 97 ms, for 10 s. That showed only at full size. Probes' answers alone tell the two apart. This is their longest excess
in each second at each router:

| | Median | 90% | 97% |
|---|---|---|---|
| Private links, in a day and a ferry | 2 ms | 3 ms | 3 to 4 ms |
| One 6 Mbit/s channel, four ferries | 3 ms | 6 to 8 ms | 11 to 89 ms |

So only what exceeds 4 ms counts, as a fading peak for the whole radio. A peak for each link, doubled, with a verdict after one probe, was not enough: 13 of 16 shared channels broke `roam_reached`, against 7.

**4. The default route asked toward the failure.** A router heard that its route was bad before any neighbour had another to offer, sent its seqno request the old way, and
repeated it after 150 ms. It now asks whenever the best offer changes (90e7a38). The scenario `quick-reroute` had passed by its seed: 9 of 20 seeds missed its 160 ms, and now none of 40.

**5. Searches waited** 25 and 50 ms between rounds, where answers take 6 to 19 ms in the first. They now wait 18 and 35.

## False alarms

One unanswered probe as the verdict met both targets most easily, with means of 45 and 79 ms. We had counted its false suspicions while the old allowance still gave the second probe time to be
answered. Without that there were 2.5 a second among 400 routers, and they were 14 of the 15 route flaps that we traced at three merges. With two probes, the second sent after one round trip, those merges had 2 flaps.

The independent check then showed that a false alarm could lose packets. We took that to be a route moving to a neighbour that lacked a recent location, which a unit test does show. A suspect link is now left by the rule for a
stopping router (cd06704), which deleted a case. The two changes cost 11 ms of the day's mean and 18 of the storm's, and the pooled p99s stayed at 100 and 250 ms.

**A hub was starved by its own checks.** On a real map with a router of 64 neighbours, checks every 45 ms overdrew the radio's budget. Those that waited for it counted as silent neighbours, which cut the budget further, and thousands of leases never spread.
None of our generated districts has such a hub, and the explorer's 11,000 seeds had not shown it. A check is now made only while the budget has room (22c8f32).

## What is left at full size

The targets are met on the small districts, and missed on 1,200 routers, where ways round are longer and searches larger. These are the p99s, each of one run:

| | Before (seed 902) | After (seeds 1201 to 1203, 1206, and 1301 to 1304) |
|---|---|---|
| Reroute on a day | 220 ms | 150, 150, 250 ms |
| Reroute in a storm, which is the slowest of about 90 | 350 and 500 ms, at two commits | 200, 250, 300, 360, 420, 450, 700 ms |
| Every roam in a storm | 168 and 176 ms | 59, 80, 95, 122, 161, 171, 180 ms |

So the storm's median reroute fell from 120 to 100 ms, and its slowest is not shown to be any better.

- **A day:** 8 of 250 samples were over 100 ms in seed 1203. Three needed the search of 8 hops, which begins 53 ms after the verdict and has four legs. Three met a dead router, at 120 to 140 ms, and two a late verdict. Only
  routes installed beforehand would mend the first kind, and on a long way round they are not feasible.
- **A storm:** 9 of 97 were over 250 ms in seed 1201. All nine followed routers' deaths, with several searches for the same destination under way at once. So did the 700 ms of seed 1301. A search for 1,000 routes is 21 kB on each link that it
  crosses, which is over 100 ms of that link. Naming all the routes behind a link in one entry would be the next design.

## Roams in a storm

Of the gaps over 100 ms in the storms, four in five were roams off a dead router. They went at the flood's pace until they met a router where its [trail](trails.md) ended, and that one could hurry only four batches a second.

| Who hurries | Batches a second | Gaps over 100 ms | Busiest link |
|---|---|---|---|
| Where the trail ends | 4 | 506 | 6.5% |
| The same | 30 | 470 | 6.9% |
| Within 4 hops | 4 | 385 | 6.6% |
| Within 4 hops | 30 | 226 | 7.4% |
| Within 8 hops | 30 | 215 | 7.1% |

Six hops and 30 were chosen (3b49f66). One roam in a hundred goes anywhere in the district, at 8 ms a hop, so the p99 has almost no room for anything else. In seed 1201 the 40 gaps over 100 ms were 25 off a dead
router, 10 far, 3 reached and then cut off, and 2 others.

Three or four of those eight small storms break `roam_reached`, up to 14 times. They sample as many roams as a full district, and after the cut the lab's probes offer one link more than its rate.

## Three traces

**Route flaps when a cut heals amid restarts.** We added to `storm` a mend at 43 s, and starts of its dead routers between 40 and 46 s. At full size (seed 1206) there was no flap. The flaps in smaller districts were false suspicions, as above, or moves
onto a far shorter path: one went from a metric of 544 to 356. On a `day` every router that returns counts as a merge, so its 2 to 5 flaps are whatever changes in those 10 s. Of five that we read, one followed a fade on the way back, one a
link that had returned beside the path, and one the peer's own roam. Two are not explained.

**Roams over 2 s that the checks excuse.** That storm had 1, a full-size `split --cut-seconds 30` had 1, and a 20-minute `split --routers 300` had 3 in 107,000. In the long split, all three were probed from the other side within a second of the
mend, and waited 2.6 to 3 s under the merge's allowance, for the location to cross the one healed link. The other two were at the mend as well, for phones that the checks did not yet owe packets. A quicker [merge](catch-up.md) is what would serve them sooner.

**An ordinary day's control share.** In seed 1203 the busiest link loses 22 and 30%. Its frames were 10 kB a second before retries, which is already the 5%; under a quarter of that was the table's news. The 9.2% came from one second, in which a fade of a
link that carried 988 routes set off a search of 8 hops. Holding that round back until the link is down would undo the day's reroutes.

## DHCP beside a cut

With 1,500 phones joining in the 5 s after a cut of 300 routers, p99 was 62 to 67 ms on three seeds. The slow case is a way round that is long: discounts make the routers beyond the cut look nearest, and the lease waits for their answers. The scenario
`join-beside-a-cut` took 150 ms on two seeds in three, and 350 to 610 on the rest. A repaired route now counts as the farthest until its next seqno (afcb0c2), and 30 seeds took 61 to 76 ms. That also sent a lease's second copy past a neighbour whose route was repaired, which the explorer caught (253f558).
