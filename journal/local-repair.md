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
