# Finding and moving the difference

## The problem

After 20 minutes apart, two halves of the district differ in 15,000 leases, nearly all 60,000 locations and two thirds
of the renewals. All of it must cross one link that loses a quarter of its frames, within 10 s and within half of the
link's time. Measured, that leaves about 62 kB/s of payload. A router that starts, and a link that was down for a
second, need the same thing at other sizes.

All figures are from the simulator, one run each with seed 1. *The small split* is
`generate split --routers 100 --phones 60000`. Four fifths of its new leases fall on one side, and its healed link
loses 26%, so it is harder on that link than the full-size split. *The short split* is the same scenario with the cut and
the lease ten times shorter, and with only each phone's last roam. Its live traffic is heavier, so it only ranks options.

## Three ways to move a backlog

| | Pulls at every hop | Multicast what was pulled (40f44f7) | Whole table to each new neighbour (23ce6af) |
|---|---|---|---|
| Short split: owners agree | 2.9 s | 5.0 s | 10.6 s |
| Short split: tables equal | 10.4 s | 13.2 s | 31.1 s |
| Short split: busiest link | 45% | 71% | 53% |
| Short split: busiest link outside the merge's allowance | 19% | 48% | 53% |
| `day`, 100 routers, 60,000 phones: one router catches up | 4.4 s | 4.3 s | 12.1 s |
| The same: busiest link outside that router's allowance | 9% | 9% | 48% |

A multicast crosses every link of its router, including the one that the backlog came in by. That link then carries
both sides' backlogs in each direction, and multicasts have no retries. Multicast did no harm at a start, because no
neighbour lacks anything then and only marks are sent. A dump costs the same after a blink as after a split.

Pulls were kept. Marks find the difference with no round trip of their own, since they ride in the rows that a new
session exchanges anyway.

## Marks against range-based reconciliation

`bench_reconcile` (5cd6067) runs both on two real tables of 60,000 locations at 1,200 routers, with no network. Ranges get
their best case: 4-byte sums, implied bounds, and sorted, bit-packed leaves. Cells are kB to find the difference + kB to move it.

| Apart for | Marks, 1 round trip | Ranges down to 2 records, 3 round trips | Down to 15, 3 round trips |
|---|---|---|---|
| 0 s | 4.8 + 0 | 0.03 + 0 (1 round trip) | the same |
| 1 s | 6.0 + 1.3 | 19 + 2.5 | 10 + 14 |
| 10 s | 10 + 11 | 87 + 23 | 19 + 102 |
| 1 min | 11 + 51 | 151 + 96 | 19 + 193 |
| 20 min | 11 + 220 | 154 + 192 | 19 + 197 |

We expected ranges to lose most after a long split, and they lose least there: it is then a sorted dump, which needs no
record numbers. They lose by 3 to 5 times on the short gaps that happen all day. They also leave a router with no marks,
and the order of host routes rests on those.

## Making it fit

The first pulls broke `lease_known` on a real 20-minute split, although a 100-second split at full size had passed.

| Small split | Owners agree | Tables equal |
|---|---|---|
| Every record in full, and renewals of claims under 24 minutes old in the grants log | 18.9 s | 22.0 s |
| Records as differences, brief renewals, and `Absences` (6c26e84) | 7.1 s | 11.7 s |
| Four-byte heads, and six messages at most for each answer (95460b6) | 4.7 s | 11.4 s |
| Endings are never taken for the renewed claim (0ec10dd) | 4.8 s | 11.2 s |
| No handover to a neighbour that is far behind (f3a2c28) | 2.9 s | 9.4 s |

- **Order.** A renewal replaces its grant, so it must go first if the far side may lack the claim. Age alone was the
  test, and the lab's residents are all granted just before the run, so every renewal went ahead of the new leases.
  Now a router also notes since when each other router has been out of reach. A dead router looks like a split, so in a
  district that has run for hours the age test will usually decide, and there it is right.
- **Size.** On the healed link a location takes 4.1 bytes, a renewal 4.6 and a new lease 10.4. A renewal took about 18.
- **Brief renewals need a check.** The puller might have another claim on that address. A tag in each record would be
  either large or weak, so one 32-bit sum covers the run, and a failed run is pulled again in full.

At full size (`generate split`, 95460b6, a healed link that loses 26%) owners agree in 3.98 s and tables are equal in
9.48 s. The busiest link is 44% full and no route flaps.

The lopsided split does not quite fit. With `--split-share 0.8` at full size (0ec10dd, a healed link that loses 27 to 29%),
owners agreed in 5.3 s and tables were equal in 13.6 s, and one phone was unreachable from one router for 11 s. After the
last row above, those became 4.1 s and 11.5 s, and every phone was reached in time. What is late is renewals, which go last.
With `--heal-links 50`, the short split takes 2.0 s and 6.0 s, and the full-size one 3.2 s and 7.1 s.

## Wrong guesses

- The puller first filled in the claim with the latest stamp, ended or not. Where a withdrawn grant had the same stamp
  as the real one, the two routers chose differently, and 28 runs were thrown away on the healed link in one merge.
- The size of an answer was left to the asker's guess, which counts 64 records a log at most. A crowded router's log has
  ten times that, so an answer could hold a link for a second while grants waited.
- For three seconds of the merge, pulls ran at a third of their rate. A low estimate of the link's delivery looked like
  the cause, and was not. A count of messages by type showed up to 535 handover notices and answers a second, for a
  neighbour too far behind to install any of them.

## Bits, not bytes

*The squeezed split* is `generate split --split-share 0.8 --seed 101` with the cut and the lease ten times shorter, as above.
At 1,200 routers its healed link loses 28.5%. A count of that link's messages showed it busy from 0.35 s after the mend until
the end, with a tail of under a second beyond it. So pipelining was not the trouble, and bytes were.

| | Byte codec (3aa3e82) | Bit codec (5a8f250) |
|---|---|---|
| Pulled across the healed link, from the larger side | 603 kB | 447 kB |
| Live batches on it | 11.6 kB/s | 7.0 kB/s |
| Squeezed, 300 routers: owners agree, tables equal | 2.6 s, 9.0 s | 2.5 s, 6.6 s |
| Squeezed, 1,200 routers | 4.7 s, 13.8 s | 4.1 s, 9.8 s |
| The even split, squeezed, 1,200 routers (1b47552) | | 3.2 s, 7.0 s |
| The real 20 minutes, 1,200 routers (677afe5, 4326d8b) | 4.5 s, 12.2 s | 3.9 s, 9.5 s |

The 447 kB hold 62,500 locations at 3.0 bytes, 36,800 renewals at 3.5 and 12,600 leases at 10. An address is 18 bits of
each and a MAC 48, and the stamps' gaps are 5 to 9 bits, so by our estimate a tenth is left to gain at most.

- **Sorting by address gains nothing.** It saves the bits that say the order, and the stamps and record numbers then cost them again.
- **The lab's MACs are consecutive,** and real ones are random, so they are sent whole.
- **In the flood, half of a roam said where it belonged.** Anchors in order cost a few bits, and a run that follows the last
  needs no number. One bit remains, because a row can overtake one batch.
- **A sharper estimate of the link's loss was dropped.** Retries are invisible, so the budget rests on an estimate, and seed 101
  draws a high one: its link is 39% full of the 45% allowed. Over 100 seeds of a link that loses 28.5%, counting repairs alone
  raised the median from 44% to 47%, but the worst 5 s then passed 50% far more often (p95 52.6% against 50.4%). Remembering
  the loss from before the cut gained 1 point, and reached 60% if the link had worsened meanwhile.

Other districts, with `--routers 300 --phones 60000` at 58f4d32. All but the last are squeezed. Every promise held, and no route flapped.

| `generate split` | Owners agree | Tables equal | Busiest link |
|---|---|---|---|
| `--seed 7`, which has 70% of the phones on one side | 3.6 s | 8.1 s | 41% |
| `--seed 8 --split-share 0.8 --shape compact`, the healed link set to lose 30% each way | 2.3 s | 6.9 s | 47% |
| `--seed 9 --split-share 0.2 --shape sparse` | 2.8 s | 6.9 s | 44% |
| `--seed 10 --split-share 0.8 --heal-links 50` | 1.4 s | 3.7 s | 33% |
| `--seed 11 --cut-seconds 30` | 2.7 s | 3.6 s | 21% |

## A starting router

Ten restarts in `generate ferry --routers 60 --phones 3000 --seed 7 --departed N`. Cells are the median and the worst time to be
ready, which is never under 3.5 s.

| | 60,000 leases | 140,000 | 140,000, sparse |
|---|---|---|---|
| acf87a9 | 4.2, 5.2 s | 9.7, 12.1 s | 10.2, 23.7 s |
| Bit codec | 4.0, 4.6 s | 8.3, 10.4 s | 9.3, 18.8 s |
| All links kept busy (58f4d32) | 3.5, 3.5 s | 3.5, 6.8 s | 7.0, 19.0 s |

Here bytes were not the trouble. A request named more large logs than its answer could hold, so they waited on one link while
the others were idle. Sizes are now guessed from how much of recent gaps still stood. Locations, which only the next hop can
give, go first, and the claims fill in round them.

## The fastest roaming

`generate churn` climbs to 12,300 roams a second, and stays there for 15 s.

| | Busiest link | `roam_reached` violations, of 565,000 roams | The first, in roams a second |
|---|---|---|---|
| A roam in 9 bytes | 71% | 32 | 12,029 |
| A roam in 7 bytes (121a151) | 62% | 8 | 12,302 |
| Pulled records under 4 s old are multicast (641aaa0) | 62% | 8 | 12,292 |
| A handover carries 200 records of its log, not 64 (0ec10dd) | 65% | 3 | 12,297 |
| No handover to a neighbour that is far behind (f3a2c28) | 63% | 2 | 12,292 |

The guess that pulls were cascading from hop to hop made no difference here. Carrying more helped, which points to far
roams to crowded routers, whose logs outgrow a handover. The lab's probes share the links, and in these runs full
queues dropped 1,400 to 2,500 frames where that was counted.

Far past the limit (`generate churn --routers 100 --phones 60000 --peak-rate 24000 --seconds 30`, which is 24 times the
target rate for each router, with probes that overflow the links too) no phone lost its address and no link went down.
But 97 sessions broke, a lease took 16 s to spread, and two loops lasted nearly 2 s, for the reason given in
[host-routes.md](host-routes.md). Tables still differed 17 s after the roaming stopped, and were equal after 50 s.

With a roam in under 4 bytes, at full size (`generate churn --seconds 45 --peak-rate R`):

| Peak | Seed, commit | Busiest link | `roam_reached` first broke at | Loops | Lease known |
|---|---|---|---|---|---|
| 20,000 | 101, 5a8f250 | 53% | never | 0 | 1.3 s |
| 36,000 | 102, ef8d533 | 72% | 21,005 | 0 | 1.5 s |
| 36,000 | 103, 1b47552, with phones' packets paced | 74% | 25,856 | 0 | 1.4 s |
| 36,000 | 103, 4678d58 | 72% | 24,595 | 0 | 1.5 s |

No other promise broke, and the tables ended equal.

The 100-router overload above then had no loop and no broken session, but leases still took 10.3 s. Express handovers never
waited for the budget, and filled 98% of a link, so batches had no turn. Dropping them past 25% of a link (4678d58) brought that
to 0.9 s and 67%, and past 12% to 0.9 s and 58%. The looser limit was kept, since a dropped handover is a slow roam. About half of
that run's `roam_reached` checks fail either way.

Seeds 101 to 103 were kind ones. Seed 306 broke `roam_reached` below the target, for two reasons. One was a full link beside an uplink
([pacing.md](pacing.md#under-the-fastest-roaming)). The other was a phone that roamed twice in 68 ms, the second time 40 hops. Both
locations had one version, and the earlier won. The new router was told so, and published a higher version, but sent no handover,
since its table still named itself. On a line of 60 routers, handing over again (122208f) cut the worst such gap from 1.33 to 0.58 s.

| `generate churn` | Commit | Peak | `roam_reached` broken | Handover p99 | Busiest link |
|---|---|---|---|---|---|
| `--seed 306` | ac789de | 12,300 | 763 times, from 6,248 a second | 4.9 s | 37% |
| `--seed 306` | b473e7b | 12,300 | never | 45 ms | 37% |
| `--seed 611` | 26c9e1a | 12,300 | never | 43 ms | 37% |
| `--seed 612` | 26c9e1a | 12,300 | never | 44 ms | 35% |
| `--seed 614` | a498c80 | 12,300 | never | 46 ms | 34% |
| `--seed 613 --seconds 45 --peak-rate 36000` | 93fe0a9 | 36,300 | 56 times, from 33,564 a second | 108 ms | 75% |

In the last run the busiest link reached the budget for batches, and 57 of 820,000 roams took over 2 s. The last outage ended 6.2 s after
the churn did, and every roam from 2.5 s after it was reached within a second. No session broke, no other promise did, and the
tables ended equal.

## Rows that came too late

A link that seems to lead nowhere new fetches its rows over 38 s. Until a router's row has come, the neighbour's word of that router
means nothing. Two cases then left it with no route, and its records stuck, while the link was the only way to it:

- It came back after the other way had failed. Only a *lost* route was fetched out of turn.
- The fetch that named it was lost. The retry named nobody.

Each page now carries a checksum of the routers that its sender reaches, which covers both and any third way. A difference that is the
same at two pages ends the slow fetch. A count would have missed one lost and one gained. Any difference at all would have hurried
most fetches on a sparse day: in four such days a page differed 68 times, and twice alike only once.

We found those while looking for [a wrong location](procs-engine.md#not-explained) in `day --seconds 60 --seed 724`. They do not explain
it, since no link in that scenario becomes the only way to anywhere. Nothing audits locations, so one that the logs lost would stay wrong until
the phone's next roam or renewal. But we found no way for the logs to lose one, by reading or in 320 simulated days and storms with short pauses,
bursts of loss and reordering. Of those, 116 also had restarts and stalls of the whole district, 4 had 1,200 routers, and the rest checked every address.

## What the slow merges are made of

| Merge | Owners agree | Where the time goes |
|---|---|---|
| `split --cut-seconds 30 --shape sparse --seed 701` | 4.2 s | The healed link takes 2.1 s one way and 2.6 s the other. The last pull then takes 31 ms for each of 66 hops. |
| 46 merges in eight sparse days, by a link | 1.4 s at most | |
| Five in those days, by a router that restarted | 1.0 s once, else 3.2 to 5.1 s | A log passes only whole, so that router must first pull the table itself. |

Pulling grants first at a start would shorten those by about a quarter, by our estimate. It would leave links idle at the end of every start, so it was not built.

`merge_route_flaps` counts any path that moves off healthy links within 10 s of a merge, and on a day the merge is not why. In four
sparse days there were 14 such moves in the 194 s after merges, and 46 in the other 94 s.

## Toward a merge in 3 s

The runs are `generate split --seed 902 --cut-seconds 30`, with only the first 6,000 residents. All 15,000 new leases stay, and the time barely changes. A trace of the healed link
and of every pull gave three parts:

| Part | Takes | Why |
|---|---|---|
| Rows | 1.1 s | 23 kB of pages share the link with about 120 urgent batches a second, as the routes come back. |
| Grants across the healed link | 1.2 s | 75 kB, at the 45% of the link that catch-up may use |
| From there to the last router | 2 s | 32 hops at 45 ms, and a rooftop on the way took over a second more |

| Design | Owners agree | Tables equal |
|---|---|---|
| Pulls at every hop | 4.3 s | 6.3 s |
| No locations are pulled until all rows have come | 4.5 s | 6.0 s |
| The same, and a router serves its neighbours in turn, grants first (9df7137) | 5.2 s | 8.5 s |
| Pulled grants are announced in urgent batches | 4.0 s | 5.8 s |
| Grants are multicast by every router | 4.3 s | 6.2 s |
| Grants are multicast, but not by the routers at the healed link (e77697a) | 3.5 s | 5.8 s |
| The same in urgent batches | 3.6 s | 5.7 s |
| Pulls at every hop, with no radio budget to speak of | 4.0 s | 5.0 s |
| **Multicast, with no radio budget to speak of** | 3.6 s | 4.6 s |

These are single runs, and two of one design differed by up to 0.4 s. The last two rows raised the whole budget eightfold; 317f9f4 lifts it for catch-up alone.

- Multicast lost in the first comparison above because it sent the backlog back across the healed link. One hop further on it cannot, and one copy serves all of a rooftop's neighbours.
  With `--heal-links 50 --split-share 0.8` it took 2.2 s against 3.1, and the busiest link 27% against 26.
- Serving in turn made things worse, because it gave the healed link a ninth of its router's radio budget. With 2,500 routers that budget stalled one direction for 4 s even without turns.
- **The target is missed.** The bytes alone need 1.7 s of the healed link, and plain news needs 1.1 s to cross one half. It would take a larger share of that link, or rows that are fetched as a difference.

### A merge in a tight pool

`split --routers 2500 --phones 125000 --cut-seconds 30 --seed 1032` collapsed: 97% of a link went to control, and owners agreed after 33 s. We suspected the new multicast, but it was worse without.
A count by type showed 200 kB a second of routed messages at each end of the healed link, and hardly a pull. 156,000 leases make a /14 pool tight, and there every
steward asked for its arc back after a merge. With a /13 pool the same run held. That exchange is now only for small pools (62260a4), and the /14 holds too: owners agree in 6.8 s.

## When a router is ready

| Stage | Reached | From then on it |
|---|---|---|
| Caught up | 1.5 s or more after the start, once no neighbour has a higher mark | hosts phones. It publishes what only its disk knows by then, and after 3.5 s at the latest. |
| Ready | 3.5 s or more after the start, 0.7 s after the last pulled claim, and once every disk that has begun to flood has ended, or stalled for 10 s | grants, confirms and revokes |

A router's log of grants jumps to the mark 131,072 once its disk is published, which tells the others that it has ended.

A stall of under 5 s undoes neither stage. But after one of 1.5 s, a router checks with the three before it on the ring before it hands out an address.

## Locations and conflicts in 0.6

A router keeps only the last 2 s of the logs of locations. Each location in force has its number, so one look through the
table finds what a pull wants of up to 52 logs.

A merge that breaks off can hide locations too. A router in reach repeats its own, so only those of absent routers are
compared: every 2 s, 52 logs with one neighbour. A log that differs is pulled again from its start.
