# One run on several machines

At acf87a9, `storm`, `split` and `arrivals` were void on a 32-core machine, nothing larger than 1,200 routers fitted, and
no daemon had ever synced to a real disk. The machines below are 8-core AMD EPYC virtual machines. Their traffic goes
through tunnels in user space, and their speeds differ by up to a half. A bare UDP round trip took 1.0 ms at best, 2.0 ms
at the median and 3.1 ms at p99. [The manual](../docs/procs-engine.md#several-machines) has the final figures.

## The design

The World was already cut into shards that affect each other only by timed letters, for the simulator's threads. So a
machine is a World with fewer routers, and a letter for a router elsewhere goes to a socket. The alternatives below were
weighed and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do links and phones run? | With their routers. About one frame in thirteen crosses. | All on one machine, with only routers elsewhere. Phones would outlive a machine, but every frame would cross twice: 2 ms more a hop, on links of 1 to 4 ms. |
| Who gets which routers? | Stretches from west to east | Dealing them out in turn, as for threads. A crowd's work would be shared, but nearly every frame would cross. |
| A lost datagram | Repeat it after 25 ms, and count the lateness | Void the run. But 200 to 35,000 datagrams a run were lost or slow, though no measured frame was over 31 ms late. A lost phone would also be gone for good. TCP waits 200 ms to repeat a last segment, which is twice the limit. |
| Clocks | Follow machine 0 throughout, slewing by 0.05% at most | Measure once. Clocks that part by 50 in a million are 10 ms out after a full run, and then every frame one way seems late. |
| Packing | Boost.PFR walks the structs, in one small file | cereal needs a list of members for each of some 25 structs, and a forgotten one fails silently. The four classes that make up a phone do need lists; each is a structured binding, so a new member stops the build. |
| Lateness | A limit of its own for what crosses | One limit for all frames, in which the few that cross would hide behind the 99th percentile. |

The test that matters simulates one district in three Worlds, with only bytes between them, and requires the very same
record as from one World. On real machines, frames that crossed were 0.3 to 0.8 ms late at p99: the link's own delay
absorbs the journey.

## A machine that is cut off or lost

A real partition of 3 s between three machines (450 routers, ca1393e) gave what it should: 230,011 repeats, frames 3.3 s
late, and a void run. A real loss gave exit status 3 on the survivors after 10 s. Neither can be judged. The phones of
that stretch, and the record of what they saw, are on the machine that has gone, while real phones would walk on.

A daemon sees only its TAPs, so it cannot tell a cut cable between machines from a cut in the link model. `fail` therefore
puts the fault in the scenario. The one thing that it cannot show is what a real disk keeps, which is the next part.

## Power

The runs are `arrivals`, most on four machines, with 300 routers sharing one ext4 disk. Cutting
the power killed every process and dropped all that had not been synced. The file of leases lay on another disk.

Restarting with the phones present would prove little, since a phone that asks for its address again gets it whether or
not any router remembered. So the second run has no phones. Whole tables would be 90 million entries, so each is compared
where it is read, and only counts travel.

[0.2.0's figures](figures-0.2.0.md#after-a-real-power-cut) have the counts at 7b659db. These earlier cuts agree:

| Power cut to | Machines | Disks | Commit | Leases held | Missing from any table |
|---|---|---|---|---|---|
| All | 4 | Fast | 08fe139 | 73,185 | 0 |
| The machine with most arrivals | 4 | Fast | ef8d533 | 73,953 | 0 |
| All | 4 | 200 operations a second | ca1393e | 61,829 | 0 |
| All | 8 | 500 operations a second | a046108 | 69,897 | 0 |
| All, with `--drop-syncs` | 4 | Fast | ef8d533 | 68,504 | 68,504 |

On a fast disk a sync takes under a millisecond, so an ACK sent just before its sync would seldom be caught. The disk
held to 200 operations a second is the sharp test: at ca1393e, ACKs took 1.7 s at the median and 9 s at worst, and none ran ahead of its disk. No holder was
refused there, but new phones got 1,506 NAKs for 1,829 ACKs; the cause was not traced. At 2,000 operations a second, a
whole run held every promise, and DHCP took 90 ms at the median and 268 ms at p99, against 71 and 269 ms with no cap.

The run without syncs found two faults, neither of them the one that it was for:

- With an empty table, `leases` walked the whole pool once for each address, and no daemon answered in 30 s.
- The check counted tables that lacked a lease, so with no table at all it said "held". The run failed only through
  another check. It now counts the tables that hold the lease.

## What the first runs changed

- **Runs one after another refused each other.** A machine that had handed in its record went on sending heartbeats while
  it stopped its routers, and its neighbours' next run took them for another scenario. It now falls silent first.
- **Pinning** began at 16 routers a core. At 19 (`storm`, 8 machines), free threads cut the longest wait for a core on
  seven machines from 100-369 ms to 76-213 ms, for 10% more CPU. It now begins at 24.
- **64 cores were not enough at first.** The daemons averaged 7 cores in all, so I expected no void run. But in the second
  after a cut each daemon needs about 30 ms, all at once, and the slowest machine made one wait 700 ms. The profile of
  that second is flat: allocation 8%, reading batches 4%, nothing else over 4%. Fewer repair messages
  ([local repair](local-repair.md)) brought `storm` down to 381 ms at ef8d533. `split` was still void there, on the
  same slow machine, which I then exchanged for another.

## The lab's own CPU

The lab's threads take 5 to 6 cores at full size. In a profile of `storm`, 24% of that was the lab's own code, and 10%
system calls, polling and waking. The other two thirds were the kernel's network stack, receiving and forwarding for the
routers inside the lab's `write`. That is work which real routers do too. Halving the lab's own part would free one core of 32,
and the bursts lack far more than that, so it was left alone.

## Simulator against processes, at twice the size

`ferry --routers 2400 --seed 101 --full-probes 2000` at ca1393e: 120,000 phones. Both held every promise.

| Engine | Handover p50, p99 | Hard p99 | Lease known | Control share | Duplicates in the warm-up |
|---|---|---|---|---|---|
| `procs`, 16 machines, 1.9 ms apart | 13.8, 35.9 ms | 347 ms | 1.77 s | 8.6% | 75 |
| `sim` | 12.6, 32.0 ms | 345 ms | 1.73 s | 8.6% | 62 |

The duplicates come from admitting 1,400 to 2,000 phones a second, faster than leases cross the district. All were settled.

## Runs along the way

1,200 routers on eight machines, 1.5 to 2.2 ms apart, with `--full-probes 2000` except for `churn`, unless noted. These are the
full-size runs before the final ones, apart from the power cuts.

| Workload | Commit | Result |
|---|---|---|
| `storm --seed 101`, pinned and then not | 3c4317b | Void twice, by a wait of 700 ms. `roam_reached` broke twice in each. |
| `arrivals --seed 101` | 3c4317b | Held. DHCP p99 234 ms, share 19%. |
| `split --cut-seconds 30 --seed 101` | 3c4317b, ef8d533 | Void twice, by a wait of 700 ms. No violation. |
| `storm --seed 101` | ef8d533 | `roam_reached` broke 127 times, and link queues dropped 17,364 frames. |
| `ferry --seed 101`, stretch 3 cut off, and lost | ef8d533 | Held. Handover p99 45 and 59 ms. |
| `storm`, seeds 101 and 202 | e7ee2e1 | Held, now with [pacing](pacing.md). Handover p99 36 and 35 ms; hard 1.5 and 2.0 s; reroute 0.7 and 1.9 s. |
| `storm --seed 101`, stretch 4 cut off, and lost | e7ee2e1 | Held. Hard p99 1.2 and 1.0 s. |
| `split --cut-seconds 30`, `day --seconds 60`, seed 101 | e7ee2e1 | Held. Steady share 7.4% and 5.3%. |
| `storm`: sparse, seed 303; compact with IPv6, seed 304 | 6a273ef | Held. Hard p99 1.6 and 0.9 s. |
| `split --cut-seconds 30 --split-share 0.8 --seed 305` | 6a273ef | Void: one frame between machines was 145 ms late. No violation, and one route flap. |
| `churn --seed 306` | 6a273ef | `roam_reached` broke 5,362 times, from 10,345 roams a second. In the simulator it broke 638 times, from 11,767. The first 200 were all to the internet or from one router, and pacing dropped 11.7 MB, so the probes' own load looked like the cause. The rest is in [pacing.md](pacing.md#under-the-fastest-roaming). |
| `ferry`, whole and with stretch 3 cut off and lost; `day --seconds 60`, `arrivals`, and both splits; seed 701 | b472253 | Held. The 20-minute `split` merged in 3.6 s, its tables were equal in 8.8 s, and its worst hard handover took 5.1 s. |
| `storm`, seeds 701 to 706 | b472253 | Four held, and 703 was void. 702 broke `roam_reached` once, for 2.3 s: the router between a phone's old and new ones died just after the roam. It holds at 7b659db. |
| `ferry --routers 2400 --seed 701`, 16 machines | 00ecf0c | Held. Handover p99 36 ms, share 10.9%. |
| `ferry` and `storm`, seed 707 | 8a85555 | Held. |
| `arrivals`, seeds 821 to 824, on four machines with real disks and default probes, and no cut | ac63c89 | All void: the crowd falls mostly on one machine, which already has 300 routers. 821 broke nothing. 822 and 823 broke `roam_reached` and `small_fragment`. 824 broke six checks, with 219 duplicate addresses. None was traced. |
| `split --seed 810` | ac63c89 | Stopped after five minutes, for newer code. |

## Repeats fed a collapse

A `churn` on 20 machines sent 17.8 million repeats for 4.4 million letters. Every parcel that lacked a receipt went again each 25 ms, so a machine that fell that far behind got its whole window again and again.

| Option | Verdict |
|---|---|
| TCP | It waits 200 ms to repeat a last segment, and the clocks need datagrams anyway. |
| A timeout that doubles | It still repeats a window that is only late, and makes a real loss later. |
| **Repeat only what is known to be lost** | A receipt lists what has come, and says when the last datagram heard had left. A parcel that left 4 ms before that is lost. That margin doubles with each repeat, and a sender asks for receipts ever more seldom. |

Two machines on one loopback ran `churn --routers 16 --phones 400 --peak-rate 100`, behind a queue that passed 6 Mbit/s, which is less than they needed. Repeats fell from 880,102 to 220, and the round trip from 5.7 s to 0.6 s.
Both runs were void, as they should be. It has not run on 20 machines.
