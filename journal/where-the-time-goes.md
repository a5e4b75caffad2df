# Where the time goes

The question for a machine of its own: with nothing else running, what takes the 32 cores in each phase of a full-size `storm`,
and what do the slowest roams wait for? One machine answers it.

All runs have 1,200 real daemons, 60,000 phones and NAT, on 32 virtual AMD cores. The host took up to 5 of those at times, and
the same build's cost varied by a third between runs. **Every storm was void,** so its figures are only a guide.

    tidemesh-lab generate storm --seed 56103 > storm.jsonl && sudo tidemesh-lab run storm.jsonl --engine procs

## 0.5.1 and 9ab7346b, in turns under one lab

| Seed | Gap, p50 / p99, ms: 0.5.1 | 9ab7346b | `roam_reached` broken: 0.5.1 | 9ab7346b | Daemons' cores: 0.5.1 | 9ab7346b |
|---|---|---|---|---|---|---|
| 56101 | 81 / 25,030 | 24 / 2,750 | 10,072 | 6,070 | 19.5 | 14.3 |
| 56102 | 24 / 2,550 | 13 / 440 | 886 | 50 | 16.0 | 10.9 |
| 56103 | 51 / 20,430 | 12 / 550 | 13,152 | 538 | 17.9 | 10.6 |

On 56101 and 56103, 0.5.1 also broke `address_kept`, `lease_known` and `small_fragment`, and on 56101 its warm-up did not finish. Now only `roam_reached` and
`connection_kept` break. `ferry` (56105) was valid and held every promise, at 12 / 62 ms, or 38 ms at p99 for near roams. `rush` (56104) was void and broke none, at 19 / 145 ms.

## The phases of 56103, at 9ab7346b

| Phase | Daemons | Frames and routers' kernels | Idle | A daemon's wait for a core, ms a second: half; 90%; the last |
|---|---|---|---|---|
| No roams, 55 to 60 s | 6.9 | 4.6 | 20.8 | 1; 2; 32 |
| The ferry, 15 to 20 s | 11.8 | 8.5 | 12.3 | 4; 7; 50 |
| The cut, 25 to 30 s | 18.3 | 11.4 | 1.4 | 220; 308; 807 |

The lab's chores take 0.3 cores more. Disks are in memory, so nothing waits for one.

**The limit.** The links alone need about 14 ms at p99 for an ordinary roam, and 84 ms at the median for a far one (`handover_floor_ms`, `far_handover_floor_ms`; seed 56001).
The typical roam, at 12 ms, is about twice its floor of 5.6. The storm's p99 is 9 to 55 times its target of 50 ms. An estimate that prices only wake-ups
and frames gives the ferry 9 cores, and it takes 20.

**Why the last are last.** They roam in the seconds after the cut, when the machine is full, and wait for a core at each daemon on their way. The daemon
that waited longest ran for only 13 ms of that second, so it had no extra work of its own. The breaks that were read were phones that roamed round the cut and whose
router had yet to learn that their border was lost.

## The same seed on the final daemon, 215cf77f

The run was void, with a p99 of 131 ms, and a median of 12 against a floor of about 6. [Another entry](storm-after-its-cut.md) has the changes between.

| Phase | Daemons | Frames and routers' kernels | The host | Idle | A daemon's wait for a core, ms a second: half; 90% |
|---|---|---|---|---|---|
| No roams, 55 to 60 s | 5.3 | 4.5 | 1.0 | 21.7 | 1; 2 |
| The ferry, 15 to 20 s | 10.2 | 8.4 | 3.3 | 11.4 | 5; 10 |
| The cut, 25 to 30 s | 14.9 | 11.2 | 1.9 | 4.1 | 86; 146 |

The longest wait in one second was 591 ms. On 16 cores, another seed's storm was late (p99 950 ms) but lost no lease, threw off no phone and reset no connection.

## On the way, on seed 56001

Each row is one run on another machine, so the rows show no change's own gain. The entries of each change have those, from the simulator.

| Commit | New in it | p99, ms | `roam_reached` broken | Cores that the host took at the ferry |
|---|---|---|---|---|
| 454b8996 | | 797; 1,800; 3,030 | 1,007; 7,609; 10,515 | not read; not read; 3 |
| 5be4ad14 | [Shorter tours](bugs/tours-fill-the-links.md), fewer chores | 293 | 74 | 0.8 |
| 63a6ed2c | Stamps, the first hails | 1,100 | 237 | 1.7 |
| c4860bba | Numbered hails, keepalives, local roams; an older processor | 1,080 | 67 | 1.7 |

So the shorter tours explain most of the fall in breaks. Hails cut the simulator's wake-ups at the cut to a quarter, and **no run here shows that they helped real daemons.**

## What stands in the way

- **Rest is dear.** With no roams, daemons and frames take about 10 cores, over half of what the ferry takes. At 454b8996 the ferry's profile was flat: no function of the daemon's had over 2.1% of the machine.
- **The cut asks for more than the 12 cores that the ferry leaves.** Its hails still arrive 1.7 million times in a run, and its retractions alone are 4 million entries.
- [The cut's profile](storm-after-its-cut.md#what-stands-in-the-way) is now flat too.
