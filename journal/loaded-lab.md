# A lab with full links, shared air and slow processors

0.2.0's figures came from idle, private links and server cores, and left out restarts. This is how the lab came to
show the rest, and what 0.2.0's router does there. [docs/lab.md](../docs/lab.md) describes the models.

## Downloads

| Option | Verdict |
|---|---|
| Flows at a fixed rate | They do not back off, so a link is either idle or hopeless, and they cannot show a stall. |
| The kernel's TCP only | It cannot run in virtual time, nor follow a phone to another machine. |
| A library, such as lwIP | Its recovery is not Linux's, and the stall at a roam depends on little else. |
| A model of Linux's TCP | Chosen. The kernel's TCP stays beside it as `--kernel-tcp`, to check it. |

The host's end stays at one site, and the phone's end travels with the phone. Sequence numbers count segments, which keeps
the model to 400 lines. The "30 ms beyond the uplink" is taken as the round trip.

`bench/downloads` as of 50a74f7, with 0.2.0's router. Each cell is the median of three seeds, and their range. Nothing in
the model was tuned after this run.

| Downloads | TCP | Runs | Goodput of each, kbit/s | Stall p50, ms | Stall p99, ms | A call's delay p99, ms | Its loss, % |
|---|---|---|---|---|---|---|---|
| 1 | Kernel, real daemons | 3 | 1,415 (1,405 to 1,435) | 78 (76 to 81) | 107 (103 to 137) | 46 (44 to 48) | 0.0 |
| 1 | Model, real daemons | 3 | 1,403 (1,365 to 1,406) | 78 (75 to 79) | 177 (118 to 192) | 44 (42 to 45) | 0.0 |
| 1 | Model, simulator | 3 | 1,378 (1,375 to 1,428) | 74 (73 to 78) | 139 (98 to 145) | 48 (43 to 49) | 0.0 |
| 4 | Kernel, real daemons | 3 | 349 (349 to 361) | 195 (180 to 199) | 406 (354 to 445) | 59 (57 to 61) | 1.1 (1.0 to 1.3) |
| 4 | Model, real daemons | 3 | 354 (349 to 358) | 158 (146 to 168) | 434 (298 to 471) | 56 | 0.5 (0.4 to 1.1) |
| 4 | Model, simulator | 3 | 349 (349 to 360) | 151 (149 to 156) | 381 (298 to 424) | 55 (51 to 56) | 0.6 (0.4 to 0.8) |
| 16 | Kernel, real daemons | 3 | 89 (87 to 91) | 467 (451 to 470) | 1,248 (1,092 to 1,315) | 71 (68 to 72) | 57.3 (55.0 to 58.4) |
| 16 | Model, real daemons | 3 | 89 | 461 (450 to 462) | 1,128 (1,004 to 1,169) | 71 (69 to 71) | 54.2 (53.4 to 56.3) |
| 16 | Model, simulator | 3 | 90 (89 to 92) | 451 (450 to 471) | 1,111 (1,091 to 1,171) | 69 (67 to 71) | 52.0 (52.0 to 54.6) |

The one difference that is larger than the seeds' spread is the median stall with 4 downloads. Its cause was not traced.
The kernel sends in bursts of two or more segments, which the model does not, and a burst loses more to a policer.

## Shared air

Neighbours hear each other at once, but the simulator's threads may affect one another only a lookahead later.

| Option | Verdict |
|---|---|
| Each frame reserves its neighbours' air ahead of time | Not built. A reservation blocks the idle time before it, and that spreads from router to router across the district. |
| One thread for the whole run | Not built. A full-size run would take a quarter of an hour, and real time is out of reach. |
| One site keeps all the air, a lookahead behind the rest | Chosen. It is exact, gives the same record on any number of threads, and works in real time too. It halves the lookahead. |

A queue of 100 ms cannot be counted in bytes here. With 35 neighbours and a 36th of 2 Mbit/s, 25 kB for each link would be
two minutes of backlog, and the lab itself would keep a district from recovering. So a frame is dropped if it would wait
over 100 ms, which is also what a private link does.

**The probes filled the air.** A 60-byte probe takes 260 µs from every router in range, at each hop. In
`ferry --routers 60 --seconds 25 --channel-kbps 6000`, 0.2.0's pacer then dropped them:

| Roams probed closely at a time | Gap, p99 | Probes lost in a roam |
|---|---|---|
| 20 | 243 ms | 29 |
| 5 | 2.8 s | 16 |
| 0 | 79 ms | 5.2 |

So on a shared channel the lab allows a tenth as many. That was not enough: a slow roam was probed every 10 ms until it
recovered, which slowed the roams around it. In `ferry --routers 120 --seed 301 --channel-kbps 6000`, with the router of 0e2e9c6:

| Probing | `roam_reached` broken | Gap, p99 | Frames dropped |
|---|---|---|---|
| As on private links, with a tenth probed closely | 833 times | never | 67,422 |
| A shorter lead from afar, and 80 ms once reached | 235 times | 15 s | 21,683 |
| Also 80 ms for a roam that takes over 100 ms | never | 65 ms | 0 |

## Slow processors

| Option for real daemons | Verdict |
|---|---|
| A cgroup's quota | Not built. The least quota is 1 ms, so a daemon's usual turn would run at full speed. |
| Spinning for the rest of the factor | Not built. 1,200 daemons at 40 times would need over 100 cores. |
| Sleeping whenever 0.2 ms was owed (f9c346f) | Every sleep cooled the caches, and that cost was multiplied too. At 40 times, unpinned, the mean daemon was 81% busy and DHCP's p99 was 1.4 s. |
| Sleeping after 0.1 ms of work | Chosen. Pinned, the same run gave 38% and 358 ms. The two changes were not measured apart. |

The simulator's first costs were guesses: 15 µs a turn, 4 an input and 10 a frame. They were about four times too low. The
fit is to each router's CPU time in four runs of 120 pinned daemons, against what the same router did in the simulator.
It fixed the costs of a byte, a frame sent and a save, which the data could not tell from the others.

| Workload | Real: mean, max | Fitted: mean, max |
|---|---|---|
| No phones | 0.36%, 0.48% | 0.32%, 0.44% |
| `ferry` | 0.67%, 1.2% | 0.68%, 1.3% |
| `arrivals`, 12,000 residents | 0.78%, 2.0% | 0.82%, 2.6% |
| `churn`, to 1,500 roams a second | 1.05%, 2.3% | 1.11%, 3.6% |

The `churn` run was void, since its four cores were shared. The fit gave 65, 7.7 and 1.1 µs for a turn, an input and an event. It overstates
the busiest routers, whose caches stay warm, so the model takes 60 µs for a turn. A term for the real daemon's idle wake-ups
fitted better (2.7% for that 3.6%), but would go stale as soon as the daemon wakes less. The machine was busy: a quiet
one had given 0.20% with no phones.

Counting the core's own instructions would follow changes to its code, but needs a second, instrumented build of it. The
virtual machines at hand have no counter of instructions either, so `instructions_per_s` has only been seen as null, and its
plumbing is tested with the kernel's task clock.

## Restarts

The reader turns a `restart` into a kill and a start, so that every check treats it as it does those. The start is put
100 ms after the signal, which is the earliest that a daemon can be back. A daemon that drains for 500 ms spends that
from its own allowance.

## What fades do to other figures

A fade is a cut, so a roam near one is hard by definition. In `day`, 37% of the sampled roams are now hard, and most of them are
quick. That lowers the p99 of `hard_handover_ms` with no change in the router. Fades get no flow of their own across them, or
they would dilute `reroute_ms` in the same way. `all_handover_ms` does not depend on the classing.

## 0.2.0's router on these workloads

No commit has both this lab and that router. This builds the pair, for both engines; 71bab17 is 9e51378 with some files moved.

    mkdir old && git archive 71bab17 | tar -x -C old && rm -r old/lab && git archive 6e684a9 lab | tar -x -C old
    git show 0e2e9c6 -- lab | patch -p1 -d old
    sed -i 's/Upstream::working/true/; s/kUsualDrain/500ms/' old/lab/sim/machine.cpp
    cmake -S old -B old/build -DTIDEMESH_TESTS=OFF -DTIDEMESH_STATIC=OFF
    cmake --build old/build -j --target tidemesh-lab tidemeshd

These are single simulated runs with seed 301, at 1,200 routers unless noted. Pairs are p50 and p99.

| `generate` | Promises | Every roam, ms | Other figures |
|---|---|---|---|
| `rush` | held | 14, 48 | 5.0 probes lost in a roam; stall 120, 313 ms; 756 kbit/s a download; calls lose 0.07% |
| `rush --load 2` | held | 15, 68 | 5.8 lost; stall 154, 474 ms; 495 kbit/s; calls lose 1.5%, and 22% at worst |
| `day --seconds 60 --restarts 20` | held | 12, 135 | Reroute 340, 700 ms; restart 2.1 s at p50 and 3.9 s at most; no alarm in 593 fades |
| `ferry --routers 120 --channel-kbps 6000` | `roam_reached` broken 396 times | 37, 26,000 | Air 12% at the median, and 41% at most |
| `ferry --routers 300 --channel-kbps 6000` | three broken, 4,431 times | 1,635, never | Air 58% and 99%: control traffic collapses. A run at 1,200 was given up after 25 minutes. |
| `storm --slow 20` | held | 16, 665 | Busy 15% on average, and 47% at most |
| `storm --slow 40` | `roam_reached` broken 24 times | 22, 3,683 | Busy 28% and 73% |
| `arrivals --slow 40` | held | 20, 69 | DHCP 148, 302 ms; busy 32% and 71% |
| `arrivals --slow 80` | five broken | 40, never | Busy 80% and 98%. `lease_saved` broke 28 times, with addresses granted twice. |

The guess was that `rush` would be far worse than `ferry`. In the simulator it is not. An uplink has several links and its four downloads
spread over them, so they get 756 kbit/s each, and most sampled roams cross no full link. A small district with one uplink is harder.

## Where a slow router first breaks a promise

`storm --slow 40 --seconds 32 --seed 301` broke `roam_reached` for about 4 s after the cut, mostly for probes from the terminal's uplink.
No daemon was busy for more than 74% of the run.

| At 0e2e9c6 | Times broken | Dropped by the pacer | Dropped by queues |
|---|---|---|---|
| Unchanged | 268 | 3.2 MB | 13 frames |
| Slow roams probed every 50 ms, not 10 | 195 | 2.5 MB | 1 |
| The pacer switched off | 84 | | 13,342 |

So that path was overfull, in part with probes, and the pacer made it three times worse. The probing was left as it is. At 43faf9d,
which has the router's own queues and quicker detection, the same run broke it once, for a packet between two phones. That was not traced.

`arrivals` holds at 40 times at fa3694c. At 43faf9d and 60 times it breaks `roam_reached` 85 times, and nothing else. There, 150 routers hold at 150 times. At 400 times deadlines are missed by the thousand, but no
address is granted twice, and no phone is refused or thrown off.

## The lab's own cost

With 100 pinned daemons, `rush` took the lab 1.10 cores for 47,500 frames a second, and `ferry` 0.91 for 38,700. Two thirds of
it is the kernel forwarding inside `write`, and the TCP model is under 1%. Nothing in the profile was worth cutting.

## The models' settings

On a shared channel:

- An attempt takes 120 µs plus its bytes, and 60 µs more if it is unicast. A multicast frame is one attempt for all
  neighbours.
- For that time neither the sender nor any router linked to it may begin another. A link that is cut still counts.
- When the air is free, the router that has gone longest without sending goes first. Nothing collides.
- A router sends its oldest frame that the link's own `kbps` allows. A frame that would wait over 100 ms is dropped.

In a download, whose frames have their true sizes:

| End | Model |
|---|---|
| Host | CUBIC from a window of 10 segments. It finds losses by SACK, RACK and tail loss probes, slows down by PRR, and undoes that if timestamps or D-SACK show that nothing was lost. Its timeout is the round trip plus at least 200 ms. |
| Phone | It acknowledges every second segment, or after 40 ms, and at once if one is out of order. Its window grows from 45 to 512 segments, which allows 200 Mbit/s. It opens with SYN, closes with FIN, and sends a keepalive after each 5 s of silence. It connects again if it is reset or its address changes. |

In a dual-stack district, every second transfer uses IPv6. Without NAT, the host sends through the uplink that last brought it that download's packets.
With NAT, a sampled roam's probes come on a connection that the phone opened just before. A phone connects again after a reset, or a hard ICMP error for a call. Until a datagram gets through, it tries a new port every 200 ms. While a call hangs, it opens a new connection each second.

For a slow simulated daemon, `lab/sim/processor.hpp` has the prices. The costs of a turn, an input and an event were fitted to the CPU time of 120 real daemons of 0.2.0 in four workloads, and the
others are estimates. The machine was a busy AMD EPYC virtual one; a quiet one takes about 55% as long. The model sees only
inputs and outputs, so it does not show a change in the core's own code.

This is a workload that it was not fitted to, `generate arrivals --routers 40 --phones 6000 --seconds 22 --slow F`. Each
cell is the simulator, and then real daemons with `--pin true` on two cores:

| F | `busy_share`, mean | `busy_share`, max | Handover, p99 | DHCP, p99 | Promises |
|---|---|---|---|---|---|
| 1 | 0.83%, 0.90% | 2.2%, 1.8% | 34, 42 ms | 149, 160 ms | held, held |
| 40 | 29%, 38% | 57%, 60% | 46, 85 ms | 215, 358 ms | held, held |
| 100 | 65%, 72% | 84%, 92% | 208, 1,100 ms | 1,050 ms, never | held, broken |

So the simulator is the kinder of the two, and a factor that only just holds there needs a run on real daemons. Pin that
run: a daemon that wakes on an idle core takes about twice the CPU time, and the factor multiplies that too.
