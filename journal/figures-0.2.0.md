# The figures of 0.2.0

This was the manual's page for 0.2.0. It is kept as the base that later figures are compared with, and for the causes of its misses.

With 1,200 router processes and 60,000 phones on one machine, the ferry's handover gap is about 15 ms at the median and
**33 to 44 ms at p99**, against a target of 50 ms. Link delays alone, the floor, give 6 ms and 13 ms. Some other targets are
[missed](#misses), and a few runs [break a promise](#runs-that-broke-a-promise).

    sudo bench/figures "ferry --seed 801" --engine procs --full-probes 2000     # 3 minutes
    bench/figures "ferry --seed 801" --engine sim --full-probes 2000

Put a table's workload in place of `ferry`. Unless noted, a figure is one run at 7b659db with seed 801, which nothing was
tuned to. Misses are in **bold**, and a dash means no samples. [report.md](../docs/report.md#figures) defines the figures.

`--full-probes 2000` probes each sampled roam every 10 ms throughout. A series of probes is a light flow, which
[pacing](../docs/capacity.md) serves first, so on a full link a phone in mid-download would wait longer.

Other pages have the [comparison with babeld, BIRD and the baseline](peers-before-0.5.md), and the runs on
[several machines](#on-several-machines), with real power cuts and 2,400 routers.

## Real processes

One virtual machine with 32 AMD EPYC (Zen 5) cores, on a busy host. Two runs were [void](../docs/procs-engine.md#void-runs), with no
promise broken: a daemon waited 530 ms for a core in the first `storm`, and just over the limit of 500 ms in the first `split`.

| Figure | Target | `ferry` | `storm` | `storm --seed 802` | `day --seconds 60` | `arrivals` | `split --cut-seconds 30` | `split --cut-seconds 30 --seed 802` |
|---|---|---|---|---|---|---|---|---|
| Promises | all | held | void | held | held | held | void | held |
| Handover, p50 | | 16 ms | 16 ms | 15 ms | 16 ms | 16 ms | 16 ms | 15 ms |
| Handover, p99 | 50 ms | 44 ms | 49 ms | 43 ms | 43 ms | 38 ms | 40 ms | 41 ms |
| Floor, p99 | | 13 ms | 14 ms | 14 ms | 14 ms | 13 ms | 13 ms | 13 ms |
| Hard handover, p99 | 1 s | 0.35 s | **1.7 s** | **1.4 s** | **1.3 s** | 0.35 s | **1.5 s** | 0.78 s |
| Reroute, p99 | 1 s | – | **1.2 s** | **1.08 s** | 0.66 s | – | 0 ms | – |
| DHCP, p99 | 250 ms | – | – | – | 80 ms | 173 ms | 91 ms | 83 ms |
| Lease known, max | 2.5 s | 1.3 s | 1.2 s | 1.2 s | 1.3 s | 1.5 s | 1.2 s | 1.3 s |
| Merge, max | 5 s | – | – | – | – | – | 4.1 s | 4.1 s |
| Equal tables, max | 10 s | – | – | – | – | – | 5.2 s | 5.1 s |
| Catch-up, p50 | 8 s | – | – | – | 3.6 s | – | – | – |
| Loops | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Merge route flaps | 0 | – | – | – | – | – | 0 | 0 |
| Control share, steady | 5% day, 15% storm | 5.0% | 10.8% | 11.9% | **5.8%** | 10.4% | 8.0% | 7.5% |
| Control share, worst | 50% | 5.0% | 10.8% | 11.9% | 23.0% | 10.4% | 29.0% | 28.6% |
| Memory, max | 16 MB | 8.8 MB | 8.8 MB | 8.7 MB | 8.3 MB | 9.4 MB | 9.2 MB | 9.0 MB |
| CPU, max | 2% | **2.8%** | **2.5%** | 1.9% | 1.9% | **3.9%** | **2.0%** | 1.7% |
| Flash a day, mean | 50 MB | 20 MB | 20 MB | 20 MB | 35 MB | **160 MB** | **122 MB** | **122 MB** |

CPU time follows the host's load: the same work has taken little over half as long on this machine.
[journal/procs-engine.md](procs-engine.md#a-busy-host) has that, and the runs on a Zen 3, where `storm` and `split` are void.

### Against 0.1.0

`ferry`, alternately on a 32-core Zen 3, each commit with its own lab. Each cell is 0.1.0 (acf87a9), then 7b659db. All six runs held
every promise. CPU is worse in two pairs of three.

| Seed | Handover, p99 | Control share | Memory, max | CPU, max |
|---|---|---|---|---|
| 811 | 43.4, 37.0 ms | 7.4, 5.5% | 13.7, 9.0 MB | 1.87, 1.86% |
| 812 | 38.2, 35.3 ms | 7.2, 5.8% | 13.1, 8.6 MB | 1.55, 1.90% |
| 813 | 39.6, 33.0 ms | 7.2, 5.3% | 13.3, 8.9 MB | 1.62, 1.79% |

## Simulator

The columns with no `--cut-seconds` cut the district for the full 20 minutes.

| Figure | Target | `ferry` | `storm` | `day --seconds 60` | `arrivals` | `split --cut-seconds 30` | `split` | `split --split-share 0.8` | `split --heal-links 50` |
|---|---|---|---|---|---|---|---|---|---|
| Promises | all | held | held | held | held | held | held | held | held |
| Handover, p50 | | 12 ms | 12 ms | 13 ms | 13 ms | 13 ms | 12 ms | 12 ms | 12 ms |
| Handover, p99 | 50 ms | 32 ms | 32 ms | 33 ms | 33 ms | 32 ms | 30 ms | 30 ms | 31 ms |
| Floor, p99 | | 13 ms | 14 ms | 14 ms | 13 ms | 13 ms | 13 ms | 13 ms | 13 ms |
| Hard handover, p99 | 1 s | 0.35 s | **1.5 s** | **1.3 s** | 0.34 s | **1.5 s** | **3.0 s** | 0.30 s | **1.3 s** |
| Reroute, p99 | 1 s | – | **1.1 s** | 0.66 s | – | 0 ms | – | – | – |
| DHCP, p99 | 250 ms | – | – | 73 ms | 156 ms | 61 ms | 51 ms | 53 ms | 52 ms |
| Lease known, max | 2.5 s | 1.2 s | 1.1 s | 1.2 s | 1.3 s | 1.4 s | 1.3 s | 1.2 s | 1.1 s |
| Merge, max | 5 s | – | – | – | – | 4.2 s | 3.4 s | 4.3 s | 3.2 s |
| Equal tables, max | 10 s | – | – | – | – | 5.3 s | 8.9 s | **10.2 s** | 5.4 s |
| Catch-up, p50 | 8 s | – | – | 3.5 s | – | – | – | – | – |
| Loops | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Merge route flaps | 0 | – | – | – | – | 0 | 0 | 0 | 0 |
| Control share, steady | 5% day, 15% storm | 5.1% | 11.9% | 5.0% | 11.8% | 7.8% | 6.0% | 6.8% | 5.2% |
| Control share, worst | 50% | 5.1% | 11.9% | 23.6% | 11.8% | 30.3% | 41.2% | 41.9% | 39.7% |
| Flash a day, mean | 50 MB | 17 MB | 17 MB | 32 MB | **156 MB** | **120 MB** | 27 MB | 27 MB | 27 MB |

The first five columns are scenarios that also ran on real processes. The simulator's daemons and kernels take no time, so its
median gap is 3 to 4 ms lower, its p99 5 to 17 ms lower, and its flash wear up to a fifth lower. The
busiest link and the hard handovers differ either way, by up to 1.4 points and 0.12 s.

With `--threads 30` on the machine above, `ferry` takes 93 s for its 62 virtual seconds and a warm-up of about 50. On 8 cores it takes 150 s.
The figures do not depend on the number of threads.

### Other seeds and shapes

Every promise held in each, with no loop.

| Workload | Handover, p99 | Hard handover, p99 | Reroute, p99 | DHCP, p99 | Lease known, max | Merge, max | Merge route flaps | Control share, steady | Control share, worst |
|---|---|---|---|---|---|---|---|---|---|
| `ferry --seed 802` | 29 ms | 0.34 s | – | – | 1.02 s | – | – | 5.7% | 5.7% |
| `storm --seed 802` | 36 ms | **1.3 s** | 0.96 s | – | 1.07 s | – | – | 10.7% | 10.7% |
| `day --seconds 60 --seed 802` | 35 ms | 0.69 s | 0.52 s | 52 ms | 1.1 s | 0.29 s | **1** | 4.5% | 23.8% |
| `ferry --shape compact` | 29 ms | 0.18 s | – | – | 0.69 s | – | – | 6.0% | 6.0% |
| `storm --shape compact` | 33 ms | **1.1 s** | 0.75 s | – | 0.78 s | – | – | 14.3% | 14.3% |
| `day --seconds 60 --shape compact` | 31 ms | 0.77 s | 0.52 s | 58 ms | 0.79 s | – | – | 4.2% | 42.2% |
| `arrivals --shape compact` | 31 ms | 0.26 s | – | 171 ms | 0.70 s | – | – | 14.0% | 14.0% |
| `split --cut-seconds 30 --shape compact` | 31 ms | **1.1 s** | 0.50 s | 124 ms | 1.10 s | 4.2 s | 0 | 9.9% | 32.4% |
| `ferry --shape sparse` | 27 ms | 0.30 s | – | – | 1.2 s | – | – | 6.9% | 6.9% |
| `storm --shape sparse` | 40 ms | **1.5 s** | **1.06 s** | – | 1.3 s | – | – | 10.9% | 10.9% |
| `day --seconds 60 --shape sparse` | 26 ms | **1.3 s** | 0.62 s | 81 ms | 1.2 s | **5.7 s** | 0 | **6.8%** | 38.0% |
| `arrivals --shape sparse` | 29 ms | 0.36 s | – | **428 ms** | 1.4 s | – | – | **38.2%** | 38.2% |
| `split --cut-seconds 30 --shape sparse` | 29 ms | **1.1 s** | 0.65 s | 78 ms | 1.3 s | 4.5 s | 0 | 8.9% | 30.8% |

## Limits

| Target | Run | Result |
|---|---|---|
| 24 MB at 140,000 leases | `day --routers 60 --phones 3000 --departed 137000 --seed 809`, `procs`, default probes, `--threads 8` | 13.1 MB, on an 8-core machine. With fewer threads the lab falls behind at the start. |
| Promises hold at 12,000 roams a second | `churn`, `sim`, default probes | All held, with a handover p99 of 44 ms. |
| Past the limit, the mesh slows and recovers | `churn --seconds 45 --peak-rate 36000`, `sim`, default probes | Only `roam_reached` broke: 36 times, from 32,840 a second. The tables ended equal. |
| Promises hold with 5,000 routers and 250,000 phones | `ferry --routers 5000 --phones 250000`, `sim`, default probes | All held. Handover p99 was 33 ms, and the busiest link carried 19%. It takes 15 minutes on 32 threads, and 77 GB. No fault or merge was run at this size. |

## Misses

| Figure | Measured | Cause |
|---|---|---|
| Hard handover in `storm`, and in many runs of `day` and `split` | 1.0 to 1.7 s | A gap ends only once delivery stays up for a second. A router or link that fails within that second adds its whole reroute, though the phone had been reached. [Three times quicker detection](failure-detection.md#what-quicker-detection-would-buy) still missed in three storms of eight. A router that has just started also hosts nobody until it has caught up. |
| Hard handover in a 20-minute `split` | 0.3 to 3.0 s | There are few samples, so p99 is the worst one. In an earlier run that was a roam during the merge, while locations were still crossing the one link. |
| Reroute in most storms at full size | 1.05 to 1.25 s, and once 1.8 s in a sparse district of 400 | 60 routers die within 2 s, so a repair can [meet a second failure](local-repair.md#the-living-taken-for-dead). There are under 100 samples, so p99 is the worst one. |
| Control share on some ordinary days | Up to 6.8%, once 9.6% on eight machines, and up to 11.5% when sparse | [Urgent repairs](batch-timing.md), and the routes fetched by a link that has just come back. Fewer urgent batches would slow the reroute. The 9.6% was not traced. |
| Control share and DHCP in `arrivals --shape sparse` | 38%, 428 ms | Not traced; another seed gave 15%. A long district sends batches by unicast, which took this seed from 28%. |
| Equal tables after the 80/20 split | 10.2 s | All that the smaller side lacks crosses one link, and catch-up may use under half of it. |
| Merge on sparse days | Up to 5.7 s | The way between the sides is [a router that has restarted](catch-up.md#what-the-slow-merges-are-made-of), which must first pull the table itself. |
| Merge route flaps on days | Up to 9 | Other links change during the same 10 s. Paths move less often after a merge than at other times. |
| DHCP, reroute and the worst control share, on one sparse day of 12 | 448 ms, 1.1 s and 50.8% | Not traced (seed 43006, at 2e7351e). |
| DHCP in `./demo` | 0.7 s | Its phones start to join at the moment of the cut, while the routers that would confirm their leases may be out of reach. |
| CPU on slower or shared cores | Up to 2.8% in `ferry`, 3.0% in `storm` and 4.1% in `arrivals` | The same work takes longer there. No router's own processor has been measured. |
| Flash in `arrivals` and a 30 s `split` | 120 to 160 MB | The figure scales a burst of 15,000 or 20,000 new leases in a minute to a whole day. |

## Runs that broke a promise

No valid run of a generated workload broke one at 7b659db, short of the limit on roams. These are not explained:

| Run | What broke |
|---|---|
| `day --seconds 60 --seed 724`, on the Zen 3, at b472253 | `conflict_settled` and `tables_equal`, once each. The report was not kept, and [no search](catch-up.md#rows-that-came-too-late) has found how a table could lose a location. |
| `arrivals` on four 8-core machines, which are too few | Four runs were void, and three of them [broke checks](several-machines.md). |

The [explorer's](../README.md#known-issues) and the [audit's](independent-check.md#runs) failures have their own lists.

## On several machines

The code is 7b659db. Each machine is a virtual one with 8 AMD EPYC (Zen 5) cores, and their traffic passes through tunnels
in user space. Each figure is one run, and every run is listed. Misses are in **bold**, and a dash means no samples.

### Workloads

1,200 routers on eight machines, 2.2 to 2.8 ms apart there and back, with `--full-probes 2000`. The machine that fails is
`fail --machines 8 --stretch 3 --at 25`. No run had a loop.

| Workload | Promises | Handover, p99 | Hard handover, p99 | Reroute, p99 | Lease known, max | Control share, steady | Memory, max | CPU, max |
|---|---|---|---|---|---|---|---|---|
| `ferry --seed 801` | held | 36 ms | 0.35 s | – | 1.2 s | 5.4% | 8.8 MB | 1.7% |
| The same, a machine cut off | held | 37 ms | 0.68 s | – | 1.3 s | 8.0% | 8.8 MB | **2.1%** |
| The same, a machine lost | held | 34 ms | 0.25 s | – | 1.04 s | 7.4% | 8.8 MB | 1.9% |
| `storm --seed 702` | held | 35 ms | **1.4 s** | **1.1 s** | 1.1 s | 11.6% | 8.8 MB | 1.9% |
| `storm --seed 802` | held | 44 ms | **1.3 s** | 1.00 s | 1.1 s | 10.3% | 8.9 MB | **2.2%** |
| `storm --seed 803` | held | 40 ms | **1.6 s** | 0.92 s | 1.10 s | 11.3% | 9.1 MB | **2.3%** |
| `storm --seed 804` | held | 30 ms | **1.4 s** | **1.2 s** | 1.2 s | 10.4% | 8.8 MB | **2.01%** |
| `day --seconds 60 --seed 805` | held | 35 ms | **1.03 s** | 0.70 s | 1.08 s | **9.6%** | 8.5 MB | 1.97% |
| `arrivals --seed 806` | held | 34 ms | 0.41 s | – | 1.2 s | 13.6% | 9.2 MB | **3.5%** |
| `split --cut-seconds 30 --seed 807` | void | 34 ms | 0.33 s | – | 1.2 s | **7.3%** | 8.8 MB | **2.3%** |
| `split --seed 810` | void | 39 ms | 0.37 s | 0 ms | 1.2 s | **7.3%** | 9.6 MB | 1.9% |
| `split --cut-seconds 30 --seed 811`, 12 machines | held | 37 ms | 0.76 s | – | 1.2 s | **7.5%** | 9.0 MB | **2.4%** |
| `ferry --routers 2400 --phones 120000 --seed 808`, 16 machines | held | 36 ms | 0.33 s | – | 1.3 s | 8.4% | 12.3 MB | **3.1%** |

The splits on eight machines are void: in one second a daemon waited for a core for 512 ms in the first, and 749 ms in the second, against a
limit of 500. Neither broke a promise. The 30 s one merged in 4.1 s, and its tables were equal in 5.2 s. The 20-minute one
took 4.2 s and 9.7 s. On 12 machines the 30 s split is valid, with 3.7 s and 5.2 s.

In `arrivals`, DHCP took 172 ms at p99. [Misses](#misses) says what is known of the misses.

### After a real power cut

`arrivals` with 1,200 routers on four machines, cut about 25 s into the run. A machine's 300 routers share one ext4 disk,
and are short of cores during the rush, so these runs test only what was saved. The cut killed every process and dropped
every unsynced write; no 4 kB block was torn.

| Power cut to | Disks | Seed | Leases held | Missing from any table |
|---|---|---|---|---|
| The machine with most arrivals | Fast | 821 | 69,416 | 0 |
| All | Fast | 822 | 69,713 | 0 |
| All | 200 operations a second, after the warm-up | 823 | 62,007 | 0 |
| All, with `--drop-syncs` | Fast | 824 | 70,672 | 70,672, as it should be |
