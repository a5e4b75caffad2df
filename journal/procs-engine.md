# Running 1,200 daemons on one machine

Figures are from 32-core AMD EPYC virtual machines, one run each.

## The design

- **Cleaning up.** A handler cannot run after SIGKILL, so nothing depends on one. Namespaces are unnamed, `/run` is a
  private mount, and the first process of the daemons' PID namespace is `cat`, reading a pipe from the lab.
- **Two kinds of thread.** Making a namespace, a TAP or a route waits for a lock that the whole machine shares. So
  frames are carried by real-time threads that make no such call, and each router has a thread of its own for
  the rest. TAPs are persistent, so they go with their namespace in a batch: 100 routers stop in 0.1 s.
- **The disk.** A file in memory forgets nothing at a power cut, and shows no syncs. Loop devices or FUSE would put
  every write through more machinery; neither was built. A seccomp filter passes only the syncs to the lab. That gives
  lost writes, wear and failing disks together, and catches a daemon that forgets to sync its folder.
- **The wall clock.** libfaketime was the plan. But the daemon takes a packet's age from the kernel's timestamp, which
  libfaketime leaves alone, so it would have made a fault that no router can have. A small library shifts both.
  The daemon later became static and silently ignored the library, so such routers run a dynamically linked twin.

## What limited the size

The first full `ferry` (6b7a8bd) filled all 32 cores: 72% daemons, 24% lab, 350,000 context switches a second.
Routers took their own delays for pauses and caught up again, over 4,000 times, and the warm-up lasted 200 s.
The profile was flat. The cost was in waking: 205 times a second in each router, at about 80 µs, mostly for a
received multicast. In the lab, a third of the time went on waking daemons on other cores.

With 900 routers and 4,000 phones (88c8466):

| Lab | Daemons | Lab | Lag p99 | Handover p50, p99 |
|---|---|---|---|---|
| 16 free threads, 200 µs tick | 10.9 cores | 7.0 cores | 0.85 ms | 13.0, 42.4 ms |
| 32 threads pinned with their routers, 500 µs tick | 7.9 cores | 5.4 cores | 0.90 ms | 13.7, 44.7 ms |

The second is the default on a full machine; `--pin` and `--tick-us` choose. It errs on the slow side. Runs that
would have told pinning from the tick, and tried `SCHED_BATCH`, were cut short in the warm-up and gave no figures.

The larger gain was in the daemon, which no longer wakes for routine multicasts ([event loop](event-loop.md)):
96 wake-ups a second, and 15.7 cores for the whole `ferry`.

Admission was the next limit, since every router takes in every lease. At 1,500 phones a second, 60,000 took 100 s and
once left 279 unserved. At 720 a second they took 84 s, with no router falling behind.

## The void rule was too lenient

The first rule used the frames' lag and the daemons' mean wait for a core. A full `storm` passed it, with a lag of
1.2 ms and a mean wait of 1.7 ms, though routers counted 2,821 pauses that the scenario did not hold. The lab's threads
have real-time priority, so they stay punctual while the daemons starve, and a mean hides a few bad seconds. Each
daemon's wait is now read every second (1624c41). The next `storm` showed 1,270 ms, and was void.

## The storm on one machine

At d45a3f0, `storm --seed 301` broke `roam_reached` 11,298 times on one machine, though such storms held in the simulator
and on eight. The guess was that a busy thread of the lab starved the daemons pinned beside it. That was not the cause:
with free daemons, all 32 cores were full for at least five seconds, where the simulator's burst lasts two.

Counting in each daemon, second by second, showed over 2,000 links given up, where the faults explain about 400. It also
showed daemons that had paused for over 700 ms in seconds when none had waited that long for a core. So they were blocked.
A storm cuts the power of 60 routers, and the lab removed their namespaces at once. That holds the routing lock of the
whole machine, just as hundreds of daemons change their default route. The lock was inferred, not traced; with the
namespaces kept (6c78109), the pauses and the false alarms were gone.

Each row is one run of that storm with `--full-probes 2000`, on 32 virtual cores of a Zen 3. From the third on, runs are
cut to 42 s, and have a 1 ms tick, no address randomization and the [flat containers](event-loop.md#flat-containers).
Most carried extra counters, and the variants that lost were not kept as commits.

| Dead namespaces | Daemons | Longest wait in a second | `roam_reached` broken |
|---|---|---|---|
| Removed | Pinned | 1,212 ms | 13,168 |
| Removed | Free | 1,003 ms | 8,321 |
| Removed | Pinned | 1,250 ms | 3,721 |
| Removed | Free | 986 ms | 2,942 |
| Removed | Real-time, pinned; the host took 289 core-seconds away | 1,137 ms | 12,261 |
| Removed | Real-time, in groups of 8 cores | 690 ms | 7,270 |
| **Kept** | Real-time, in groups of 8 cores | 634 ms | 0 |
| **Kept** | Free | 623 ms | 0 |
| Kept | Free, and busy daemons get more weight | 752 ms | 0 |
| Kept | Pinned, and busy daemons get more weight | 1,016 ms | 0 |
| Kept | Real-time and free, and busy daemons go first | 7,232 ms | 10,504 |

Every row is void: the repair fills that machine for two to three seconds. On a Zen 5 at b472253, two storms and a split
were valid with the default options, and held.

Pinning stayed the default, [until daemons wait](#sharing-out-the-wait), since free daemons use 13% more CPU. The price shows on the Zen 3, where a pinned `ferry`
waited 446 to 510 ms, and free daemons about 120 ms before a storm's cut.

Four cheaper tricks were each given to half of the cores, crosswise, in one run on a crowded host:

| Trick | Daemons' CPU, before and in the burst | Kept |
|---|---|---|
| No address randomization | −2%, −6% | Yes: one line in the lab |
| Huge pages for the heap | −2%, −2% | No: it would distort the memory figure |
| Link-time optimization | −2%, 0% | No |
| `SCHED_BATCH` | +1%, +5% | No |

## Sharing out the wait

On 32 virtual cores of a Zen 3, a full `storm` and a full `arrivals` at bd4d227 collapsed with the default options, while the
host took a few percent of the time: waits of 1.7 and 2.8 s, and thousands of broken promises. In the worst seconds the
daemons' own code took 45% of the machine, their system calls 20%, carrying frames through the kernel 24%, the link model 8%
and the lab's other threads 2%. No function took 4%, and nothing of sysfs or the routing lock showed. So no tuning was tried.

The rest used a short storm: seconds 19 to 33 of seed 801, with only the 15,000 phones that act in them and the same rate of
probes. These variants were not kept as commits. Each is one run, on a quiet host, with the lab's threads pinned:

| Daemons | Tick | Longest wait in a second | Handover p50, p99 |
|---|---|---|---|
| Pinned | 0.5 ms | 973 ms | 16, 79 ms |
| Pinned | 2.5 ms | 831 ms | 22, 65 ms |
| In groups of 4 cores | 1 ms | 718 ms | 16, 55 ms |
| Free | 0.5 ms | 839 ms | 15, 55 ms |
| Free | 1 ms | 663 ms | 16, 48 ms |
| Free, with 16 threads in place of 32 | 1 ms | 911 ms | 17, 70 ms |
| Free | 2.5 ms | 557 ms | 21, 67 ms |

Every core was full for three seconds, yet with free daemons the median one waited only 280 ms. The kernel shares a core
fairly, so each daemon waited about 16 times its own CPU time, and the limit was broken by the few that work twice as hard.
The `Usher` (a073581) gives weight to those that have waited more than the rest, ten times a second. It also unpins daemons
and lengthens the tick only while they wait. A first form of it waited 449 and 655 ms; 758 ms without the weights; 574 ms with
up to 28 times the weight; and 460 ms with a tick of up to 3 ms, but with a handover p99 of 120 ms.

These pairs ran alternately, without and with it, on seconds 19 to 32. The host took up to 60% of some seconds in the first five
storms, and little in the sixth, so the storms show a direction and not a size.

| Run | Longest wait, ms | `roam_reached` broken | Handover p99, ms | Busiest router's CPU |
|---|---|---|---|---|
| `storm --seed 811` | 1,450, 1,132 | 775, 24 | 2,649, 5,050 | 2.4%, 2.6% |
| `storm --seed 812` | 1,697, 1,086 | 556, 42 | 1,427, 1,234 | 2.1%, 2.3% |
| `storm --seed 813` | 1,010, 505 | 711, 0 | 4,394, 53 | 1.8%, 2.6% |
| `ferry --seed 811` | 405, 154 | 0, 0 | 54, 38 | 1.6%, 2.1% |
| `ferry --seed 812` | 170, 164 | 0, 0 | 39, 42 | 1.8%, 2.2% |
| `ferry --seed 813` | 308, 289 | 0, 0 | 42, 36 | 1.8%, 2.1% |

The price is in the last column. The ordinary wait on that machine is about the level at which daemons are pinned again, so they
probably stay free after the warm-up. A higher level might win the CPU back, and start each burst from a worse place; it was not tried.

Whole workloads at a073581, one run each with `--full-probes 2000`, broke no promise:

| Run | Longest wait | Busiest router's CPU | Verdict |
|---|---|---|---|
| `storm --seed 821` | 565 ms | 3.0% | Void, also by a stall of 103 ms. The host took 5 to 8% of the burst. |
| `split --cut-seconds 30 --seed 822` | 663 ms | 1.9% | Void at the merge, where even the median daemon waited 434 ms. The host took 3 to 9%. |
| `arrivals --seed 823` | 205 ms | 4.1% | Valid, on a quieter host. |

No sharing can mend the merge there. It needs less work or more cores.

## A busy host

On the Zen 5 machine, `ferry` at b472253 had a p99 of 39 ms, and its mean router took 0.52% of a core. `storm` and `split` were valid. Some hours
later the final code took 0.92%, and we suspected the `Usher`. So `ferry --seed 801` ran three times in 17 minutes:

| Code | Mean and busiest router's CPU | Handover p99 | Verdict |
|---|---|---|---|
| 7b659db | 0.92, 2.8% | 44 ms | Valid |
| The same without the `Usher` | 0.89, 2.3% | 43 ms | Void |
| 1d50554, whose router is all but that of b472253 | 0.92, 2.6% | 68 ms | Void |

It was the host, which had become slower although it reported almost no stolen time. So only runs made side by side compare.

## Bursts, as the lab now handles them

In a pinned run, the lab's threads go first, then the daemons' helper threads, and then their main threads. In the warm-up, each core starts one daemon at a time.

The lab also reads each daemon's wait for a core ten times a second, and acts on it:

| When | What the lab does |
|---|---|
| A daemon waits 15% of the time, or the mean daemon half that | Lets the daemon use every core, until both fall to a third of that. |
| It also waits more than the mean daemon | Lowers its nice value, to -8 at most. |
| The mean wait for each wake-up is over half a tick | Makes the tick twice that wait, up to 2 ms, unless `--tick-us` is given. |

Kernel tables are counted at 130 bytes an IPv4 route, 490 an IPv6 route, 600 a nexthop and 460 a neighbour. Those are
the growth of slab and per-CPU memory over 20,000 entries or more, on x86-64 with 32 cores.

## Not explained

At b472253 on the Zen 3, with free daemons and a 1 ms tick, `day --seconds 60 --seed 724` was valid, and broke
`conflict_settled` and `tables_equal` once each. Its report was not kept. A `day` with 60 routers and 137,000 departed
phones was void there, by one stall of 255 ms on a nearly idle machine.
