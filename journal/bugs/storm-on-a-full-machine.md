# A storm on a full machine cuts phones off for longer than under 0.3.0

**Found by** running `storm` on 1,200 real processes, in turns with 0.3.0, on seeds 3401 to 3403. **Open.** Two causes are shown on fewer routers, and [a third at full size](#with-nat).

**How it showed.** At 212d427 `roam_reached` broke 101, 130 and 97 times. The earliest of each run began 25 to 27 s in, and the longest of those lasted 5 s. 0.3.0 broke nothing. An earlier run of 0.4.0, on seed 3101, broke nothing either.

**What is known.** Every run was void. The longest wait for a core was 0.8 to 1.3 s, against 0.5 to 0.6 s, and 0.4.0 used a fifth more processor time in all. So the shared machine may be the whole cause, but that is not shown.
In `rush`, 0.4.0 also resumed 200 to 300 sessions against 10 to 20, and dropped 3,000 to 4,500 routed messages against almost none. Those counts include the warm-up.

**Late kernels add up.** Since [N54](n54-advertised-before-installed.md), a router advertises a default route only once its kernel has it. So routers that turn toward another uplink write their routes one after another, where under 0.3.0 they wrote them at once.
Ten real daemons in a line, with an uplink at each end, lost the link to one of them. Four routers had to turn. Each build ran twice:

| Build | Reroute |
|---|---|
| 0.3.0 | 120 and 120 ms |
| 0.4.0 | 120 and 80 ms |
| 0.4.0, patched so that each write takes 150 ms | 720 and 720 ms |
| The same, with `Routes::lags` always false | 300 and 260 ms |

Writes are that slow on a full machine, where all daemons share one routing lock. In a storm on 200 daemons and 5 busy cores, twelve took 246 ms on average, and 438 at most.
This fits the full-size runs, which lost packets to the internet. A router with a kernel of its own shares that lock with no other router. The wait stays, since packets loop without it.

**Starved daemons.** One such storm broke `roam_reached` 21 times even with `lags` always false. Five daemons had waited 0.6 to 1.5 s at a time for a core, and links went down.
Of four storms with the wait, one broke it twice. The only one of 0.3.0 broke nothing. All were void. 0.4.0's daemons used 16 to 30% more processor time, so they fill a machine sooner.

**Not found in the core.** Both releases held every promise in these runs, each made once:

| Run | Figure at p99 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Simulated `storm --routers 600 --phones 12000 --seed 3401 --seconds 33` | Reroute | 200 ms | 240 ms |
| Simulated `storm --routers 200 --seed 3401 --seconds 31 --slow 80` | Reroute | 600 ms | 720 ms |
| Simulated `rush --routers 150 --phones 3000 --seed 3302 --seconds 20 --slow 60` | Download stall | 1.48 s | 1.53 s |
| The same on real processes, without `--slow`; not void | Download stall | 1.50 s | 1.65 s |

Resumed sessions, dropped routed messages and pulled records did not differ in any of them. `unsent_mesh_packets` comes from the warm-up: that real `rush` counted 724, and its warm-up alone 712.
The long stalls and brief loops of `rush` at full size did not appear, and are not traced.

**Tried, and left out.** In a [burst](../procs-engine.md#bursts-as-the-lab-now-handles-them) the lab frees and favours only a daemon's main thread, so the one that writes routes stays on its core. With every thread freed, the slowest write of a storm took 40 ms.
But that was one run on a shared machine, and it rerouted no faster (800 ms at p99, against 400 and 760).

**Test.** None, since it takes the whole machine: `sudo bench/figures "storm --seed 3401" --engine procs`.

## A valid `rush` broke too

At 8232c2a, `rush --seed 4401` ran three times in turns with 0.3.0. The first two turns held. In the third, 0.3.0 broke `roam_reached` once and 0.4.0 141 times, with 126 roams over 2 s.
Neither run was void. Both took a fifth more processor time than in the other turns, so the machine was slower then. The five breaks that the output kept were all of packets from one router, for 1 to 3 s.
It is not traced.

## With NAT

With [a punctual lab](../punctual-lab.md), `storm --seed 7101` broke `roam_reached` 1,187 times and `connection_kept` 1,155 times at 270128a5. 0.4.0 broke nothing on the same machine, nor did the simulator. Both real runs were void.
A run at d5eb4384 broke them 1,404 and 1,385 times, and kept each probe's path and each router's counters.

Of 22,084 series toward the internet after a roam, 1,358 took over 1.7 s. Of as many toward the phone, 11 did. The former sent 19,007 probes:

| Last seen | Probes | Counter there |
|---|---|---|
| At six routers between the crowd and its new border | 11,807 | `kernel_over_pace` |
| At the phone's own router | 3,185 | Mostly `kernel_no_route`, which also counts a packet that waits for its exit |
| At one router on a longer way | 884 | Not read |
| At the border | 716 | `kernel_wrong_guess` |
| Delivered | 1,685 | |

So the pace dropped most of them. Phones that wait for their flows' exits try again and again, and then all reach the same few links. Those routers had also cut their pace, one of them 16 times.
The first suspects, the routing lock and `kernel_no_route`, explain few of the losses.

**The pace was far below what the links could carry.** A trial at d5eb4384 kept `share` in `Pacer::apply` at or above `0.85 - min(control, 0.4)`. Each row is one void run, on a machine of its own:

| Pace | `roam_reached` broken | `kernel_over_pace` | Every roam: p99, worst, ms | A daemon's longest wait, ms |
|---|---|---|---|---|
| As it is | 1,404 | 25,920 | 1,034, 2,430 | 957 |
| With that floor | 100 | 5,791 | 305, 3,765 | 954 |

With the floor, the links' own queues dropped only 110 frames. It is no fix, since a link that really is slow needs the cuts.

**The likely cause is that a late daemon takes its own delay for a queue.** `Pacer::look` stamps an echo with the core's time, which is older than the moment at which it leaves.
In the trial, 827 of 44,594 echoes showed a wait of over 20 ms, and 402 were already 20 ms old before they were even queued. The last 100 breaks are not traced.

**Since then** the daemon tells the pacer when each poll's packets had left, and that part of an echo's wait does not count. In a unit test, a sender that is 80 ms late used to cut a sound link's pace three times, and use 32% of it. Now it makes no cut.
Lost echoes were also reckoned from the time between stamps, so a daemon that skipped a look seemed to have lost one. They are now counted.
The first version read such an echo as a wait of 5 ms. A reviewer saw that this raises the pace of a link that really is slow, so it now moves nothing.

**That did not cure it.** With the first version, seeds 8101 to 8103 broke `roam_reached` 3,904, 1,154 and 94 times, against 0.4.0's 600, 1 and 0 ([the figures](../figures-0.3.0-and-0.4.0.md#a-storm-with-nat)).
Seed 7101 and the parent commit were not run again, so its gain alone is not known. In each run the first break was a phone that roamed at the cut, and then lost every packet to the internet.

**It was the neighbour's daemon whose delay cut the pace.** [A later entry](../late-daemons-in-a-storm.md) mends that and one more cause, and says what is left.
