# The figures of 0.6.0

Every run of the last check is here, the void and the failed too. Unless a section says otherwise, the machine was a virtual one with 32 cores of an AMD EPYC and Linux 6.18.44, fresh for each
section, and it ran nothing else. Its host had other tenants. Times are in ms: p50 / p99 / max.

## `storm` on the final daemon

`bench/full-size storm SEED`, with `--old` for 0.5.1 (97ce89b7), in turns. 0.6 and the lab are 215cf77f. The host took at most 0.1%, but 1.0% in the third run.

| | 0.5.1 | 0.6 | 0.5.1 | 0.6 | 0.5.1 | 0.6 |
|---|---|---|---|---|---|---|
| Seed | 60301 | 60301 | 60302 | 60302 | 60303 | 60303 |
| Verdict (a daemon's longest wait for a core; limit 500) | **void** (1,177) | valid (485) | **void** (1,142) | **void** (584) | **void** (1,092) | valid (351) |
| `roam_reached`; `connection_kept` | **6,046; 5,797** | **11,863; 11,363** | **1,510; 909** | 0; 0 | **143; 128** | 0; 0 |
| `address_kept`; `lease_known` | 0; 0 | 0; 0 | **3; 2** | 0; 0 | **2**; 0 | 0; 0 |
| Gap | 19.7 / 2,257 / 6,094 | 13.2 / 2,821 / 5,832 | 22.0 / 2,693 / never | 12.1 / 302 / 1,394 | 18.8 / 608 / 2,898 | 11.7 / 51.7 / 1,047 |
| Ordinary roams, p99 | 1,402 | 2,522 | 1,602 | 37 | 551 | 29 |
| Hard roams, p50 / p99 | 83 / 3,718 | 24 / 4,098 | 159 / 3,644 | 19 / 1,029 | 45 / 626 | 17 / 758 |
| Reroute, p50 / p99 | 220 / never | 100 / 2,040 | 340 / 1,340 | 140 / 520 | 320 / 1,440 | 120 / 780 |
| Roams over 2 s | 252 | 17 | 596 | 0 | 16 | 0 |
| Loops; from roams (the longest) | 3; 1 (208) | 20; 16 (101) | 4; 4 (702) | 9; 7 (174) | 1; 0 (209) | 5; 5 (68) |
| Lost a roam, mean and max | 4.2, 116 | 7.3, 89 | 3.9, 121 | 0.48, 51 | 2.0, 102 | 0.71, 47 |
| Cores: daemons, lab | 15.01, 7.95 | 10.02, 8.27 | 15.05, 8.45 | 8.62, 6.89 | 14.91, 8.52 | 9.02, 7.25 |
| Wake-ups a second | 109,262 | 79,779 | 105,747 | 72,637 | 109,031 | 76,666 |
| Memory, mean and max, MB | 12.3, 18.4 | 13.6, 22.0 | 12.3, 19.8 | 13.4, 22.9 | 12.3, 19.9 | 13.4, 23.8 |
| Flash, mean, MB a day | 270 | 213 | 278 | 196 | 268 | 183 |
| Control share, % | 24.4 | 20.3 | 33.9 | 17.5 | 23.9 | 12.5 |
| The whole run, s | 226 | 271 | 294 | 276 | 295 | 279 |

**0.6 broke more than 0.5.1 on seed 60301, and a want of cores does not explain it.** From t=20 to 29 its daemons took 11, 10, 11, 10, 15, 19, 20, 17, 14 and 14 cores,
and from t=27 none waited over 230 ms. 0.5.1's waited about a second throughout. The simulator shows it too: [the terminal's border dies](bugs/tours-fill-the-links.md#when-a-crowds-border-dies). The first breaks were:

- t=26.673: phone 29389, at router 760 since t=8.9, lost every packet to phone 50215 from t=24.673. That was 0.5.1's first break too.
- t=27.567: phone 19873, which came from router 887 to router 15 at t=25.067, could not connect from t=25.367 until t=32.867.

## Other runs of the final daemon

These ran on another machine of the same kind, whose host took 2 to 8 cores: `bench/figures "WORKLOAD --seed SEED" --engine procs --reroute-probes 0`.

| Workload | Seed | Verdict | Broken | Gap, p50 / p99 | Also |
|---|---|---|---|---|---|
| `ferry` | 61001 | valid | none | 13.2 / 126 | Near roams' p99 was 56.5, and 24 of 2,050 were far. 6 loops, of up to 239 ms. 9.9 cores, 22.4 MB, 197 MB of flash a day. |
| `ferry` | 61002 | valid | none | 11.6 / 36.1 | Near roams' p99 was 31.6. 3 loops, of up to 72 ms. 8.1 cores, 23.6 MB, 206 MB of flash a day. A third ferry was stopped in its warm-up. |
| `storm` | 56103 | **void** | `roam_reached` and `connection_kept` 32 | 11.9 / 131 | The seed that the work was done on. 8.8 cores. |
| `storm`, 16 cores | 61301 | **void** | `roam_reached` 648, `connection_kept` 640 | 21 / 950 | No lease lost, phone thrown off or connection reset. |
| `churn` | 61201 | **void** | `roam_reached` 667,265, `connection_kept` 306,496, `conflict_settled` 284, `tables_equal` 277, `small_fragment` 103, `lease_known` 13, `no_long_loop` 1 | never | The first break came at 5,387 of 12,311 roams a second. `lease_saved` and `address_kept` held. |

In the simulator, with `--admit-per-s 8000`, `storm` held every promise. Its median gap was 8.5 to 9.2.

| Seed | 61101 | 61102 | 61103 | 61104 | 61105 | Target |
|---|---|---|---|---|---|---|
| Gap, p99 | 50 | 36 | 72 | 98 | 37 | 40 |
| Near roams, p99 | 40 | 29 | 52 | 52 | 29 | |
| Hard roams, p99 | 121 | 139 | 236 | 456 | 99 | 250 |
| Reroute, p99 | 160 | 540 | 200 | 220 | 400 | 150 |
| Wake-ups in the worst second, thousands | 131 | 128 | 148 | 140 | 162 | 150 |

A simulated city's storm, with 1,500 routers and seed 61401, held every promise. Its gap was 7.7 / 122, its near roams' p99 43, and its control share 22%.

## `rush` on the final daemon

No time was left to take turns with 0.5.1, so the final daemon ran alone, on the seeds of [the earlier pairs](#rush-before-the-last-changes). All three were valid and broke nothing.
Its p99 is worse than 52dffee6's on each seed. The host took 0.4 to 0.6% here and at most 0.2% there, so the runs do not show whether the code is the cause.

| Seed | 60101 | 60102 | 60103 |
|---|---|---|---|
| A daemon's longest wait for a core | 200 | 209 | 251 |
| Gap | 12.1 / 49.7 / 283 | 12.7 / 74.0 / 256 | 12.3 / 76.2 / 450 |
| Hard roams, p50 / p99 | 122 / 283 | 122 / 256 | 257 / 450 |
| Loops, all from roams (the longest) | 6 (73) | 10 (241) | 18 (379) |
| Lost a roam, mean and max | 0.55, 59 | 0.22, 27 | 0.28, 18 |
| A download's stall | 83 / 727 / 2,938 | 91 / 869 / 1,345 | 93 / 665 / 2,715 |
| Its goodput, kbit/s | 640 | 644 | 626 |
| Cores: daemons, lab | 10.48, 8.82 | 10.62, 9.00 | 11.32, 10.13 |
| Wake-ups a second | 83,971 | 85,099 | 90,954 |
| Memory, mean and max, MB | 13.5, 23.5 | 13.6, 23.4 | 13.5, 25.8 |
| Flash, mean, MB a day | 214 | 205 | 198 |
| Control share, % | 13.2 | 9.1 | 10.1 |

## The baseline

`bench/compare run --sizes 60`, with `baseline` (d04734c and [its patch](../bench/baseline.patch)) and `anchored` (the final daemon) at once. Each pair ran before one of the rushes above.

| Seed 60401 | Broken | Gap, p50 / p99 | Over 2 s | Lost a roam | Loops | Control | Busiest router |
|---|---|---|---|---|---|---|---|
| Baseline | `roam_reached`; the count was not kept | 16.2 / 8,508 | 5% | 10.4 | 0 | 29% | 9.8 MB, 5.5% of a core |
| 0.6 | none | 9.0 / 22.9 | 0 | 0 | 2 | 2.6% | 18.5 MB, 2.2% of a core |

The baseline did [far better at this size before](peers-before-0.5.md#figures), and why was not traced. **Seeds 60402 and 60403 gave no figures.** The lab stopped at an
answer of the baseline's that lacks the key `detail`, so the patch is not complete. 0.6's runs were stopped at 115 s, where they usually take 80.
Both pairs began as a full-size run ended. The guess is that the kernel was still removing its namespaces: full-size runs that follow another have also taken up to 110 s longer.

## `rush` before the last changes

`bench/full-size rush SEED`, with `--old` for 0.5.1 (97ce89b7), in turns. 0.6 and the lab are 52dffee6. The host took at most 0.2%.

| | 0.5.1 | 0.6 | 0.5.1 | 0.6 | 0.5.1 | 0.6 |
|---|---|---|---|---|---|---|
| Seed | 60101 | 60101 | 60102 | 60102 | 60103 | 60103 |
| Verdict (a daemon's longest wait for a core; limit 500) | valid (453) | valid (183) | **void** (993) | valid (311) | **void** (874) | valid (253) |
| Broken | **`address_kept` 6** | none | **`address_kept` 2** | none | **`address_kept` 3** | none |
| Gap | 20.2 / 70.3 / 532 | 11.9 / 43.4 / 284 | 30.6 / 189 / 510 | 13.1 / 62.7 / 293 | 27.4 / 173 / 926 | 13.4 / 61.4 / 467 |
| Hard roams, p50 / p99 | 195 / 532 | 117 / 284 | 253 / 510 | 122 / 293 | 528 / 926 | 282 / 467 |
| Loops (the longest) | 0 | 5 (167) | 1 (753) | 7 (115) | 1 (561) | 14 (378) |
| Lost a roam, mean and max | 0.43, 34 | 1.32, 72 | 0.20, 29 | 0.03, 6 | 0.26, 13 | 0.57, 19 |
| A download's stall | 94 / 708 / 1,752 | 85 / 1,089 / **17,790** | 92 / 629 / 1,412 | 83 / 688 / 2,244 | 94 / 669 / 1,240 | 95 / 868 / 1,508 |
| Its goodput, kbit/s | 602 | 622 | 663 | 623 | 629 | 609 |
| Cores: daemons, lab | 19.58, 8.96 | 11.19, 8.71 | 19.49, 9.87 | 12.00, 9.65 | 19.51, 9.95 | 13.31, 10.23 |
| Wake-ups a second | 172,252 | 98,518 | 147,465 | 97,505 | 162,606 | 113,774 |
| Memory, mean and max, MB | 12.3, 20.5 | 13.6, 23.6 | 12.3, 19.9 | 13.5, 23.5 | 12.3, 22.4 | 13.6, 25.5 |
| Flash, mean, MB a day | 282 | 214 | 279 | 210 | 277 | 200 |
| Control share, % | 16.8 | 11.6 | 16.6 | 10.1 | 16.7 | 12.0 |
| The whole run, s | 227 | 276 | 338 | 267 | 316 | 275 |

The first break of each run of 0.5.1 was a phone deauthenticated "with no claim that may beat it".

## The peers

tidemesh was 6942391a, and the seeds were 60201 to 60203. `bench/compare*.csv` have every run that ended.

- Fast babeld's seven runs went one at a time, while twelve emulated machines ran `bench/batman` on other cores. Waits for the routing lock were not recorded.
- The other thirteen districts of each seed then ran at once, to save time.
- In the first 13 minutes the machine's cores waited 1,914 s for the host's, against 3 and 6 s in the later two rounds. When they waited is not known.
  All thirteen runs of seed 60201 were void, and in them tidemesh broke `roam_reached`. The count was not kept. Its p99 reached 1.8 s, and BIRD's roams almost never recovered.
- Fast babeld ran in those minutes too. No run of it was void, but its p99 in `ferry` is far worse than [the 103 ms of before](peers.md#again-for-05).
- The emulated runs were given 690 s, which was too little. Four of twelve ended: batman-adv at its defaults three times, and tidemesh with seed 60203.
  So the final daemon, 215cf77f, later ran on 0.5's seeds, 9501 to 9503, to stand beside the runs of batman-adv from then. That was on a busy machine,
  which a clock that counts instructions does not see.
- tidemesh looped in two of its ten valid runs: once in `rush` at 30 routers, and five times in `ferry` at 60.
- Its busiest router took 18 MB at 15 routers, where 0.5 took 12.4. That was not traced.
- The baseline, d04734c, did not start in three tries: the lab writes the key `isolate_phones`, which it does not know. It ran [later](#the-baseline), with a patch.
