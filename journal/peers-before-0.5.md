# Beside babeld, BIRD and the baseline, before 0.5

[The comparison](../docs/comparison.md) has today's figures. These earlier ones reach larger sizes, and each run had its machines to itself.

The peers are stock Babel daemons with one /32 route for each phone, tuned for each size. The workload is
[`ferry`](../docs/scenarios.md) with 50 phones a router, on [real processes](../docs/procs-engine.md). Those figures are of 0.2.0's router; the ones
for full links, further down, are of cf1c699.

![Handover gap, slow roams, loops, control share and memory against district size](peers-before-0.5.png)

## Ratios

The target is to be twice as good as the better peer, at every size that it survives. A system has failed once 10% of
roams take over 2 s in its median run.

Each ratio is the best median of any surviving peer, over anchored mode's. So one row may set tidemesh against several
tunings, and no single one does that well. In brackets is any such peer's best run, over tidemesh's worst. Misses are
in **bold**, and "never" means that 1% of the peer's roams did not recover.

| Routers | p50 | p99 | Control share | Memory |
|---|---|---|---|---|
| 15 | **1.29** (1.10) | 3.20 (2.66) | **0.97** (0.88) | **0.79** (0.77) |
| 30 | **1.88** (1.61) | 7.82 (5.55) | **1.21** (1.12) | **0.98** (0.91) |
| 60 | 3.44 (3.19) | 16 (12) | 2.22 (1.37) | **1.31** (1.26) |
| 120 | 2.86 (2.80) | 35 (27) | 3.10 (2.88) | **1.92** (1.82) |
| 240 | 3.02 (2.40) | never (215) | 6.91 (5.46) | 3.41 (3.26) |

- **p99 meets the target at every size.** In anchored mode no roam took over 2 s, and none caused a loop. Every run of
  a peer had loops.
- **p50 misses it at 15 and 30 routers.** babeld with a Hello every 10 or 20 ms comes close, for 12 to 15% of a link.
- **The control share misses it at 15 and 30 routers.** Quiet babeld sends less at 15, but leaves 1.5 to 2.3% of roams
  over 2 s at those sizes.
- **Memory misses it up to 120 routers.** babeld is smaller at 15 and 30.

BIRD fails at 120 routers, and babeld at 480. [benchmarks.md](../docs/benchmarks.md) has anchored mode at 1,200.

## Figures

Each cell is the median of seeds 201 to 203, with the worst in brackets if it differs. p50 and p99 are the handover
gap's. Control is the share of the busiest link, and memory and CPU are the busiest router's.
The *baseline* is [tidemesh's first working version](baseline.md). [The report](../docs/report.md#figures) defines the figures, and `bench/compare.csv` at 81da8e1 has every run.

| Routers | System | Machines | p50, ms | p99, ms | Over 2 s, % | Loops | Control, % | Memory, MB | CPU, % |
|---|---|---|---|---|---|---|---|---|---|
| 15 | anchored | 1 | 12 (13) | 25 (29) | 0 | 0 | 1.6 | 4.1 | 1.1 (1.2) |
| 15 | plain | 1 | 12 (14) | 36 (39) | 0 | 0 | 4.1 (4.2) | 5 (5.1) | 1.6 (1.8) |
| 15 | babeld 1.13.1 | 1 | 15 (20) | 81 (never) | 0.43 (5.5) | 16 (18) | 15 (16) | 3.3 | 12 (16) |
| 15 | babeld-quiet 1.13.1 | 1 | 52 (76) | 1,772 (never) | 1.5 (8.6) | 59 (162) | 1.6 (1.9) | 3.2 (3.3) | 0.5 (0.6) |
| 15 | bird 2.17.6 | 1 | 96 (114) | 372 (592) | 0 | 5 (6) | 52 (54) | 3.9 | 1.5 (1.9) |
| 30 | anchored | 1 | 13 (14) | 28 (35) | 0 | 0 | 2.2 (2.3) | 4.4 (4.5) | 1 (1.2) |
| 30 | plain | 1 | 12 (14) | 44 (64) | 0 | 0 | 5.8 (6) | 5.9 | 2.5 (2.6) |
| 30 | babeld 1.13.1 | 1 | 24 (27) | 216 (488) | 0.22 (0.42) | 37 (47) | 12 | 4.5 (4.6) | 16 (23) |
| 30 | babeld-quiet 1.13.1 | 1 | 66 (86) | never | 2.3 (3.2) | 154 (272) | 2.7 (3.3) | 4.3 (4.4) | 1 (1.2) |
| 30 | bird 2.17.6 | 1 | 178 (196) | 1,463 (1,653) | 0.11 (0.32) | 14 (21) | 42 (68) | 5.3 | 2.8 (3.4) |
| 60 | anchored | 1 | 13 | 34 (37) | 0 | 0 | 2.3 (3.3) | 4.6 (4.8) | 1.2 (1.4) |
| 60 | baseline | 1 | 16 | 83 (111) | 0 | 0 | 7.3 (7.7) | 8.6 (9.1) | 3.6 (4.1) |
| 60 | plain | 1 | 16 | 79 (118) | 0 | 0 | 7.7 (8) | 7.1 (7.8) | 3.8 (4.2) |
| 60 | babeld 1.13.1 | 3 | 44 (49) | 530 (2,100) | 0.73 (1.7) | 133 (167) | 15 | 6.5 (6.9) | 24 (30) |
| 60 | babeld-quiet 1.13.1 | 3 | 48 (62) | never | 1.6 (4.9) | 425 (497) | 5.1 (5.3) | 6 (6.4) | 2.9 (3.2) |
| 60 | bird 2.17.6 | 3 | 606 (1,422) | 11,870 (never) | 5.5 (15) | 102 (125) | 53 (72) | 7.5 (7.9) | 4.3 (4.9) |
| 120 | anchored | 1 | 14 | 33 (40) | 0 | 0 | 3.1 (3.2) | 5.3 | 1.5 (1.9) |
| 120 | plain | 1 | 23 | 96 | 0 | 0 | 11 | 9.9 | 3.3 |
| 120 | babeld 1.13.1 | 3 | 71 (121) | 6,478 (never) | 0.86 (5.1) | 204 (451) | 30 | 11 (12) | 12 (15) |
| 120 | babeld-quiet 1.13.1 | 3 | 40 (47) | 1,169 (never) | 1.4 (6.5) | 445 (977) | 9.7 (10) | 10 (11) | 5.3 (5.7) |
| 120 | bird 2.17.6, **failed** | 3 | 907 (1,414) | 36,189 (never) | 13 (17) | 403 (407) | 74 (79) | 13 (14) | 4.4 (4.8) |
| 240 | anchored | 1 | 16 | 42 (47) | 0 | 0 | 3 (3.6) | 5.6 (5.9) | 1.7 (1.8) |
| 240 | plain | 6 | 26 (27) | 105 (110) | 0 | 0 | 13 (17) | 16 | 7.8 (9) |
| 240 | babeld 1.13.1, **failed** | 6 | 67 (138) | never | 18 | 1,016 (1,325) | 43 (46) | 21 (23) | 17 |
| 240 | babeld-quiet 1.13.1 | 6 | 47 (58) | never | 8.5 (17) | 1,056 (1,469) | 21 (25) | 19 (21) | 14 (15) |
| 480 | anchored | 6 | 14 | 35 (36) | 0 | 0 | 4 | 6.8 | 1.5 (2.3) |
| 480 | plain, with BPF | 6 | 26 (31) | 128 (143) | 0 | 0 (1) | 18 (20) | 22 | 6.8 (7.1) |
| 480 | babeld-quiet 1.13.1, **failed** | 6 | 1,745 (5,058) | never | 53 (57) | 2,368 (3,234) | 28 (34) | 36 (37) | 14 (18) |

Void runs are left out of the table:

| Row | Void | The row has |
|---|---|---|
| Plain at 120 | Two, because a daemon waited too long for a core. One also ended its warm-up with routers unready or residents unserved. | The one valid run |
| Plain at 480 | One, for the same wait | The better and the worse of two |
| `babeld-quiet` at 480 | One | The better and the worse of two |

Every valid run of anchored mode, plain mode and the baseline kept every promise.

Plain mode writes kernel routes by default, but at 480 routers it ran with `--forwarding bpf`. With kernel routes, its daemons wait so long
for their machine's [one routing lock](#method) that the warm-up can fail. It was not run beyond 480.

**The floor** is the gap that link delays alone would give. In these runs it is 4 to 7 ms at p50, and
10 to 15 ms at p99.

## With full links

This is [`rush`](../docs/scenarios.md), with the gap over every roam, and tidemesh at cf1c699. All systems ran in turn on one quiet machine with 8 cores. The ratios and cells are as above, and
`bench/compare-rush.csv` at 81da8e1 has the runs. `--workload rush` makes `bench/compare` use it.

| Routers | p50 | p99 | Control share | Memory |
|---|---|---|---|---|
| 15 | 3.33 (2.85) | 13 (3.04) | 2.21 (2.01) | **0.48** (0.47) |
| 30 | 6.71 (5.06) | 86 (31) | 3.42 (3.06) | **0.64** (0.63) |
| 60 | 6.66 (5.62) | 464 (107) | 4.98 (4.13) | **0.91** (0.89) |

| Routers | System | Machines | p50, ms | p99, ms | Over 2 s, % | Loops | Control, % | Memory, MB | CPU, % | Download, kbit/s | Stall p50, ms | Stall p99, ms | Calls' loss, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 15 | anchored | 1 | 8.7 (9.4) | 34 (54) | 0 | 0 | 2.9 (3.1) | 6.9 (7) | 2.4 (2.7) | 481 (428) | 215 (219) | 515 (713) | 0 (0.01) |
| 15 | babeld 1.13.1 | 1 | 29 (31) | 2,155 (17,011) | 1.7 (5.1) | 33 (43) | 6.4 (6.7) | 3.3 | 12 (14) | 571 (316) | 220 (634) | never | 2.3 (12) |
| 15 | bird 2.17.6 | 1 | 100 (115) | 444 (500) | 0 (0.2) | 4 (5) | 49 (53) | 3.8 | 5.1 (5.7) | 314 (212) | 346 (428) | 910 (912) | 0.96 (1.6) |
| 30 | anchored | 1 | 9.7 (9.8) | 32 | 0 | 0 | 2.5 (2.8) | 7.1 | 2.4 (3.2) | 233 (205) | 283 (289) | 799 (983) | 0.04 (0.09) |
| 30 | babeld 1.13.1 | 1 | 65 (75) | 2,730 (never) | 1.4 (3) | 48 (93) | 8.6 (8.9) | 4.5 (4.6) | 30 | 225 (124) | 322 (1,045) | 3,035 (never) | 6.8 (21) |
| 30 | bird 2.17.6 | 1 | 215 (257) | 3,561 (13,190) | 0.2 | 9 (22) | 54 (57) | 5.2 (5.3) | 8 (8.6) | 69 | 543 (704) | 4,334 (7,304) | 7 (13) |
| 60 | anchored | 1 | 9.4 (9.6) | 36 (43) | 0 | 0 | 3 (3.5) | 7.2 | 2.4 (2.9) | 572 (543) | 206 (225) | 745 (805) | 0.09 (2.5) |
| 60 | babeld 1.13.1 | 1 | 63 (186) | never | 2.6 (2.7) | 251 (254) | 15 | 6.5 (6.9) | 11 (13) | 417 (394) | 365 (377) | never | 2.8 (6.6) |
| 60 | bird 2.17.6 | 1 | 568 (1,547) | 16,954 (never) | 6.4 (20) | 141 (173) | 65 (78) | 7.5 (7.8) | 8 (8.6) | 226 (192) | 1,073 (1,081) | 10,155 (never) | 6.8 (20) |
| 120 | anchored | 1 | 11 | 42 | 0 | 0 | 3.1 | 7.9 | 3.4 | 560 | 230 | 722 | 0.16 |

At 15 routers babeld's downloads are a fifth faster, and up to 60 it takes less memory.

One of BIRD's runs at 30 routers was void. At 120 each system ran once. Both peers' runs were void, because their daemons waited too long for a core, so that says nothing of
what they could do on more machines. Quiet babeld is left out, since in its one trial no upstream packet got out. The peers were [tuned](peers.md#on-full-links) far less than for `ferry`.

## Method

tidemesh is 7b659db. The peers' programs and settings have not changed since they ran under the lab of ac789de, so their
rows are from then, with the same seeds. The machines are 8-core AMD EPYC virtual ones, each with one run at a time. The
peers had other machines than tidemesh, and speeds differ by up to a factor of two, so CPU figures are rough.

All systems get the same links, phones and probes, and authenticate their messages. The peers get their best case:

- The lab answers their DHCP, and moves a phone's route at both routers at once, with no message on any link.
  tidemesh's figures include its leases.
- Their messages wait in a shaper, as in a radio's driver, so that a full update does not overflow a link's queue.
- They have 16 MB socket buffers, nearly constant link costs, and at least 10 s for the residents to arrive.
- `babeld` and `bird` are tuned for the gap. `babeld-quiet` is tuned for the control share, with a full update every
  600 s. Slow Hellos suit `ferry`, where no link fails. The settings are at the top of
  [bench/compare](../bench/compare), and [journal/peers.md](peers.md) has the search.

The comparison has these limits:

- All namespaces on a machine share one lock for kernel routes, which slows the peers and plain mode. So their larger
  runs span [several machines](../docs/procs-engine.md#several-machines). Even so, **a failure may be the machines' and not the daemon's**:
  `babeld-quiet` failed at 240 routers on three machines, and survived on six. So its failure at 480, on six, is
  probably theirs. BIRD's failure at 120 was the same on one machine as on three.
- The peers' p99 is noisy, because it falls among their few very slow roams.
- One or two uplinks cannot carry full probes, so these runs use the lab's default `--full-probes`. A sampled roam is
  probed every 10 ms until it is reached, and may be probed every 50 ms after that.
