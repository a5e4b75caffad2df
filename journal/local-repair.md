# Repairing routes without seqno requests

## The problem

A flow may be out for 1 s at most when a link on its path dies, and noticing takes about 420 ms of that. A Babel
router with no feasible neighbour retracts the route and asks the origin for a new seqno. In a strip 60 hops long,
one link can carry the routes to 600 routers, so one failure sends 600 requests across the district and brings
600 floods back.

## The options

**Seqno requests alone**, as in RFC 8966 §3.8.2. Commit e5394a4 holds it.

**Local repair.** Babel's proof needs only that metrics rise strictly along a path, and not that they are true. The
starved router asks those around it to advertise less than its feasibility distance. A hop costs 32 or more and a
discount only 1, so the asking ends within a few hops of leaving the broken part of the tree. The starved router
goes on advertising its old metric, and nobody behind it hears of the failure.

Both were run with `bench_mesh day 800 30 30 2 SHAPE`: 800 routers, 30 s, an ordinary day's faults, and little other
traffic. Outages are between 1,500 random pairs of routers, and include detection. This is one seed, and the
outages come from a few faults, so the upper figures are rough.

| District | Repair | Outages | p50 | p99 | Max | Route bytes a second, each router | Busiest link, 5 s |
|---|---|---|---|---|---|---|---|
| strip | seqnos | 34 | 390 ms | 740 ms | 820 ms | 181 | 4.0% |
| strip | local | 38 | 370 ms | 460 ms | 490 ms | 34 | 3.2% |
| sparse | seqnos | 457 | 400 ms | 1,010 ms | 1,160 ms | 720 | 5.9% |
| sparse | local | 452 | 380 ms | 480 ms | 490 ms | 38 | 3.4% |

Local repair won on every figure but one. Discounts make metrics untrue, so paths can be longer until the origin's
next seqno: in the sparse district the worst path ended at 2.3 times the fewest hops, against 1.4, and p99 at 1.08
against 1.07.

## What it costs

A search for a router that is really dead cannot succeed, and delays its retraction by 450 ms. Seqno requests are
still needed when a detour is longer than a search reaches, such as round a ring of 70. They turned out to be a
wish with a bound of 0, since only a newer seqno beats a metric of 0, so one mechanism serves for both.

## What went wrong

- A wish names the neighbour that it is for by one byte of its router-id, and we thought a clash harmless. When the
  other neighbour was a child, it passed the wish back, 2 stricter, and so round until the bound ran out seconds
  later. About one router in fifty has such a pair, and the small runs had missed them. At 1,200 routers and 60,000
  phones the busiest link carried 26% on an ordinary day and 36% in a storm. Wishes now go only downhill. With that,
  with later echoes of one search held back until the first is answered, and with fewer urgent batches, those became
  7.3% and 12.9%.
- A search whose last neighbour vanished was dropped without a retraction, so the router counted unreachable
  routers for ever. The explorer found it; the unit tests had checked paths, but not that count.
- Since a router never raises its metric, a link that turned bad left every alternative unfeasible until the next
  seqno. A rise in cost now starts one shallow search, if some neighbour looks two hops better.
- A feasibility distance was kept as long as the table had records of its router. After a month apart it could have
  been half the seqno space behind, and looked newer. It now expires after 10 minutes with no route.

## The burst after a cut

1,200 real daemons on 32 cores could not keep up with the seconds after a cut. In the simulator, counting frames by
kind showed the mean router waking 650 times a second instead of 75. Every search, wish, retraction and seqno request
went in an urgent batch, 2 ms after the last, and each such batch was repeated after 8 and 32 ms. Most of it was for
routers that were dead or cut off.

The first idea was a small allowance of urgent batches, with the rest going as news. It looked free in `storm` and in
a sparse `day`, and a named scenario then failed: a cut and a long way round look the same until the search ends, and
each leg of a long repair now waited 25 to 50 ms at every hop. So every option was measured both ways. Wake-ups and
frames are the mean router's worst second in `bench_mesh storm 400 29 300 3`, against 70 and 131 before the faults. Rings
are medians of 3 to 16 seeds, with 10% loss unless noted, from an earlier form of `bench_detour`. The rows between the
first and the last are changes of constants and of a few lines, and were not kept as commits.

| Design | Wake-ups | Frames | Ring of 65 | 3 wide | Ring of 60, 30% loss |
|---|---|---|---|---|---|
| Bursts of 40 urgent batches, 16-hop search, then seqnos (acf87a9) | 430 | 415 | 1.68 s | 2.16 s | |
| The same with bursts of 8, then 5 a second | 172 | 262 | 2.74 s | 3.74 s | |
| Last round of 127 hops; only some searches urgent; 8 ms apart | 293 | 296 | 1.44 s | 1.70 s | 4.42 s |
| **The same, with urgent batches by unicast and no early reminders** | **200** | **242** | **1.20 s** | **1.36 s** | **1.34 s** |

- **The search goes all the way.** A long repair took four legs after 650 ms of failed search and waiting: retraction,
  request, new seqno, new route. It now starts on four legs of its own after 250 ms. Retracting while the answer is on its way
  cost 0.5 s, so the last round waits 600 ms.
- **Urgency is inherited.** A way round of n hops serves about n/2 routers, so a search for one or two that fails nearby
  is for the dead. It goes on as news, and one bit keeps its wishes and answers that way.
- **Unicast** was the surprise. We expected six copies to cost more. But the radio's retries make reminders needless,
  and a wave that loses nothing stays together, so there are fewer batches.

At full size the gain is smaller, since a cut's search must still cross the whole fragment at once. These are for the
mean router in `storm --phones 6000 --seed 101` with `--full-probes 2000`, in the simulator.

| | Extra wake-ups in all | Extra frames received | Worst second: wake-ups, frames |
|---|---|---|---|
| acf87a9 | 1,413 | 1,215 | 604, 711 |
| a089bdf | 660 | 447 | 500, 506 |

A router also sends more frames than before in that second, being copies. These did not lower the peak by enough to
pay for themselves:

| Tried | Effect |
|---|---|
| 100 to 150 urgent frames a second for each router | A quarter fewer wake-ups; a wide ring at 30% loss took 2.3 to 3.1 s |
| No urgent wish from a router that has itself just been searched | 6 to 10% fewer; that ring took 0.3 s longer |
| Not passing on the same wide search twice | No gain |
| Seqno requests as news | 14% fewer urgent batches; a ring of 270 missed its time |

So the rest is left to feedback: a router that reads packets late spaces its urgent batches, and
[waits longer for its neighbours](failure-detection.md#routers-that-run-late).

## Two ways to lose a search

The last round of a search is sent once, over reliable streams, so we took it that it could not be lost. When it is, the route is retracted and waits
for a seqno, which from 60 hops away takes over 2 s in all. Fresh seeds of `day --seconds 60 --shape sparse` showed two ways:

| Seed | `roam_reached` broken | Cause | Now |
|---|---|---|---|
| 441 | 25 times | The way round crossed a link that had come back 4 s before. The search hurried its fetch, but named routers that were not yet fetched, and was dropped. | It is kept until the page comes. On a ring of 80, repair went from 2.0 s to 1.4 s. |
| 447 | Once | A router on the edge of the search moved to a better next hop just then, and forgot what the old one had asked. | It asks the new one. |

## The living, taken for dead

The rule that a search for one or two routers is for the dead was judged afresh at each round. But a repair serves the
farthest routers first, so the last one or two of any repair met it too. We had put the slowest reroutes in a storm down to
second failures. Tracing one of 1.54 s showed 370 routes mended within 150 ms, and one left to a seqno request. The rings that we had timed
were too long to show it.

Now the third round is always urgent, and the last one is if the third sought more than four. These are the median and the worst of ten seeds, from a
cut until all pairs are joined, with 10% loss, steady news and a tail of 12 routers:

| Ring | Before | Third round urgent | And the last by the third's count |
|---|---|---|---|
| 10 | 0.98, 1.16 s | 0.62, 0.64 s | 0.62, 0.64 s |
| 20 | 1.42, 1.60 s | 1.42, 1.60 s | 0.84, 0.86 s |
| 22 | | 1.48, 1.64 s | 0.90, 0.90 s |
| 30 | 0.96, 0.98 s | 0.96, 0.98 s | 0.96, 0.98 s |

That was not the cause of the 1.54 s, which was still there afterwards. A router on its way round had passed the wish to a next hop
that was failing too. When that one began its own search, the router forgot the wish, as if it were the same search by another way. It now keeps one that is
over 35 ms old, and that reroute is under a second.

In eight runs of `bench_mesh storm 400`, the mean router's worst second of wake-ups changed by between -6% and +5%.

One such loss remains. Two neighbours of a dead router search at once, with different bounds, and a router that depends on one takes the other's
stricter plea for an echo. In 56 storms that gave one reroute of 1.8 s. Keeping every plea of the last round (commit 347d008) was measured on 16 more, of 400 routers:
up to a quarter more route bytes, up to half as many wake-ups again in the second-worst second, and no shorter outages. It was taken out again.

## A clean stop

The independent check lost a few probes at one clean stop in 150. The stopping router's neighbours waited for a next hop that had
their host routes, but the routers that they searched did not, since an urgent search looked like a real failure. One bit now says that the
route still works. A neighbour that had itself restarted within 10 s was also passed over until the stopping router had gone.

That left one stop in 90, all in rolling restarts. A router that has just caught up has skipped superseded locations, so for 15 s it vouches for none, and
the sums that would clear it were compared only after a forced move. They are now compared as soon as the next hop says that it is stopping.

## Control share on an ordinary day

We had blamed the 6.4% on repairs round dead rooftops. The bytes on the busiest link of `day --seconds 60 --seed 101`
said otherwise: 2.4% were pages and 1.2% urgent batches and their reminders. A link that had come back was fetching
slowly, and any search for a router that it had not yet fetched, even a dead one far away, made it fetch everything at
once. The urgent batches were mostly for roams off dead routers, which every router in the district hurried on.

| Commit | Change | Busiest link |
|---|---|---|
| acf87a9 | | 6.4% |
| ec21d58 | [Trails](trails.md), no early reminders, and the table's shorter records | 5.6% |
| 45a09d2 | Only an urgent search that has failed nearby hurries a session | 3.9% |

## Measuring the mesh alone

    build/bench_mesh WORKLOAD ROUTERS SECONDS ROAMS_PER_SECOND [SEED [SHAPE]]

runs the mesh layer alone in virtual time, on a generated workload's links and faults, with a stand-in for the table.
It prints outages between random pairs of routers, the time for news to spread, each link's busiest 5 s, path
stretch, and the mean router's wake-ups and frames in each second.

`build/bench_detour` times the repair of routes that must go the long way round a ring.
