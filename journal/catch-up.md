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
session exchanges anyway. Range-based reconciliation was not built.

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
But 97 sessions broke, a lease took 16 s to spread, and two loops lasted nearly 2 s. Their cause was not found. Tables
still differed 17 s after the roaming stopped, and were equal after 50 s.
