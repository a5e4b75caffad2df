# The figures of 0.3.0 and 0.4.0

Each is from one run at full size, on a seed that nothing was tuned to. Misses of the targets of that time are in **bold**, and a dash means no samples.
The first section has an early build of 0.5. [Benchmarks](../docs/benchmarks.md) has the present figures.

Unless a section says otherwise, the figures are those of 0.3.0.

## A storm with NAT

`sudo bench/full-size storm N` ran on 1,200 real processes for N from 8101 to 8103, in turns with 0.4.0, on 32 Zen 3 cores. 0.4.0 ran without NAT, which it cannot do at every uplink.
**Every run was void,** since some daemon waited 0.7 to 1 s for a core. No storm has been valid at this size.

| Figure | 0.4.0 | 0.5 (0e8ad75f) |
|---|---|---|
| `roam_reached` broken | **600, 1**, 0 | **3,904, 1,154, 94** |
| `connection_kept` broken | - | **3,254, 1,151, 94** |
| Gap over every roam, median | 15, 14, 13 ms | 16, 14, 14 ms |
| The same, p99 (target 50 ms) | **6,147, 864, 121 ms** | **5,901, 685, 247 ms** |
| Loops | **1**, 0, 0 | **7, 3**, 0 |
| CPU of the mean router | 1.06, 0.96, 0.85% | 1.07, 0.88, 0.86% |
| Memory of the busiest | **13.6 to 14.1 MB** | **18.3 to 19.1 MB** |
| Flash a day, mean | **95 to 102 MB** | **63 to 73 MB** |

## What the fixes of 0.4.0 cost

`sudo bench/figures "rush --seed N" --engine procs` on 1,200 routers, for N from 3301 to 3305, in turns, on an AMD EPYC machine with 32 cores that ran nothing else.
Every run was valid. 0.4.0 held every promise. 0.3.0 broke `small_fragment` and `routers_ran` on the first seed, while its host withheld 12% of the processor time.

| Figure | 0.3.0 (a3c7383) | 0.4.0 (984177e) |
|---|---|---|
| Gap over every roam, median | 14, 12, 12, 12, 12 ms | 16, 16, 16, 12, 13 ms |
| The same, p99 | 47, 42, **60**, 46, **52** ms | **57, 68, 84, 53**, 48 ms |
| Probes lost in the worst roam | 5, 2, 4, 2, 1 | 42, 61, 49, 5, 3 |
| Download stall, p99 | **0.6, 0.7, 0.6, 0.6, 0.6 s** | **1.7, 2.4, 1.9, 0.6, 0.6 s** |
| The same, worst | 2.0, 1.6, 1.2, 0.9, 1.2 s | 5.0 s, **not over when the run ended**, 3.9, 1.0, 1.3 s |
| Loops | none | **54 ms, 252 ms**, none, none, none |
| Control share | 7.5 to 8.4% | 8.2 to 9.5% |
| CPU of the busiest router | **2.8 to 3.5%** | **3.4 to 3.8%** |
| Its memory | 11.4 to 11.7 MB | **13.3 to 13.9 MB** |
| Flash a day, mean | 20 to 23 MB | **97 to 100 MB** |

0.4.0's three worse runs are those in which the host withheld the most processor time, though under 2% of it. Their stalls and loops are not traced.
Three more turns on seed 3302, at 5e4a7ce, gave 51, 82 and 66 ms at p99, against 43, 49 and 46. The first two were void, and the second had loops of up to 96 ms and a stall that outlasted it.
Three turns on seed 4401, at 8232c2a, were all valid. They gave 51, 52 and **2,760 ms** at p99, against 34, 34 and 47. In the third turn 0.4.0 **broke `roam_reached` 141 times**, and 0.3.0 once.

`storm` ran in turns likewise, on seeds 3401 to 3403, with 0.4.0 at 212d427. Every run was **void**, since some daemon waited over 0.5 s for a core. 0.3.0 broke no promise, and rerouted in 1.1 to 1.7 s at p99.
0.4.0 took 2.3 to 2.7 s, and [broke `roam_reached`](bugs/storm-on-a-full-machine.md) **101, 130 and 97** times.

Most of the flash goes to [saving a phone's lease](bugs/n7-side-forgets-its-phones.md) within 0.25 s of its arrival. That takes a simulated `day` on 100 routers from 49 to 91 MB a day.

Each of these ran once, with 1,200 routers, on the same kind of machine:

| Workload | Engine | 0.3.0 (a3c7383) | 0.4.0 (29ce21b to 96f66ca) |
|---|---|---|---|
| `rush --seed 2932` | `sim` | Held. p99 over every roam 35 ms, control share 7.4%, flash 17 MB a day. | Held. 35 ms, 8.4%, **92 MB** a day. |
| `arrivals --seed 3101` | `procs` | | **Void**, and nothing broken. DHCP p99 **463 ms**, 13.8 MB. |
| `churn --seed 3101` | `sim` | | Held. p99 48 ms, control share 43%. |
| The same | `procs` | **Void**, with every core full. `roam_reached` broke 43,324 times. | **Void** likewise. It broke **141,707** times. |

[Leases](../docs/leases.md) gives a new phone's wait in a split with a busy pool. Each [bug's journal entry](README.md#bugs) has the cost of its own fix.

## Real processes

`rush` with seeds 2911, 2912 and 2913, in that order in each cell, on one virtual machine with 32 cores that ran nothing else. 0.2.0 and this release took turns, under one lab.
0.2.0 was built with one more field in its events, the `router` of a neighbour, which that lab reads. The lab's frames were 1 to 2 ms late a hop at p99, and that is in the gaps.

| Figure | Target | 0.2.0 (9e51378) | 3640fb3 |
|---|---|---|---|
| Promises | all | held in all | held in all |
| Gap over every roam, p50 | | 17, 19, 16 ms | 12, 13, 12 ms |
| Gap over every roam, p99 | 50 ms | 78, 88, 60 ms | **85, 68,** 40 ms |
| Ordinary handover, p99 | | 52, 82, 50 ms | 35, 64, 33 ms |
| Hard handover, p99 | 400 ms | 393, 359, 327 ms | 361, 370, 329 ms |
| Probes lost in a roam | 0.1 | 4.3, 6.1, 3.7 | 0.01, **4.3,** 0.005 |
| Probes got twice | 3 | 0 | 2.0, 0.8, 1.9 |
| A download's stall at a roam, p50 | | 125, 126, 121 ms | 166, 167, 166 ms |
| The same, p99 | 120 ms | 317, 398, 303 ms | **558, 630, 546 ms** |
| A download's goodput, mean | | 742, 749, 778 kbit/s | 817, 827, 861 kbit/s |
| A call's delay a hop, p99 | 30 ms | 25, 27, 23 ms | 15, 15, 16 ms |
| Its loss, mean | 1% | 0.13, 0.22, 0.07% | 0.01, 0.04, 0.02% |
| Lease known, max | 2.5 s | 1.2, 1.2, 1.5 s | 1.3, 1.4, 1.3 s |
| Loops | 0 | 0 | 0, **1,** 0 |
| Control share | 15% | 8.5, 6.7, 5.6% | 9.4, 8.1, 7.5% |
| Memory, max | 12 MB | 8.4, 9.2, 8.5 MB | 11.4, **12.01,** 11.5 MB |
| CPU, mean | a third of 0.2.0's | 0.88, 0.90, 0.83% | **0.90, 0.86, 0.90%** |
| CPU, max | half of 0.2.0's | 1.9, 2.9, 2.2% | **3.5, 3.9, 3.3%** |

The median gap and the ordinary roams' p99 are shorter on every seed. On 2911 over 1% of the roams are hard and slower than any ordinary one, so they set the p99, which is
longer than 0.2.0's. Seed 2912 loses probes as seeds with [an overfull link](#misses) do, but neither that nor its loop, which lasted under a second, was traced.
Downloads are a tenth faster than under 0.2.0, but stall longer, since a repair waits in the router's queue.

On idle links, one run of `ferry --seed 2914` held every promise. Ordinary handovers took 11 ms at the median and 24 ms at p99, against a target of 30, and a roam lost 0.003 probes.

### On several machines

1,200 routers on [eight machines](../docs/procs-engine.md#several-machines) of 8 cores, about 3 ms apart there and back, whose speeds differ. Each row is one run of

    tidemesh-lab generate WORKLOAD --seed SEED > run.jsonl
    sudo tidemesh-lab run run.jsonl --engine procs --machines ... --index N

A *void* run is one in which [the lab or a machine fell behind](../docs/procs-engine.md#void-runs). It is no pass, and its figures are only a guide.

| Workload, seed | Commit | Promises | Every roam, p50 / p99 | Hard, p99 | Also |
|---|---|---|---|---|---|
| `rush` 1512 | eba92a8 | held | 10 / 41 ms | 314 ms | A download stalls 154 / **554 ms** |
| `rush` 1516 | eba92a8 | void; none broke | 10 / **59 ms** | 377 ms | 160 / **555 ms** |
| `rush` 1502 | 0bcc228 | held | 10 / 42 ms | 323 ms | 161 / **561 ms** |
| `rush --load 2` 1504 | d17b2be | held | 10 / 43 ms | 343 ms | 217 / **819 ms** |
| `ferry` 1515; 1502 | eba92a8; 0bcc228 | held | 11 / 42; 9 / 27 ms | 339; 314 ms | Ordinary roams 30 and 22 ms at p99 |
| `day --seconds 60` 1505 | d17b2be | held | 10 / 48 ms | 242 ms | Reroute 80 / **160 ms**; DHCP 37 / 112 ms |
| `storm` 1514; 1502 | eba92a8; 0bcc228 | void; none broke | 10 / **191**; 10 / **295 ms** | **1,240; 698 ms** | Reroute **950 and 980 ms** at p99 |
| `arrivals` 1503 | d17b2be | void; none broke | 10 / **100 ms** | **436 ms** | DHCP 101 / **404 ms** |
| `arrivals` 1513 | eba92a8 | void; **`roam_reached` twice, `small_fragment` once** | 11 / **183 ms** | 334 ms | DHCP 325 ms / **3.9 s** |
| `storm --routers 2400` 1521, on 16 machines | eba92a8 | void; **`roam_reached` 10,007 times, `lease_known` and `address_kept` twice each** | 63 ms / **never** | **never** | 21 duplicates, all settled |
| `rush --routers 2400` 1522, on 16, with one lost at the peak | eba92a8 | void; **`roam_reached` 198 times** | 25 ms / **1.1 s** | **967 ms** | Loops of up to **0.8 s** |

The last three rows are not traced, so the busy machines may not be their only cause.

**A real power cut.** Every machine lost power about 20 s into `arrivals --seed 1511`, at eba92a8, with all that had not been synced. Phones held 68,152 leases.
After a [start from the disks](../docs/procs-engine.md#losing-power), every one was in all 1,200 tables.

## Simulator

Seed 1301, at baa7d08. The simulator's daemons and kernels take no time, so its gaps are shorter. `day` ran for 60 s, and `split` cut the district for 30 s.

| Figure | Target | `rush` | `rush --load 2` | `ferry` | `storm` | `day` | `arrivals` | `split` |
|---|---|---|---|---|---|---|---|---|
| Promises | all | held | held | held | held | held | held | held |
| Gap over every roam, p50 | | 8 ms | 9 ms | 8 ms | 9 ms | 9 ms | 8 ms | 9 ms |
| Gap over every roam, p99 | 50 ms; 100 in `storm` | 41 ms | 46 ms | 20 ms | 80 ms | 41 ms | 35 ms | **66 ms** |
| Ordinary handover, p99 | 30 ms on idle links | 28 ms | 30 ms | 19 ms | 23 ms | 23 ms | 24 ms | 26 ms |
| Hard handover, p99 | 400 ms | 338 ms | 381 ms | 321 ms | **436 ms** | 205 ms | 326 ms | **424 ms** |
| Probes lost in a roam | 0.1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| A download's stall, p99 | 120 ms | **493 ms** | **656 ms** | – | – | – | – | – |
| Reroute, p99 | 100 ms; 250 in `storm` | – | – | – | **700 ms** | **150 ms** | – | 150 ms |
| DHCP, p99 | 250 ms | – | – | – | – | 112 ms | 156 ms | 51 ms |
| Lease known, max | 2.5 s | 1.0 s | 1.0 s | 1.1 s | 0.9 s | 1.1 s | 1.2 s | 1.1 s |
| Merge; equal tables | 3 s; 10 s | – | – | – | – | 0.9; 1.4 s | – | **3.5**; 5.8 s |
| Catch-up, p50 | 4 s | – | – | – | – | 3.5 s | – | – |
| Loops | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Merge route flaps | 0 | – | – | – | – | **3** | – | 0 |
| Control share, steady | 5% day, 15% storm | 7.7% | 7.6% | 7.5% | 12.7% | **9.1%** | **17.2%** | 10.0% |
| Control share, worst | 50% | 7.7% | 7.6% | 7.5% | 12.7% | 34% | 17.2% | 34% |
| Flash a day, mean | 50 MB on `day` | 17 MB | 16 MB | 16 MB | 16 MB | 34 MB | 265 MB | 139 MB |

A p99 rests on a few samples, and differs much between seeds. Every promise held in these runs too:

| Workload | Seed | Gap over every roam, p99 | Hard handover, p99 | Reroute, p99 |
|---|---|---|---|---|
| `storm` | 1302; 1303; 1304 | **161; 171; 180 ms** | **491**; 244; 324 ms | 250; **300; 450 ms** |
| `day` | 1302 | 35 ms | 115 ms | **250 ms** |
| `rush --shape sparse`; with `--load 2` | 1302 | **69; 68 ms** | 363; 346 ms | – |
| `rush --shape compact`; with `--load 2` | 1303 | 46; **56 ms** | 175; 217 ms | – |

Flash in `arrivals` and `split` scales a minute's burst of new leases to a whole day.

### Limits

Single simulated runs, each from `tidemesh-lab generate` with the options shown. `--slow` [slows every router's processor](../docs/lab.md#what-is-modelled).

| Run | Commit | Promises | Also |
|---|---|---|---|
| `storm --slow 40 --seed 1083` | 1abf108 | held | The busiest router is 70% busy. |
| `storm --slow 60 --seed 1041` | before a4c1130 | held | 75% |
| `storm --slow 80 --seed 1041` | before a4c1130 | **`roam_reached`, 617 times; `address_kept` and `small_fragment`, twice each** | 95%. That router deauthenticated two phones for nothing. |
| `arrivals --slow 40 --seed 1084` | 1abf108 | **`roam_reached`, 5 times in 20,000 arrivals** | A new lease takes up to 2.1 s to cross the district. Seed 1041 held, before a4c1130. |
| `arrivals --slow 50 --seed 1041` | 6298586 | **`roam_reached`, twice** | 2.1 s |
| `split --routers 2500 --phones 125000 --cut-seconds 30 --seed 1032` | 6298586 | held | Owners agree in 6.8 s, and tables in 10.5 s. Control takes **52%** of a link. |
| `storm --routers 2500 --phones 125000 --seed 1033` | 1abf108 | held | Control takes **34%** of a link. |
| `storm --routers 5000 --phones 25000 --seed 1031` | before a4c1130 | held | Control takes **53%** of a link. |
| `split --routers 5000 --phones 20000 --cut-seconds 15 --seconds 40 --seed 1071` | 6298586 | held | Owners agree in 5.8 s. |

The target is 5,000 routers with 250,000 phones. That needs about 80 GB, and has not been run with faults. The limit on the roam rate was last measured
[for 0.2.0](figures-0.2.0.md#limits).

## Misses

| Figure | Cause |
|---|---|
| Gap over every roam | A *hard* roam is one to a far router, or near a failure. They are half or more of the slowest 1%. [The rest](replay.md#what-the-slowest-roams-are-made-of) are notices that were lost or had to ask the way, and probes that come from far away. |
| Probes lost | On some seeds the ferry's terminal lies behind one lossy link, which [the lab's probes alone fill](pacing.md#a-bulk-lane-that-hardly-moves). With `rush --seed 901` a roam then loses 8 probes, on either engine. |
| A download's stall | Downloads are now [slowed without loss](../docs/capacity.md). A frame that a radio gives up on still stalls one for up to 0.5 s. |
| Reroute | The median is 80 to 100 ms. The slowest are those whose way round is long, or that meet several dead routers. The [search](../docs/mesh.md#repair) then takes several rounds, and names every route behind the link. |
| Control share on a `day` | The lossiest links need about 5% with no fault. A search for a thousand routes adds the rest. |
| Route flaps on a `day` | Each router that returns counts as a merge, and other links change in the same 10 s. |
| Merge | All that one side lacks crosses one link, and catch-up may use under half of it. That takes 2.3 s, and [the rest of the way](catch-up.md#toward-a-merge-in-3-s) 1.1 s. |
| Control on a shared channel | 11% of the air at the median and 31% at most, against 8% and 30%. That is the mean of seeds 301 to 316 of `ferry --routers 120 --channel-kbps 6000`, simulated at b97cef4. [Checks of one-way traffic](../docs/mesh.md#noticing-a-failure) are 4.6 of the 11 points. |
| CPU | In `ferry --routers 120 --seed 901` on real processes, the daemons take 0.98 cores against 0.2.0's 0.94, and the busiest 2.6% against 1.6%. A router wakes 83 times a second, at about 90 µs each, and no function of its own takes over 2%. |

## Runs that broke a promise

| Run | What broke |
|---|---|
| `ferry --routers 120 --channel-kbps 6000`, simulated | `roam_reached`, 20 to 1,150 times, on 6 of the seeds 301 to 316. The lab's probes [fill the air](probes-on-shared-air.md) round the uplink. Two of those seeds break it even if control traffic takes no air. |
| `storm --routers 400 --phones 20000 --seconds 29`, simulated | `roam_reached`, up to 13 times, on 4 of the seeds 8101 to 8108. In the three that were traced, the lab's probes offer one link more than its rate. |
| `arrivals`, and 2,400 routers, on several machines | [See above](#on-several-machines). Those runs were void too. |
| `arrivals --slow 40`, simulated | `roam_reached`, 5 times on one seed of two: the far end reaches a new phone just after its 2 s. See [Limits](#limits). |

The [explorer's](../README.md#known-issues) and the [audit's](independent-check.md#runs) failures have their own lists.
