# The event loop: wake-ups are the cost

## The problem

The first run of 1,200 daemons filled 32 cores and was void. The profile was flat. Each daemon woke about 205 times a
second, nearly always for a neighbour's multicast, and each wake-up cost about 80 µs, because 1,200 processes leave one
another's caches cold. No function was worth tuning. The number of wake-ups had to fall.

## What was tried

The first loop (`2f21bdf`) was the plain one: epoll with a precise timeout, `recvmmsg`, and a poll of the core after each
wake-up. It batches only when it is already late.

Most multicasts can wait: Hellos, and batches of news that the receiver will hold for its own next batch anyway. A
handover cannot, but it is unicast. Route repair cannot either, and it is multicast, so the receiver alone cannot
choose. The sender now marks routine packets by traffic class, and socket filters steer them to a second socket that is
not in epoll. The daemon reads it at every wake-up, and sleeps at most 25 ms.

Four rules were compared in the mesh's own benchmark, with 500 routers and 480 roams a second:

| Routine packets wait | Wake-ups a second | p99 time for news to spread |
|---|---|---|
| Never | 187 | 950 ms |
| Up to 20 ms after the last wake-up | 84 | 1,055 ms |
| Up to 50 ms | 60 | 1,225 ms |
| Up to 50 ms, but packets over 450 bytes wake | 70 | 1,060 ms |

The budget was about 100, so 25 ms with no rule for size is enough. The first idea was to sleep until this router's own
next batch, which seemed free. It is not: a large batch is passed on at once, and that halves the time to spread.

The simulator models the wait too. On `storm` with 200 routers and 6,000 phones, before and after (`4e5788f`):

| | Before | After |
|---|---|---|
| Handover p99 | 29.9 ms | 30.2 ms |
| Lease known everywhere, max | 439 ms | 618 ms |
| Reroute p99 | 450 ms | 450 ms |
| Control share | 8.9% | 9.3% |

With real processes, on a 50-router ferry, `perf stat` counted 55 wake-ups and 145 system calls a second in each daemon,
and 0.58% of a core. Half of that was in the kernel, and the largest item of our own was `malloc`, at 4%.

At full size (`d596d4e`), 1,200 daemons on `ferry` then woke 96 times a second each, and took 10.3 cores in place of 23.
`storm` still filled the machine just after its cut. At 200 routers, the daemons' CPU rose 2.5 times in the four seconds
after the faults began, and the rise was in wake-ups and multicast delivery. Netlink, the first suspect, was 0.3% of the
run.

## Other choices

- **Routine packets are read first,** since an urgent one may name an anchor that an earlier batch defined.
- **A second port** would have spared the kernel a copy of each multicast, but a firewall that opens only 6696 would
  then break the mesh. Both sockets share the port.
- **Syncs run on a thread.** A slow flash chip can take longer than a neighbour waits for a Hello.
- **Events for `monitor` ride on other wake-ups,** up to 90 ms late. The first version sent them only once a turn, and a
  lab run lost some. One turn of catching up can make thousands, so they are now also sent whenever 16 kB has gathered.

## A daemon that is short of processor time

With 1,200 daemons on 32 cores, `storm` was void just after its cut. The same load for each core, 300 routers on 8 cores,
reached only 61%: the burst grows with the district. 480 routers reproduced it, and the runs below use
`storm --routers 600 --phones 15000 --seed 1` on 8 cores of an AMD EPYC, twice the load that has to be carried.

For two and a half seconds after the cut, each daemon heard 350 urgent multicasts a second and sent 68, against none
before. It woke 240 times a second in place of 73. The machine gave 60% to the daemons and 30% to carrying their frames.

A rule that always holds urgent multicasts back would add up to 25 ms a hop to every repair. So the daemon held them only
while it saw itself wake 3 ms late, which costs nothing on a router with time to spare.

| While late | Longest wait for a core in one second | Handover p99 | Reroute p99 | False pauses |
|---|---|---|---|---|
| No change, three runs | 993, 997, 997 ms | 59, 72, 77 ms | 650, 940, 1,200 ms | 0, 58, 3 |
| Urgent multicasts wait like routine ones (`532c5f1`) | 654 ms | 49 ms | 700 ms | 3 |
| And timers run at most every 20 ms (`61cdf41`), two runs | 566 ms, and under 500 (valid) | 45, 50 ms | 700, 640 ms | 0, 0 |

Part of that gain is only a wait for a core turned into a sleep, which the lab's void rule does not see.

The guess had been that the 700 ms rule for a pause was too hasty. It stayed: by then the neighbours have given the router
up, whatever kept it. Nor did links fail falsely in this burst: 215 went down in every run, and the cut explains them.
The collapse showed when 600 daemons started at once. One run without the rule lost 829 links and counted its 58 pauses,
and no run with it lost more than 12.

The rule did not last. The mesh then came to send urgent batches by unicast, and fewer of them, and to space them out and
wait longer for its neighbours whenever it reads packets late. No urgent multicast was left to hold back, so a third
variant held unicast too. All three were run on top of that, with `storm --routers 480 --seed 1`, twice each:

| The shell, while late | Longest wait for a core | Handover p99 | Reroute p99 |
|---|---|---|---|
| Does nothing | 372, 365 ms | 42, 42 ms | 1,150, 1,300 ms |
| Holds multicast and timers | 920, 339 ms | 48, 46 ms | 1,550, 1,250 ms |
| Holds all mesh packets for 12 ms (`2aa7609`) | 339, 190 ms | 43, 44 ms | 1,850, 1,750 ms |

At 720 routers all three were void, none lost a link falsely in the burst, and doing nothing had the fewest pauses: 1
against 7 and 76. What a burst costs is its packets, each signed, sent, carried and checked, and only their sender can
make them fewer. So the shell's rule and its extra socket were removed.

Tuning the flat profile gained almost nothing (`5b53bb2`). Reserving room in `Writer`, a flat table of counters, events
written without JSON objects and no fast bins took `malloc` from 7.8% to 6.8% of the daemon's time and the events from
3.1% to 2.8%. The total moved less than it does between runs, and memory rose 0.13 MB, so they were taken out again.

## Flat containers

The profile of the two seconds after a full-size cut was less flat. In the simulator each router then reads about 6,000
searches and 2,800 wishes, and each went through several trees. Hash tables and bit sets (ed004f9) took `grant_pleas`,
`help` and `detour` from 4.6% of the machine to 1.6%, and the allocator from 5.6% to 3.6%. Those are single profiles of
overloaded runs that differed in [other ways](procs-engine.md#the-storm-on-one-machine) too.

## A third of the processor

The target was a third of 0.2.0's CPU, and half for the busiest router. This is `ferry --routers 120 --seed 901` on real daemons, three times in turn on 8 idle cores:

| | All daemons, cores | Busiest router | Wake-ups a second, each | Lease known, max |
|---|---|---|---|---|
| 0.2.0 (9e51378) | 0.91, 0.97, 0.93 | 1.5 to 1.7% | 95 | 0.4 to 0.5 s |
| **b97cef4** | 0.99, 0.96, 1.00 | 2.6 to 2.7% | 83 | 0.8 to 1.0 s |
| Batches go only at wake-ups that happen anyway (b952349) | 0.97, 0.94, 0.97 | 2.6 to 2.8% | 77 | 1.0 s |

A wake-up costs about 90 µs and 2.7 system calls. The kernel has 45% of the time, the mesh layer 17%, the C library 13%, Babel 8%, the table 6%, and the events that the lab asks for 5%. No function of ours has over 2%. The busiest routers are those at the terminal, with the same flat
profile. Each roam wakes them about eight times for timers alone, and they now also read copies of packets for the replay.

The simulator can say why a router woke. These are the mean router's wake-ups a second in `ferry --routers 400 --phones 20000`, while one-way traffic was still checked every 95 ms:

| Its own batch | Reading routine packets | Checks of links | Stations' timers | Repairs | The pacer's echoes | Sweeps | Handovers, stations and the rest |
|---|---|---|---|---|---|---|---|
| 16 | 12 | 8 | 5 | 3 | 3 | 2 | 6 |

The first two looked like one cost paid twice, so the last row of the first table sends a batch only when the daemon is awake anyway. In the simulator that saved a fifth of the wake-ups. News then took two fifths longer to cross 300 routers, though hardly longer to cross 1,200. On real daemons it saved 7% of the wake-ups and
2% of the time, so it was taken out.

A third of 0.2.0's time pays for under 30 wake-ups a second and nothing else. Reading the flood every 50 ms takes 20 of them, and leases must cross 60 hops in 2.5 s. So the target needs checks that the kernel sends and answers, and a flood that is slower or reaches fewer routers. Tuning will not reach it.
