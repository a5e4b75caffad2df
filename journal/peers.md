# Tuning babeld and BIRD

A comparison is worth nothing if the peers are set up badly, and the first one that was published had them so. It gave
tidemesh a median gap 4.8 to 6.7 times shorter, and a p99 53 to 730 times shorter, at 15 to 60 routers.
[The figures after tuning](peers-before-0.5.md) are much closer.

## Ways in which the comparison was unfair

- **An old babeld.** Debian 12 has 1.12.1. By babeld's CHANGES, 1.12.2 fixed "reinstalling a Babel route after a
  redistributed route is retracted", which is what a phone's old router must do at every roam. And 1.13 stopped dumping
  the kernel's routes at every change. Quiet babeld at 60 routers had 21 to 24% of roams over 2 s with 1.12.1,
  and 1.5 to 5.1% with 1.13.1, on the same three seeds and one machine.
- **Bursts.** A TAP takes a full update at once, and a link's queue holds 25 kB, so its tail was dropped. A radio's
  driver would hold it back, and since 5ae6ab1 a shaper does. At 30 routers, BIRD had a p99 of 1.2 to 1.7 s and at most
  0.3% of roams over 2 s with it. With it opened wide, 3 to 6% were over 2 s and queues dropped 284,000 frames or more.
  Two of those three runs were narrowly void.
- **One lock for all kernel routes.** A profile of 60 babelds showed 22% of their time in it, and sleeping on it does
  not make a run void. Running 18 runs at once took BIRD at 15 routers from 0.8% to 88% of roams over 2 s, so those
  figures were thrown away. One run at a time is not enough either. With quiet babeld at 240 routers, the share was 88%
  on one machine (void), 50% on three (not void), and 4% on six.
- **The same lock, for plain mode.** It writes kernel routes too. With 100 routers and 24,000 phones on 8 cores, 23 daemons were seen waiting for
  the lock at once. In one warm-up they were stopped for over 0.7 s 600 times, and gave up a working link 228 times. A router that has been stopped
  grants and revokes nothing for 3.5 s, so phones backed off for longer than the lab waits, and in one run four tentative leases ran out. Those warm-ups
  took 80 to 110 s, and 20 to 25 s with `--forwarding bpf`. The tables ended equal in all.
  At 480 routers on six machines (b472253), two of three warm-ups failed with kernel routes, so that row now uses BPF. With kernel routes it had
  a p99 of 130 ms, a share of 31% and 26 MB.
- **Too many probes.** Probing every roam each 10 ms overloaded the one uplink of a small district. With that, babeld
  had 66% of roams over 2 s at 30 routers; with the lab's cap on such probes, 3.9%. The machine's load also differed.
- **The control share of a peer tuned for speed.** That can be made as large as one likes, so a second tuning of
  babeld now sends as little as it can. It beats tidemesh on that figure at 15 routers.

## Wrong guesses

- That babeld wants slow Hellos, of 10 s, on lossy links. Each lost Hello changed a link's cost, and with it thousands
  of routes. But `rxcost 1` with `in metric 1000` makes costs nearly constant. Then short Hellos help, because babeld
  holds an urgent update for about a Hello interval, or 100 ms if that is less.
- That unicast, which the links retry, would beat multicast. It never had the better median, and with Hellos of 1 s or
  less it collapsed.
- That 60 routers have no good setting. babeld survives 240.

## The search

These are single runs with seed 1, with babeld 1.13.1 and BIRD 2.17.6, on one 8-core machine unless noted.
Settings that were kept are in bold.

| Routers | Daemon | Hello, update (s) | Also | Gap p50 | Gap p99 | Over 2 s | Control |
|---|---|---|---|---|---|---|---|
| 15 | babeld | **0.01, 4** | | 15 ms | 99 ms | 0.2% | 14% |
| 15 | babeld | 0.01, 1 | | 15 ms | 108 ms | 0% | 20% |
| 15 | babeld | 0.02, 4 | | 18 ms | 359 ms | 1.0% | 7.9% |
| 15 | babeld | 0.01, 4 | unicast | never | never | 83% | 29% |
| 30 | babeld | 0.01, 4 | | 2.0 s | never | 66% | 78% |
| 30 | babeld | **0.02, 4** | | 21 ms | 843 ms | 0.4% | 13% |
| 30 | babeld | 0.02, 1 | | 22 ms | 277 ms | 0.3% | 67% |
| 30 | babeld | 0.05, 2 | | 29 ms | 171 ms | 0.5% | 13% |
| 30 | babeld | 0.1, 2 | | 35 ms | 689 ms | 0.8% | 11% |
| 60 | babeld | 0.05, 2 | three machines | 36 ms | 333 ms | 0.3% | 23% |
| 60 | babeld | **0.1, 4** | | 42 ms | 441 ms | 1.0% | 15% |
| 60 | babeld | 0.1, 4 | no link quality | never | never | 97% | 65% |
| 60 | babeld | 1, 4 | | 45 ms | 1.4 s | 1.4% | 15% |
| 60 | babeld | 4, 30 | | 45 ms | 428 ms | 1.5% | 9.8% |
| 60 | babeld | **4, 600** | quiet | 44 ms | never | 1.8% | 5.2% |
| 60 | babeld | 4, 600 | unicast | 52 ms | never | 1.3% | 8.3% |
| 120 | babeld | 0.1, 4 | six machines, void | 5.5 s | never | 77% | 81% |
| 120 | babeld | **1, 4** | three machines | 47 ms | 23 s | 3.2% | 30% |
| 120 | babeld | 4, 30 | | 41 ms | never | 4.9% | 18% |
| 120 | babeld | **4, 600** | quiet | 41 ms | never | 4.4% | 9.4% |
| 120 | babeld | 4, 600 | unicast, default costs | 114 ms | never | 19% | 14% |
| 240 | babeld | **4, 600** | quiet, six machines | 46 ms | 4.5 s | 2.2% | 24% |
| 60 | BIRD | **1, 1.5** | | 535 ms | 9.3 s | 5.6% | 66% |
| 60 | BIRD | 1, 3 | | 616 ms | 5.6 s | 8.7% | 53% |
| 120 | BIRD | **1, 3** | three machines | 721 ms | 9.6 s | 11% | 74% |
| 120 | BIRD | 1, 6 | | 683 ms | never | 15% | 61% |

The shaper's rate was 800 to 1,600 kbit/s in these runs.

babeld's best Hello interval lies next to a collapse, which was not traced, and which may be the machines'. At 60
routers, 0.05 s was chosen first, and collapsed in two void runs of the three published seeds. At 30, a full update
every 2 s collapsed in one. So where two settings were run on those seeds, the better for the peer was kept.

BIRD sends a triggered update at most once in half an update interval. So a short gap costs it constant full updates,
and from 120 routers the links cannot carry enough of them.

Not tried: running without authentication, BIRD 3, and any workload but `ferry` and `rush`.

## On full links

Single runs of `rush --routers 15 --seconds 30`, side by side on one busy machine:

| Peer | Hello, update | p50 | p99 | Over 2 s | A download |
|---|---|---|---|---|---|
| babeld | 0.01, 4, as for `ferry` | 25 ms | never | 29% | 467 kbit/s |
| babeld | **0.03, 4** | 24 ms | 129 ms | under 1% | 753 kbit/s |
| babeld | 0.1, 4 | 39 ms | 1.6 s | 1% | 677 kbit/s |
| babeld | 1, 1 | 44 ms | 488 ms | 2% | 617 kbit/s |
| babeld | 4, 600 | 48 ms | never | 3% | none began |
| BIRD | **1, 0.2** | 80 ms | 367 ms | under 1% | 389 kbit/s |
| BIRD | 1, 0.5 | 107 ms | 528 ms | under 1% | 524 kbit/s |

At 30 routers, babeld with 0.06 and 4 had 70% of roams over 2 s beside four other runs, and 1% alone, in a void run. Of six
later runs there, five were void and one had 25%. Two runs at 60 were not void, and had 97%, with idle daemons and empty queues. That is how
waiting for the kernel's routing lock looks, and other programs were using it, so they are left out of the data.

On a quiet machine, babeld survived 30 routers with 0.06 and 4 in three runs of three. Hellos of 0.1 s were a little worse there (73 against 65 ms at the median). At 60 routers,
0.1 s left about 90% of roams over 2 s in all three runs, two of them void. With **1 s** it was 2 to 3%, so that is the published setting.

## Again for 0.5

The seeds were 9501 to 9503, and tidemesh was 98c855ac. The peers kept the settings above. [batman-adv](batman-adv.md) ran beside c04f3e35.

Fast babeld was lost twice to the routing lock, though this page warns of it:

1. On a machine that also ran system tests, a probe spent up to 70% of its time waiting for the lock. At 15 routers babeld had 49 to 84% of roams
   over 2 s, once in a run that was not void. tidemesh's figures did not move.
2. On an idle machine with 32 cores, four to fourteen districts ran at once, to save time. BIRD and quiet babeld gave about their old figures. Fast babeld
   had 60 to 96% of roams over 2 s in all 15 runs, at 15, 30 and 60 routers, and none was void. The probe waited 10 to 20% of the time. Those runs are left out.

It then ran one district at a time, on the first machine. A run was kept if it was not void and the probe never waited over 100 ms. That rule was set after the
first three runs. A kept run collapsed too, so either shorter waits are enough or the setting is unstable.

| Workload | Routers | Seed | Longest wait, ms | p50, ms | p99, ms | Over 2 s, % | Kept |
|---|---|---|---|---|---|---|---|
| `ferry` | 15 | 9501 | 59 | 17 | 103 | 0.2 | yes |
| `rush` | 15 | 9501 | 270 | 37 | never | 11 | no |
| `ferry` | 30 | 9501 | 103 | never | never | 89 | no |
| `ferry` | 15 | 9502 | 737 | 118 | never | 37 | no |
| `rush` | 15 | 9501 | 92 | 32 | 3,513 | 2.5 | void |
| `rush` | 15 | 9501 | 58 | 30 | 3,017 | 2.9 | yes |
| `rush` | 15 | 9502 | 684 | 44 | 7,601 | 9.3 | no |
| `rush` | 15 | 9502 | 52 | 39 | 1,284 | 1.3 | yes |
| `ferry` | 15 | 9502 | 67 | 112 | never | 36 | yes |
| `rush` | 15 | 9503 | 122 | 42 | 1,669 | 1.3 | no |
| `rush` | 15 | 9503 | 816 | 57 | never | 9.8 | no |
| `rush` | 15 | 9503 | 88 | 40 | 3,243 | 1.7 | yes |

So `bench/compare ratios` flatters tidemesh at 30 routers. [Earlier](peers-before-0.5.md), fast babeld had 24 ms at p50 there, and 216 ms at p99.

Beside 0.4.0, in the same turns, gaps, control traffic and CPU are level. A download's median stall is 63 to 68 ms against 191 to 222.
**Memory is worse: 12.4 to 12.8 MB against 8.0 to 8.3.** Downloads are level at the median, but 0.5 had the slowest run (325 kbit/s, where 0.4.0 had 531),
and the worst p99 stall (1.5 s against 0.85). At 60 routers, on the busy machine, its downloads ran at 649 to 798 kbit/s against 633 to 757, and its p99 stalls were no worse.
