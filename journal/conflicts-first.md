# Conflicts go first in a large merge

**The problem.** After 20 minutes apart, a city's halves differ by 60,000 leases. They are pulled log by log, so the last conflict was known only with the last lease.

## What the link allows

Catch-up may take 45% of 2 Mbit/s. With a quarter of the frames lost, that carries about 75 kB a second. A lease takes 10 bytes, and a router's row 21.

| Leases to cross one way | They take | With 5,000 rows (1.4 s), and about 2 s to cross the city |
|---|---|---|
| 30,000 | 4.0 s | 7.4 s |
| 48,000 | 6.4 s | 9.8 s |
| 60,000 | 8.0 s | 11.4 s |

Live news takes perhaps a fifth more. So all leases fit in 10 s only if the split is about even. But conflicts come from uneven ones: a side hands out the other's addresses only when its own are gone.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| A fourth log, for leases that no steward backed | On a side that has run out, nearly all are such. It also costs memory for each router and neighbour. |
| Pull first the logs that have a conflict | 2,000 conflicts lie in most of 2,500 logs. |
| Publish the claims again at the link | Of two copies only one is kept, by its router's id, so half would not travel. |
| **Name the addresses, and send the claims where both sides have news** | |

An address takes about 6 bits. A claim that comes early is in no log, and gives way to its logged copy, so marks mean what they did. It displaces no live record, since a router that then pulled the logs would have neither.
So a promotion of a lease that both sides knew still waits for its log. A backlog of under half a second is left as it was.

## Results

Four routers in a line, in virtual time, one run each (`tests/unit/table/city_test.cpp`). The healed link loses 25%. The rows and the crossing must be added for a city.

| Leases of the two sides; conflicts | Conflicts known everywhere: before | After | All leases: before | After |
|---|---|---|---|---|
| 30,000 and 30,000; 100 | 4.0 s | 0.5 s | 4.0 s | 4.4 s |
| 48,000 and 12,000; 3,000 | 6.3 | 1.0 | 6.3 | 7.3 |
| 48,000 and 12,000; 10,000 | 6.4 | 2.4 | 6.4 | 9.6 |
| 60,000 and none; 3,000 | 7.7 | 0.9 | 7.7 | 8.9 |

**The other leases pay for it,** by a tenth, and more where many conflicts cross twice. No merge of 5,000 routers was run.

On 30 real daemons, a split with 10,000 new leases and 14 duplicates held every promise, and each router took its 14 claims early. With the threshold at one lease, all 279 simulated scenarios and 150 of the explorer's held too.

A router with an empty disk takes 250,000 leases and their locations over one such link in 45 s, of the 67 that it is allowed. That needed no change.

## A merge that is cut short

A second reader (a model) cut the link after the early claims had crossed, and before their logs had. Those claims were then in no log on that side. A router that restarted there caught up without them, and only the slow comparison of checksums would have brought them.

The trial had six routers in a line, 4,000 leases and 79 duplicates. A fault came 0.3 to 2 s into the merge: a lasting cut, a cut of 5 s, a power cut at the link, or a lasting cut and a reboot. Four of the six simulated runs with that reboot broke `tables_equal`.

A router now remembers which neighbour gave it each early claim. If that link is down and the log's copy has not come, it publishes the claim itself. All 24 runs hold. If every holder published after a timeout, a city would flood each claim thousands of times, so that was not built.

On real daemons, four such runs took claims early, and held every promise. In a fifth the link was cut before the merge began.
