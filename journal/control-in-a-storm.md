# What fills the busiest link in a storm

**The problem.** Control should take at most 15% of any link in a storm, and 5% on a day. It took 17 to 23% in storms of 1,200 routers. **Both targets are still missed.** Three changes saved 1.5 to 3 points, but failed tests, and are not in the daemon. They are `bench/alternatives/less-control-in-a-storm.patch`.

A temporary build of the simulator took every control frame apart. To save time, each storm kept only its seconds 21 to 30 or 33, and the phones that move then. Two of them broke promises before and after. Every cell is one run.

| Percent of the busiest link, in 5 s | `storm --seed 5306` | City of 2,400, seed 3701: a lossy link | A router there with 17 neighbours |
|---|---|---|---|
| Batches' frames | 3.8 | 4.8 | 5.1 |
| The table's news | 3.2 | 1.6 | 1.3 |
| Wishes and requests for seqnos | 1.1 | 3.4 | 7.5 |
| Other route entries | 1.4 | 3.2 | 4.2 |
| Letters to and from borders; their frames | 1.5; 2.4 | 0.5; 2.1 | 0 |
| The pacer's echoes | 2.0 | 2.1 | 0 |
| All, with the rest | 18.0 | 19.2 | 19.2 |

## Three changes

They were run together, so each one's gain is read from its own row of that count.

| Change | Gain |
|---|---|
| Where control has over 13% of a link, a letter that goes over six hops waits up to 25 ms for another frame. | Its frames fall from 2.4 points to under 0.3. |
| A retraction keeps its seqno, so requests for the next ones are alike and go as one entry. | 1.6 to 0.8 at that router |
| A router with over 240 wishes repeats them less often, down to every 480 ms. | 3.4 to 2.0 on the lossy link, and 5.9 to 4.2 at that router |

| Before; after | Busiest link | Gap, p99 | p99.9 | Reroute, p99 |
|---|---|---|---|---|
| `storm --seed 7104` | 15.5; 14.0% | 66; 62 ms | 124; 169 ms | 160; 160 ms |
| `storm --seed 5306`, whose link is overfull | 18.0; 14.8% | Roams over 2 s: 476; 591 | | 360; 220 ms |
| The city | 19.2; 16.4 and 16.5% | 1.01; 1.06 and 1.08 s | 2.15; 2.05 and 1.96 s | 1.26; 1.15 and 1.19 s |
| `churn`, 100 routers | 21.3; 20.6% | 21; 20 ms | 70; 73 ms | |

Each run after also had one of the first two changes below.

The wait for a frame is what met 15% on 1,200 routers. But the slowest roams grew in both those runs, and `Crowd.ThatBorrowsFromAfarLeavesRoomForTheFlood` then took 50.6% of a link, where 50 is allowed.
Single runs cannot tell that from chance. Holding only the letters to and from borders was not tried.

## Other trials

| Change | Result |
|---|---|
| No repeat of a large batch on a link with no slack | No gain. What we took for repeats were that router's repairs, which go by multicast beyond 16 neighbours. |
| Repairs by unicast up to 24 neighbours | Its links fall from 16 to under 14%. But that costs air on a shared radio, and the next city, of 5,000, had no such router. |
| Coding each wish's or search's bound by the ones before | On captured batches, at best 8% of searches' bytes and 18% of wishes' |

## What is left

The frames of batches, some 40 a second, are what carries news across a city in 2 s. With 250,000 phones on a link that loses 30%, we estimate 3% for them on a day, and nearly 5% for roams and leases.
A ferry takes about 12% with no fault at all. So neither target can be met at that size while every roam floods everywhere; see [local roams](local-roams.md).

A `day` in a city of 1,800 routers and 6,000 phones took 7.5%, though 99 links in 100 took 3.5% or less.

`merge-among-slow-routers` has little margin. With all three changes it once failed on one seed of nine, where a phone was reached 10.7 s after the merge, and a new one 2.5 s after it joined. That is not traced.
After a change to the pacer, seeds 3 to 20 all held with them, and all but one without. Tables agreed in 7.8 to 8.6 s, against 7.8 to 8.3.
With only the two changes to wishes, that test failed again.
