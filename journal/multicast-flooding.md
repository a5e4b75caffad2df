# Multicast or unicast for batches

## The problem

Multicast is tried once, and a fifth of the links lose 20 to 30% of it. Unicast is tried four times, but must be sent
to each of about six neighbours. The lab gives every link its own rate, so it hides what that costs on a real
radio, where they share the air.

## The options

Both were run with `bench_mesh ferry 500 10 480`. Commit ecf1ddf holds unicast.

| Batches go by | Spread p50 | p99 | Max | Link share, median | Busiest | Frames sent a second |
|---|---|---|---|---|---|---|
| Multicast, with unicast repair | 328 ms | 958 ms | 1,572 ms | 3.0% | 4.5% | about 48 |
| Unicast | 286 ms | 842 ms | 1,177 ms | 3.3% | 4.7% | about 150 |

Frames are worked out from the counters: 22.3 batches, 1.5 reminders, 12.1 repairs and as many requests, against
23.8 batches and reminders to each of six neighbours, and 10 Hellos that no longer have a batch to ride in.

Unicast is 12% quicker, since a loss is made good in a millisecond and not at the next batch. We had guessed that it
would also use less of a poor link, having no requests, but the Hellos cancel that. Multicast stays: it sends a
third as many frames, and frames are what cost processor time and air time.

Urgent batches are the exception, and go by unicast: see [local-repair.md](local-repair.md#the-burst-after-a-cut).

## Long, sparse districts

The comparison above had six neighbours a router, where a batch that is lost on one link arrives by another. On fresh seeds of
`day --shape sparse` (3 to 4 neighbours, about 90 hops across), four runs of five broke `roam_reached`, up to 37 times: a new phone's lease took over 2 s to reach
the far end. Each loss there costs the wait for the next batch. Single simulated runs at 0179217, with `--seconds 40 --seed 412` and a constant changed:

| Routers with four neighbours or fewer | Interval | Lease known, max | Busiest link |
|---|---|---|---|
| As the rest | 50 ms | 1.96 s | 6.4% |
| As the rest | 30 ms | 1.91 s | 6.8% |
| Wake their neighbours with each multicast | 50 ms | 1.78 s | 6.1% |
| Unicast, if three or fewer | 50 ms | 1.49 s | 5.5% |
| Unicast | 50 ms | 1.28 s | 5.8% |
| Unicast | 35 ms | 1.00 s | 6.1% |

We had blamed the wait for a wake-up, but it is the losses: a shorter interval alone does nothing. Unicast at every such router would also cost an
ordinary strip about 16 more wake-ups a second in each router, for time that it does not need. So a router allows itself one copy for each 14 hops of its longest route.
That alone still broke the promise once in each of two runs out of four. With the interval also following the longest route, those four held,
and leases were known in 1.3 to 1.4 s, for up to 1.2% more of the busiest link.

That left the middle of the district slow, since a router there has routes half as long. In `day --seconds 60 --shape sparse --seed 41000`
a lease crossed 71 hops in 1.34 s, a probe was lost, and the next took 0.44 s to come back, which broke `roam_reached`. Each batch now
carries the longest route that its router has heard of (b66f5df). Adding its two farthest routes by different next hops would
need no message, but both may lead to the same end. Seeds 41000 to 41003:

| Length taken from | Lease known, max | Busiest link |
|---|---|---|
| The router's own routes | 1.43, 1.13, 1.26, 1.40 s | 6.8, 9.4, 6.9, 6.7% |
| The district's | 1.04, 1.11, 0.92, 0.86 s | 6.9, 8.7, 7.3, 6.8% |

At one copy for each 600 of metric, an ordinary strip's routers with three neighbours then used unicast too. In `day --seconds 60 --seed 702` that took
a link that loses 28% past 5%, since Hellos no longer ride in the batches. So copies start only beyond a metric of 1,200 (7a8f0f0).

## A lost last batch

Reminders first went at doubling intervals. On a link that loses 30%, two of 20,000 explorer runs then held a record
back for about 3 s. Babel sends a Hello every 100 ms anyway, so a reminder every 90 ms takes its place and costs five
bytes.

## Slow links

With no acknowledgements, the sender learns of a slow link only from requests. Three versions were needed, each
tested on a 300 kbit/s link that the router took for 2,000.

1. Repairs shared one budget with batches. The slow neighbour's repairs then used it up, and held back the news for
   the good neighbour too. Repairs now have a cap of their own.
2. A batch asked for a third time counted as congestion, and slowed the repairs. Slow repairs were asked for three
   times, so the link stayed at a sixteenth of its share, 8 kB a second, long after the load had gone.
3. Now only a repair that was sent, and is asked for again, counts.

## Repeating the last batch

Requests and repairs were more frames than the batches themselves. Leaving out what another neighbour has delivered
would need batches that do not build on each other, and locations may come only from the next hop, so it was not built. Nor were pruned relays.

But a loss is noticed only when the next batch comes, and a small batch costs less air than a frame's own headers. So the next batch
now carries it (43faf9d). News with no grant in it also goes half as often, and a routine packet may wait 50 ms. Single simulated runs, warm-up included:

| Run, seed 8101 | Router | Batches | Repairs | Control's share of the air, p50 / max | Lease known, max |
|---|---|---|---|---|---|
| `day --routers 300 --seconds 30` | 0.2.0 | 320,715 | 185,421 | | 0.83 s |
| | b4c8f8c | 309,730 | 74,907 | | 0.90 s |
| `ferry --routers 200 --phones 6000 --seconds 30 --channel-kbps 6000` | 0.2.0 | 231,196 | 144,462 | 14 / 57% | 0.98 s |
| | b4c8f8c | 136,986 | 40,631 | 11 / 47% | 2.20 s |

Much of the gain goes to [checks on one-way traffic](failure-detection.md#watching-the-traffic-not-the-link). Both routers break `roam_reached` in that ferry,
about 1,170 times each, for a reason that we have not traced.

## Where the air goes at full size

What the mean router sends in `ferry --seed 902` from 15 to 30 s, priced as on a 6 Mbit/s channel. A router hears about six others, so the target of 8% allows each about 1.1%.

| | A second | Share of the air |
|---|---|---|
| News, once | 3.9 kB | 0.5% |
| The last batch again | 2.7 kB | 0.4% |
| Multicast frames' own costs; Hellos alone would need half | 19.5 frames | 0.6% |
| Requests and repairs | 5.5 frames | 0.3% |
| Everything else, by unicast | 8 frames | 0.3% |

The flood is four fifths of it, and the target is missed. Batches half as often [save an eighth](batch-timing.md#a-pocket-that-heard-late), and break a promise. The news itself and
the Hellos already take 0.8%, so no timing will do: fewer routers would have to relay. That was weighed again and not built. A router must have each location from its next hop, and must know
that its other neighbours have it too, or every reroute would drop host routes.

The busiest routers' air is mostly not the flood's. In `ferry --routers 200 --phones 6000 --channel-kbps 6000` the top twentieth sent 91 unicast frames a second, of which 44 were the pacer's echoes and 18 requests and repairs.

## The budgets of a link

Shares are of `link_kbps`, and count whole frames and the expected retries of unicast.

| Traffic | Waits when the link's total has reached |
|---|---|
| Pages of rows, and the table's catch-up | 45%, but one message may go every 100 ms |
| Batches | 75% |
| Repairs | 75%, ahead of batches; or when repairs alone take 35% |
| Requests | never, though they count toward the total |
| Handovers | never; but they are dropped once they alone take 25%, and the flood then brings the location |
| Routed messages | never; but they wait while they alone take 50%, and those that overflow one frame are then dropped. Past 70 frames a second, or 5% of the link in headers while its total is at 45%, they wait for the next frame and share it. |

When repairs to a neighbour are themselves lost again and again, its link is taken to be slower than configured, unless it loses over half of
its Hellos with a short round trip.
Its catch-up is halved, down to a sixteenth, and its repairs down to a quarter. Both recover within 8 s. Batches slow down only if every
link is congested. A neighbour whose link cannot carry the live news falls behind, and starts a new session
once it lags by 256 batches or 8 s.
