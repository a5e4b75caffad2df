# The figures of 0.5.0

Both daemons ran as 1,200 real processes in 0.5's lab, in turns, one run each. 0.4.0 is 81da8e1, without NAT; 0.5 has NAT at every uplink.
`bench/figures "WORKLOAD --seed N" --engine procs --reroute-probes 0`, except `day`, which has the default reroute probes.
Times are ms: p50 / p99 / p99.9 / max (samples). "inf" is 1e9, and "-" is no samples. Nothing was rerun or dropped.

## `ferry`, `day` and `crowd`, at 8f2b5965

32 cores of AMD EPYC (family 25, model 1), Linux 6.18.44. The host took 0.03 to 0.20%.

| | ferry 0.4.0 | ferry 0.5 | day --seconds 60, 0.5 | crowd 0.4.0 | crowd 0.5 |
|---|---|---|---|---|---|
| seed | 23411 | 23411 | 23412 | 23413 | 23413 |
| verdict | valid | valid | **VOID** | valid | **VOID** |
| broken | none | none | none | none | **roam_reached 1** |
| all_handover_ms (2,050) | 12.2 / 52.1 / 311.9 / 337.5 | 12.3 / 53.3 / 346 / 404.3 | 13.1 / 51.7 / 1066.1 / 2776.5 | 14.1 / 93.5 / 352.5 / 502.6 | 20.5 / 190.2 / 539.9 / 925.1 |
| hard_handover_ms | 153.2 / 337.5 / 337.5 / 337.5 (19) | 172.4 / 404.3 / 404.3 / 404.3 (19) | 13.5 / 246.3 / 2776.5 / 2776.5 (807) | 301.1 / 502.6 / 502.6 / 502.6 (23) | 366.4 / 619.3 / 619.3 / 619.3 (23) |
| reroute_ms | - | - | 80 / 480 / 600 / 600 (868) | - | - |
| roam_lost mean, max | 0.0054, 4 | 0.0044, 5 | 0.0016, 1 | 0.018, 6 | 0.201, 18 |
| roam_doubled mean, max | 2.0, 10 | 1.9, 10 | 2.1, 5 | 1.7, 21 | 1.7, 19 |
| loops | 0 | 0 | 0 | 0 | 0 |
| download_stall_ms | - | - | - | 2599.4 / inf / inf / inf (1,020) | 1922.7 / inf / inf / inf (1,054) |
| download_kbps mean, max (4,364) | - | - | - | 28.4, 1488.4 | 23.9, 1367.9 |
| phone_download_kbps total, p50, p10 (optimum 108,684, 83.3, 83.3) | - | - | - | 30,232, 15.3, 1.9 | 28,141, 22.9, 3.4 |
| starved phones of 667 | - | - | - | 476 | 400 |
| 32 connections' advantage mean, max | - | - | - | 21.4, 28.3 | 5.7, 11.7 |
| dhcp_ms | - | - | 48 / 201.8 / 542.1 / 1488.9 (1,800) | - | - |
| lease_known_ms p50, max | 850.5, 1325.4 (51) | 920.4, 1441.6 (40) | 609.1, 1338.7 (89) | 884.2, 1265.6 (43) | 718.7, 1011.2 (53) |
| cpu_share mean, max (%) | 1.04, 3.71 | 0.95, 3.29 | 1.19, 4.67 | 1.11, 5.63 | 1.38, 5.84 |
| memory_mb mean, max | 11.9, 14.2 | 11.8, 17.0 | 11.8, 15.7 | 11.9, 14.2 | 11.9, 19.5 |
| disk_mb_per_day mean, max | 89.8, 1358.5 | 56.0, 1444.1 | 56.2, 457.1 | 89.9, 1135.4 | 69.5, 1302.5 |
| control_share steady, worst (%) | 7.5, 7.5 | 9.6, 9.6 | 7.5, 25.7 | 8.5, 8.5 | 11.7, 11.7 |
| roams over 2 s; outages excused | 0; 0 | 0; 0 | 11; 65 | 0; 0 | 0; 0 |
| cores: daemons, lab | 12.53, 7.13 | 11.37, 6.83 | 14.26, 8.51 | 13.32, 8.40 | 16.88, 9.30 |
| lab's lag p99, max | 1.9, 10.7 | 1.9, 9.4 | 2.1, 15.1 | 2.1, 10.4 | 3.2, 11.0 |
| whole run: wall s, machine's CPU s | 200, 4,854 | 309, 7,570 | 333, 8,411 | 234, 5,330 | 322, 8,202 |

- Both voids: "the machine was too busy: in one second, a daemon waited for a core for" 556.2 ms (`day`) and 557.4 ms (`crowd`); the limit is 500.
- `crowd`'s break (the line was cut short): "t=61.956 roam_reached: phone 32048 (100.65.255.49), at router 1071 since t=-58.249 (before that no router), lost every IPv4 packet from router 222 from t=60.956 until t=6".
- `day` also: **merge_route_flaps 6** (target none); **catch_up_ms p50 7,097**, max 7,485 (5 samples; target p50 4,000); merge_ms max 581; merge_sync_ms max 1,128; 597 fades, no alarm.
- A whole run of 0.5 takes 88 to 109 s longer than 0.4.0's. Which phase takes it was not recorded.
- **Not run:** `arrivals` and `churn`. Idle cost: bench/router_cost.py has no idle phase, and needs builds with ghosts.patch.

## `storm` and `rush`, at 78441a46

32 cores of AMD EPYC (family 25, model 1), Linux 6.18.44. The host took 0.02 to 0.16%.

| | storm 0.4.0 | storm 0.5 | storm 0.5 (unpaired) | rush 0.4.0 | rush 0.5 |
|---|---|---|---|---|---|
| seed | 23421 | 23421 | 23423 | 23422 | 23422 |
| verdict (a daemon's wait for a core; limit 500 ms) | **VOID** (955.3) | **VOID** (986.7) | **VOID** (1024.3) | valid | valid |
| broken | **roam_reached 659** | **roam_reached 6,203; connection_kept 5,701; address_kept 1** | **roam_reached 39; connection_kept 17** | none | none |
| all_handover_ms (2,050) | 13.1 / 5437 / 6976.3 / inf | 15.4 / 5304.4 / inf / inf | 14.4 / 644.5 / 1579.4 / 4115.9 (2,048) | 12.4 / 50.5 / 303.1 / 317.8 | 16.7 / 78.8 / 372.6 / 404.3 |
| hard_handover_ms | 210.5 / 6313.6 / inf / inf (401) | 123.2 / 7599.3 / inf / inf (400) | 50 / 1143.5 / 4115.9 / 4115.9 (423) | 181.8 / 317.8 / 317.8 / 317.8 (19) | 204.2 / 404.3 / 404.3 / 404.3 (19) |
| reroute_ms | 220 / inf / inf / inf (71) | 200 / inf / inf / inf (71) | 240 / 1720 / 1720 / 1720 (82) | - | - |
| roam_lost mean, max | 4.7, 108 | 6.1, 148 | 0.41, 35 | 0.47, 31 | 0.39, 22 |
| roam_doubled mean, max | 1.5, 16 | 1.4, 17 | 2.1, 22 | 2.0, 22 | 1.8, 20 |
| loop_ms max (loops; from roams) | 91.8 (1; 0) | 230.9 (5; 0) | - | - | 61 (1; **1**) |
| download_stall_ms (1,341) | - | - | - | 159.3 / 555.5 / 987.6 / 2078.5 | 77.1 / 650.4 / 1645.4 / 2613.5 |
| download_kbps min, mean, max (96) | - | - | - | 359.4, 873.2, 1445.6 | 168.7, 735.0, 1229.0 |
| phone_download_kbps total, p50 (optimum 259,756, 2482.6) | - | - | - | 83,831, 844.4 | 70,563, 704.5 |
| dhcp_ms | - | - | - | - | - |
| lease_known_ms p50, max | 791.7, 1955.9 (38) | 673.8, 1933.2 (45) | 681.6, 1183.5 (39) | 912.6, 1354.6 (37) | 793.2, 1426.0 (41) |
| cpu_share mean, max (%) | 0.87, 4.00 | 0.99, 5.61 | 0.95, 3.80 | 1.04, 3.07 | 1.30, 3.69 |
| memory_mb mean, max | 11.9, 14.1 | 10.8, 15.7 | 10.8, 16.6 | 11.9, 13.3 | 10.9, 17.3 |
| disk_mb_per_day mean, max | 96.6, 1164.4 | 56.1, 970.4 | 58.4, 1010.3 | 99.6, 1067.4 | 55.4, 827.7 |
| control_share steady = worst (%) | 13.5 | 19.4 | 19.0 | 7.9 | 10.5 |
| roams over 2 s; outages excused | 195; 222 | 476; 123 | 19; 36 | 0; 0 | 0; 0 |
| cores: daemons, lab | 10.49, 6.13 | 11.90, 7.15 | 11.44, 6.71 | 12.44, 8.22 | 16.60, 8.55 |
| lab's lag p99, max | 2.1, 10.2 | 2.3, 10.4 | 2.1, 43.7 | 1.9, 9.4 | 3.1, 10.6 |
| warm-up s (its last progress line); whole run s | 118; 195 | 215; 318 | 215; 309 | 128; 215 | 210; 325 |

- Only each run's first two violations came back, so **the address_kept break's text is lost, and its cause is unknown.** The first of each run:
  - 23421, 0.4.0: "t=27.355 roam_reached: phone 37091 (100.66.162.14), at router 1090 since t=-35.939 (before that no router), lost every IPv4 packet to phone 24719 from t=25.355 to the last probe at t=28.835"
  - 23421, 0.5: "t=27.198 roam_reached: phone 11724 (100.67.209.201), at router 1008 since t=24.305 (before that router 610), lost every IPv4 packet to the internet from t=25.198 until t=28.244"
  - 23423, 0.5: "t=27.034 roam_reached: phone 21824 (100.67.105.63), at router 850 since t=-3.842 (before that no router), lost every IPv4 packet to the internet from t=25.034 until t=27.894"
- connection_kept checks connections through NAT, so 0.4.0 has no count to compare.
- Most of 0.5's longer run is its warm-up.
- **Not run, for lack of time:** 0.4.0's storm 23423, a third storm (23424) and a second rush (23425).

## Full size in the simulator

These ran at 36c131dd, on seeds from 9301 up.

| Workload | Seeds | Promises | Gap, p99, ms |
|---|---|---|---|
| `ferry` | 3 | held | 21, 22, 38 |
| `storm` | 3 | held | **78, 63, 117** |
| `rush` | 1 | held | 27 |
| `churn` | 1 | held | 80 |
| `split` | 1 | **`roam_reached` broke 124 times, and `lease_known` once,** [at the merge](bugs/long-split-merges-late.md) | **105** |

## Cities in the simulator

`bench/scale run` simulates one `storm` at each size, with 125 routers in a district. CPU and memory are the whole simulator's, divided by the routers.
So they include the lab's share, and leave out a daemon's program and system calls.

![A router's costs against size](../docs/images/scale.png)

| Routers | CPU, ms a second | Memory, MB | Control: mean link, kB/s | Busiest link | Gap, p99, ms | Promises |
|---|---|---|---|---|---|---|
| 300 | 2.1 | 3.5 | 3.4 | 6.6% | 23 | held |
| 625 | 2.8 | 3.4 | 4.5 | 13.0% | **65** | held |
| 1,250 | 4.1 | 4.3 | 7.0 | 14.5% | **247** | **`roam_reached` broke twice** |
| 2,500 | 6.6 | 6.5 | 10.6 | **23.9%** | **184** | held |

## The limits that were next

- **5,000 routers have not run on real processes.** They need about 125 machines. Among 60, some machine's host held it up beyond the lab's limits in every run.
- **No simulated run of that size has reached its verdict.** Its warm-up takes 60 GB, against a target of 40, and the run was stopped at 76. Twice that city would need about 220 GB.
- Control passes 15% of a link beyond about 1,250 routers. Meeting that target in a city needs [roams that stay local](local-roams.md).
- Routers at one place [borrow about 1,200 addresses a second](a-citys-memory.md#time), once their own are used up.
- A pool has 1,048,576 addresses at most, so 500,000 phones that come and go need leases of half an hour.

## Beside babeld and BIRD

These ran at 98c855ac, [as the page on tuning tells](peers.md#again-for-05). `bench/compare*.csv` at 6942391a have every run, with 0.4.0's.
A cell has the median run and the worst, in ms.

| Routers | System | Runs | Gap p50 | Gap p99 | Lost | Loops | Control, % of a link | Memory, MB |
|---|---|---|---|---|---|---|---|---|
| 15 | tidemesh | 2 | 8.8 (9.5) | 21 (22) | 0 | 0 | 2.1 | 12 |
| 15 | tidemesh, no replay | 3 | 13 (14) | 26 (27) | 3.6 | 0 | 2.4 | 12 |
| 15 | babeld, fast | 2 | 17 (112) | 103 (never) | 4.8 | 4 (19) | 18 | 3.2 |
| 15 | babeld, quiet | 3 | 86 (87) | 4,011 (never) | 15 | 75 (149) | 1.8 | 3.1 |
| 15 | BIRD | 3 | 110 (111) | 519 (525) | 15 | 2 | 50 | 4 |
| 30 | tidemesh | 3 | 9.8 (9.9) | 21 (23) | 0 | 0 | 2.9 | 13 |
| 30 | tidemesh, no replay | 3 | 14 | 29 (30) | 3.6 | 0 | 3.1 | 13 |
| 30 | babeld, quiet | 2 | 77 (79) | 968 (1,192) | 13 | 147 (243) | 3.3 | 4.2 |
| 30 | BIRD | 3 | 164 (172) | 923 (1,161) | 21 | 24 (28) | 44 | 5.3 |

### With full links

| Routers | System | Runs | Gap p50 | Gap p99 | Lost | Download, kbit/s | Its stall, p50 |
|---|---|---|---|---|---|---|---|
| 15 | tidemesh | 3 | 9.9 (10) | 31 | 0 | 631 (325) | 63 (81) |
| 15 | tidemesh, no replay | 3 | 14 | 37 (44) | 3.6 | 387 (370) | 265 (283) |
| 15 | babeld, fast | 3 | 39 (40) | 3,017 (3,243) | 8.6 | 605 (546) | 213 (228) |
| 15 | BIRD | 3 | 112 (119) | 524 (643) | 15 | 290 (261) | 330 (386) |
| 30 | tidemesh | 3 | 10 | 29 (32) | 0 | 423 (403) | 68 (69) |
| 30 | tidemesh, no replay | 3 | 15 (16) | 37 (41) | 3.5 | 473 (204) | 232 (271) |
| 30 | BIRD | 3 | 178 (179) | 1,214 (2,428) | 23 | 225 (117) | 452 (692) |
