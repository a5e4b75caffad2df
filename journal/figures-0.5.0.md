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
