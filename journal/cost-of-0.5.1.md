# What the fixes of 0.5.1 cost

0.5.0 and 5b8cd291 ran in turns, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. "After" is that commit, with all fixes until then together. None was timed by itself.
About 70 commits followed, of which some added work for each packet. The figures for 796691e5 are one run each, on a busy machine.

## Packets

`bench/packet_cost.py . 2`, in nanoseconds for 160 bytes, run by run:

| Path | 0.5.0 | After | Medians |
|---|---|---|---|
| Mesh to mesh, IPv4 | 1,992; 2,001; 2,001 | 2,007; 1,862; 2,017 | The same |
| Phone to mesh for the internet, IPv4 | 3,808; 3,820; 3,877 | 4,002; 3,880; 3,969 | +4% |
| Mesh to phone, IPv4 | 2,074; 2,054; 2,079 | 2,391; 2,146; 2,374 | +14% |
| Mesh to phone, IPv6 | 2,033; 2,040; 2,055 | 2,116; 2,273; 2,322 | +11% |
| Mesh to uplink, IPv4 | 5,942; 5,951; 5,971 | 6,636; 6,579; 6,570 | +11% |
| Mesh to uplink, IPv6, 4,096 hosts | 6,540; 6,512; 6,503 | 7,098; 7,148; 7,119 | +9% |
| Uplink to mesh, IPv4 | 5,215; 5,223; 5,250 | 6,024; 6,018; 6,008 | +15% |
| Uplink to mesh, IPv6 | 4,794; 4,807; 4,838 | 5,753; 5,794; 5,809 | +21% |

By reading, the new work is the dating of flows by their answers, the gate, and the latch that keeps a border closed.

The same at 360183f9, which has the release's daemon:

| Path | 0.5.0 | After | Medians |
|---|---|---|---|
| Mesh to mesh, IPv4 | 1,934; 1,800; 1,898 | 1,936; 1,895; 1,911 | The same |
| Phone to mesh for the internet, IPv4 | 3,699; 3,714; 3,745 | 3,663; 3,595; 3,851 | The same |
| Mesh to phone, IPv4 | 1,963; 1,989; 2,041 | 2,271; 2,253; 2,272 | +14% |
| Mesh to phone, IPv6 | 1,981; 1,979; 1,965 | 2,110; 2,111; 2,260 | +7% |
| Mesh to uplink, IPv4 | 5,761; 5,776; 5,781 | 6,831; 7,112; 7,117 | +23% |
| Mesh to uplink, IPv6, 4,096 hosts | 6,111; 6,417; 6,385 | 7,332; 7,617; 7,490 | +17% |
| Uplink to mesh, IPv4 | 4,731; 5,024; 5,008 | 6,666; 6,645; 6,690 | +33% |
| Uplink to mesh, IPv6 | 4,345; 4,655; 4,673 | 6,426; 6,402; 6,426 | +38% |

## A storm

`tidemesh-lab generate storm --routers 300 --phones 15000 --seconds 31 --seed 7101`, in the simulator. Each held every promise. A seed repeats exactly, so only the first row has three values.

| | 0.5.0 | After | 796691e5 |
|---|---|---|---|
| Processor time, s | 87; 99; 81 | 99; 92; 84 | Not timed |
| p99 of every roam, ms | 49.6 | **52.4**, which misses the target of 50 | 39.9 |
| p99 of hard handovers, ms | 94.7 | 103.3 | 114.7 |
| p99 of reroutes, ms | 170 | 110 | 130 |
| Control's share of the busiest link | 11.1% | 11.1% | 12.6% |
| Flash a day at that rate, MB | 50.6 | **115.1** | **133.1** |

## Admissions

`build/bench_records 250000 1`, one run each on a busy machine: memory 2.8 and 4.7 MB, writes 4 and 7 MB a day, and catch-up from an empty disk 25 and 49 s.
Those stamps were unrealistically short. With real ones, and [each admission's giver](bugs/thiefs-orders-outlast-revoke.md), it was 4.5 MB, 13.5 MB and 44 s. At 796691e5 only the last differs, at 47 s.

## A storm among starved routers

`tidemesh-lab generate storm --routers 150 --phones 12000 --seconds 31 --seed 7101 --slow 80`, in the simulator, one run each:

| `roam_reached` broken | With NAT | Without |
|---|---|---|
| 0.5.0 | 690 | 129 |
| 8d3488b0, before the fixes of pacing, silence and the table's copy | Not run | 137 |
| 6d6d5144, before the new design of exits | 1,733 | Not run |
| After that design | 1,603 | 993 |
| The same, with the two fixes of pacing undone | Not run | 600 |

Pacing was not the cause, and two more guesses were wrong: asking borders on a doubt only in a whole district gave 1,566, and probing only for flows in use 1,582.
[Probes after stalls were](bugs/starved-router-probes-without-end.md), and with that mended the figures were 576 and 69.

| `roam_reached` broken | Seed 7101 with NAT | Without | Seed 7102 with NAT |
|---|---|---|---|
| 0.5.0 | 690 | 129 | 121 |
| After [a second attempt](late-daemons-in-a-storm.md#a-second-attempt-which-did-not-end-it) | 520 | 50 | **354** |
| 796691e5 | 438 | 68 | **248** |

## A storm on 1,200 real daemons

`bench/full-size storm 101`, in turns, each release under its own lab, on 32 otherwise idle cores. "After" is d652164d. All six runs were void: a daemon waited about 1 s for a core at the storm's peak.
So the figures show how each release does when processor time runs out. **The fixes make that worse.**

| | 0.5.0 | After |
|---|---|---|
| `roam_reached` broken | 859; 636; 887 | **2,955; 3,964; 6,241** |
| `connection_kept` broken | 847; 622; 883 | **2,805; 3,252; 5,322** |
| `lease_known` broken | 0; 1; 0 | 0; 5; 0 |
| Loops | 1; 1; 0 | 7; 3; 6 |
| Gap at p50, ms | 14; 16; 14 | 19; 27; 24 |
| Gap at p99, ms | 825; 1,098; 752 | **1,276; 5,962; 8,594** |
| Longest gap, s | 2.3; 3.8; 1.9 | In each run, a roam's gap was not seen to end |
| Cores for all daemons | 11.4; 12.7; 12.2 | 15.2; 16.4; 15.5 |
| Memory of the mean router; of the largest, MB | 10.9; 16.4 | 12.4; 20.1 |
| Flash a day at that rate, MB | 62; 68; 66 | 268; 277; 268 |

The daemons take 27% more processor time, on a machine that had none to spare. Which fixes cost it was not measured, nor how much of the extra lateness follows from that alone.

## The rush on 1,200 real daemons

`bench/full-size rush 101` in the same way, with the release's daemon. No promise broke in any run. Five of the six were void, and in the first two the machine's host took 3 and 5% of its time.

| | 0.5.0 | After |
|---|---|---|
| Run | void; valid; void | void; void; void |
| Gap at p50, ms | 21; 16; 18 | 38; 26; 23 |
| Gap at p99, ms | 121; 59; 77 | **286; 160; 132** |
| Probes lost in a roam | 0.04; 0.05; 0.05 | **0.48; 0.20; 0.17** |
| A download's stall at p99, ms | 651; 776; 800 | 531; 535; 638 |
| Loops | 0; 4; 0 | 0; 3; 0 |
| Cores for all daemons | 17.7; 16.7; 17.1 | 19.0; 18.8; 18.8 |
| Memory of the largest router, MB | 17.8; 17.7; 17.9 | 20.5; 21.9; 22.9 |
| Flash a day at that rate, MB | 53; 54; 58 | 302; 285; 276 |
