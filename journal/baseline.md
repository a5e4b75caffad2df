# The baseline

The baseline is d04734c, tagged `baseline`: the last commit whose default is plain routes with netlink. The anchored
code was already in that tree, switched off. Full CI was not run on that commit. Its daemon is measured with today's
lab, because the lab's probing has been corrected since. Every run is `ferry`, with 50 phones a router.

## The alternating runs

The first try was at 120 routers, on a 32-core AMD EPYC virtual machine, on the guess that the baseline would survive it.

| Seed | Baseline | 00facd1: handover p99, control share, memory |
|---|---|---|
| 101 | stopped after 170 s, with 1,462 s of CPU | 26 ms, 2.5%, 7.8 MB, in 81 s with 264 s of CPU |
| 102 | stopped after 170 s, with 1,312 s | 31 ms, 2.3%, 7.8 MB, with 233 s |
| 103 | stopped after 170 s, with 1,202 s | 35 ms, 2.5%, 7.5 MB, with 238 s |

The limit of 170 s was the benchmark's own. On 8 cores the baseline did finish seed 101, in 133 s, with a p99 of 87 ms
and a share of 23%. But its warm-up ended with routers unready or residents unserved, so the run failed.

The comparison was therefore made at 60 routers, and is [summed up below](#against-020).
Its daemon lacks fields that later ones report, so the lab must allow for that: for a while after 907f547 it could not read the baseline's tables.
Three anchored runs (seeds 101 and 102 above, and 102 at 60 routers) failed `tables_equal`, on renewals made as the
tables were read. That was the check's fault, and was fixed by 06ebceb.

## How far plain routes scale

These are plain routes at 00facd1, with seed 101, on 8 cores.

| Routers | `procs`: p99, share, CPU | `sim`: p99, share | Promises in `sim` |
|---|---|---|---|
| 60 | 81 ms, 7.9%, 2.8% | | |
| 120 | 93 ms, 28%, 4.6% | 84 ms, 9.4% | held |
| 240 | 95% of roams over 2 s | 539 ms, 23% | held |
| 400 | | 105 ms, 31% | held |
| 600 | | 123 ms, 34% | held |

The targets go first: the gap and CPU at 60 routers, and the control share by 240. The protocol still keeps its
promises at 600, and larger sizes were not run.

With real processes, plain routes collapse at 240. The simulator does not, and the machine's load average was over 20,
so that is taken as the machine's limit. The suspect is the kernel's one routing lock, with 12,000 routes in each of
240 namespaces. The lab did not call the run void, since it does not count waits for that lock. Spread over six
machines, plain routes [ran well at 240](peers-before-0.5.md#figures), which bears that out.

## Against 0.2.0

The baseline, d04734c, defaults to plain routes and netlink. Its rows are in [the comparison](peers-before-0.5.md#figures) at 60 routers. It ran
alternately with anchored mode, on one machine and under one lab. Anchored mode's p99 is 2.5 times shorter, its
control share 3.2 times smaller, and its memory 1.9 times smaller.
