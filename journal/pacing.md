# When phones fill a link

The first half of this file is about the policer of 0.2.0. [Real queues](#real-queues) replaced it.

## The problem

The ferry missed its target on one district (p99 86 ms against 50), and broke promises on a sparse one and in a storm.
We had put that down to the probes' own load, as if it were the lab's fault. Printing each link's bytes showed that it
was always one or two links next to an uplink:

| `ferry --seed 101`, full probes | Busiest link | Phones' share, mean over the storm | Frames dropped there |
|---|---|---|---|
| strip | uplink to a rooftop, then one long rooftop link | 87%, with peaks over 100% | 390 |
| sparse | four links in a row, with no way round | 98% | 119,156 |

A full queue adds 100 ms, and drops Hellos, floods and handovers as readily as anything else. One flow at 109% of a
link's rate was enough to cut bystanders off for 5.5 s and to make new leases tentative. On 2 Mbit/s links one download
does that all day, so it is the router's problem.

`--phones 6000` has the same 2,000 probed roams at a tenth of the cost, and the figures here use it.

## The options

| Option | Outcome |
|---|---|
| Probe less | Changes the measure, and helps no phone. |
| Other feasible next hops | The first plan. The map showed that the sparse bottleneck has no way round, so it could not be the whole answer. Built later, as the toll. |
| A real queue for each neighbour (HTB with fq_codel, or CAKE) | Better for TCP. Not built: it needs kernel modules that small routers and our test kernel lack, a class for each neighbour, and a second model of it all in the simulator. |
| **Reckon the queue, and drop** | Chosen. One function, which the BPF program and the simulator both compile. |

## Which packets to drop

Each row adds to the one above. Handover p99, and violations of `roam_reached`:

| Rule | Strip | Sparse |
|---|---|---|
| None (acf87a9) | 88.5 ms | 6.2 s, 197 |
| Heavy flows first, usage halved every 268 ms, 1,024 hashed counters | 39.2 ms | 2.9 s, 37 |
| Usage fades smoothly in 67 ms | 33.4 ms | 0.94 s, 22 |
| Counters are tagged, four to a set | 32.2 ms | 98 ms, 0 |
| A flow is a phone and a size of packet; the pace is learned as below | | 56 ms, 1 |
| A flow is a phone and its ports, at least an eighth of the phone's total | 28.7 ms | 61 ms, 0 |

- With slow fading, a flow that had had its share was shut out until the next halving, which is a 200 ms silence.
- We thought that hash collisions would only blur the shares. With 120 steady flows one in nine collides, and the one
  that comes second in each 10 ms never gets a packet through.
- A key of addresses alone let a phone's download starve its own light traffic. A key of ports alone lets one phone take
  the link by opening connections. The lab had sent every probe from one port, and now gives each series its own.

The sparse district's probes offer up to four times what the link carries, so 61 ms is mostly the wait for a probe that
is not dropped. A probe series is also a new, light flow, which this rule serves first. A phone that roams in the
middle of a download is not.

## Finding the pace

A fixed pace of `link_kbps` would hold a wired link to 2 Mbit/s, so it has to be learned. What went wrong on the way:

- **A full queue gives no signal.** It drops the echoes, and then the link dies. Hence the brake on silence. When a link
  fell to 400 kbit/s under a flood of 1,500, it still died in 48 of 200 seeds. Sending echoes from the first busy look made
  that 23, and braking by quarters 13. In those the queue was still draining when the probes ran out.
- **Doubling the rise** reached 1.9 times the rate before the first late echo came back. It now rises by 2% until it is
  well past where it last failed.
- **The least of the last 32 round trips** was the baseline at first. Under a standing queue it crept upward, and the pace with it.
- **Echoes also cross the other direction**, so a link that was full one way had its idle way cut to a trickle.

## What it did to TCP

The simulator's flows do not back off, and with them the first version (07e36de) looked finished. Kernel TCP over a
2 Mbit/s token bucket with a 100 ms queue said otherwise. Each cell is kbit/s, then the mean round trip of a ping from
another phone; single 15 s runs.

| Connections, added round trip | No pacing | Two packets of queue (07e36de) | One to four, at random (88c6c52) |
|---|---|---|---|
| 1 BBR, 0 ms | 1,866, 64 ms | 734, 5 ms | 1,720, 15 ms |
| 4 BBR, 0 ms | 1,869, 98 ms | 1,106, 9 ms | 1,686, 29 ms |
| 1 BBR, 30 ms | 1,863, 47 ms | 1,739, 4 ms | 1,666, 8 ms |
| 4 BBR, 30 ms | 1,842, 97 ms | 1,629, 5 ms | 1,706, 10 ms |
| 1 Reno, 0 ms | | 1,293, 11 ms | 1,636, 24 ms |
| 4 Reno, 30 ms | | 1,523, 7 ms | 1,718, 15 ms |

A short limit dropped whole windows, and TCP's bursts looked like a slow link. Now the echo's wait is compared with the
reckoned queue, not with zero. Three to seven packets gave about the same throughput, and cost a call beside a flood 6% of its packets.
With that change a flood fills 84.6% of a lossy link, where it filled 93%. The unit test's bound went from 85% to 81%, the
design's floor.

## The toll

Dropping leaves other paths idle. A toll on the link's cost moves routes off it, through the machinery that already
repairs them. `ferry --routers 400`, on the three of twelve seeds that overloaded a link; the other nine moved by under 1 ms.

| Handover p99, and MB dropped | No toll (88c6c52) | Up to three hops | **Up to six hops** (23f3737) |
|---|---|---|---|
| `--seed 206` | 44 ms, 2.7 | 36 ms, 1.7 | 30 ms, 0.5 |
| `--seed 207` | 45 ms, 3.6 | 50 ms, 3.4 | 38 ms, 2.9 |
| `--seed 203 --shape sparse` | 54 ms, 3.8 | 44 ms, 2.4 | 35 ms, 1.2 |

It has a price where the overload is everywhere and lasts. With 10, 20 and 30 flows of 0.2 to 1 Mbit/s among 150
routers, 7 to 17% less was dropped, but p99 went from 47, 40 and 44 ms to 61, 46 and 56 ms, since paths are longer. Routes changed 5 to 35
times as often, for under 0.2% of a link. With 40 such flows some go without for over a second, toll or no toll.

### Under the fastest roaming

`churn --seed 306` broke `roam_reached` 763 times in the simulator (ac789de). We had blamed the probes, and they did fill the link: one
pair of uplinks served 2,300 roams a second, and a link to one that loses 24% carried 71% probes and 29% control traffic. But the
same router had a link to the other, which was far from full. The toll should have moved routes, and had two faults:

- It stood still while control traffic took a fifth of the link. That was meant to spare merges, but at 12,000 roams a second the live
  news takes as much. Now only catch-up and pages hold it back.
- It left the default route alone, so packets for the internet never moved.

With both mended (26c9e1a) and the same probes, that seed holds, and handover p99 falls from 4.9 s to 44 ms. The two were not measured
apart. One of the 763 had another cause; see [catch-up.md](catch-up.md#the-fastest-roaming).

## Smaller limits

- A phone's own flows share its queue. Its TCP downloads yield to its QUIC, and more than two of them on a slow share still lose packets. So do those of over about 15 phones on 2 Mbit/s.
- A download can lose packets until it has used up the window that its phone offered before the first flag. At 1 Mbit/s, a window of 1 MB takes 8 s.
- A fast download that resumes on a slower pace, after seconds with no signal, can lose its first burst. It then waits for one more of TCP's doubled timeouts.
- A frame that the radio gives up on still stalls a download for up to half a second. Eight tries for each frame, in place of four, bring the worst stalls down to about a quarter of a second.
- With under about 6 kbit/s for each phone, TCP's timeouts leave some with nothing for 10 s.
- A link that is much faster than `link_kbps` is limited for the first two seconds or so in which it is loaded. It keeps its pace through an outage and a graceful restart, but not through a reboot of either end.
- A much slower link that is full from its very first packet has its queue taken for its delay, until an echo is lost. Phones behind it can lose their packets for about a second.
- Jitter of 10 ms or more can hold a link to 85% of `link_kbps`.
- A packet that is on the air cannot be overtaken. At 2 Mbit/s a full one takes 6 ms, and as long again for each retry.
- Neighbours that share a channel are paced apart, each by its own echoes. Stock Babel neighbours are not paced.
- The root queue is made when the daemon takes up an interface, since the kernel drops packets while it changes one. The classes are made when a link first has to queue, so its first burst passes unshaped.
- Under another program's root queue, phones that are ahead of their share still lose packets, and all else is up to that queue.
- A router keeps counts for 1,024 flows and 2,048 phones, and forgets the lightest first. More than 16 phones share queues, though their shares stay equal.
- Echoes take 1% of a busy 2 Mbit/s link, and 5% of one under about 400 kbit/s.
- The toll moves the routes to routers and the default route, but not plain mode's host routes.

## Real queues

With downloads in the lab, the policer's flaw showed at once. TCP needs a standing queue, the policer held no packets, and so that queue
stood in the radio, where calls and handovers waited in it. With 16 downloads no setting could suit both.

| Option | Outcome |
|---|---|
| Leave it to mac80211's fq_codel | Good on such radios, and still there beneath us. But it does not help a radio whose queue is in its firmware or at the far end of a cable, which is what the lab's links are. |
| fq_codel or CAKE under a shaper | The test kernel has neither, so the shipped path would never have been run. |
| HTB with a class for each hash of flows | Fair queueing from stock parts, but some 20 classes for each neighbour, and a pfifo can only drop at its tail. Not built. |
| **HTB with two lanes, and the BPF program choosing and dropping** (8fb9d9d) | Chosen. Three classes for each neighbour. The simulator's model of it is 30 lines. |

One 2 Mbit/s link, 30 s, a call beside the downloads, simulated. Before is df9c636. Goodput is the sum, in kbit/s. The most that the link could
carry beside the call and control traffic is about 1,800 when clean, 1,710 at 5% loss and 1,330 at 25%.

| Case | Goodput, before and after | The call's downstream loss | Its delay, p99 |
|---|---|---|---|
| 1 download | 1,668; 1,783 | 0; 0 | 30; 15 ms |
| 4 downloads, 5% loss | 1,520; 1,612 | 0.2%; 0 | 41; 17 ms |
| 16 downloads, 5% loss | 1,502; 1,632 | 43%; 0 | 58; 19 ms |
| 4 downloads, 25% loss | 1,080; 1,076 | 2.4%; 0 | 58; 36 ms |
| 4 downloads, a link of 500 kbit/s set as 2,000 | 328; 384 | 43%; 17% | 105; 103 ms |
| 4 downloads, a link of 50 Mbit/s set as 2,000 | 36,000; 43,000 | 0; 0 | 24; 37 ms |

Real daemons with the kernel's TCP gave 1,596 kbit/s and 23 ms in the second case, so the model holds. On the lossy link we get only 81%: each retry
costs 6 ms, and a pace that left no slack for them would put the queue back in the radio.

### The pace

The round trip was the wrong signal. It includes the neighbour's daemon and the queue on the way back, and each had needed an exception. The
echo's answer now carries the kernel's time of arrival, and the pace is steered to a one-way wait of 5 ms. The brake on silence stays only after a long wait.

The slow link in the table is full before its first echo, which then takes the queue for the link's own delay. With the downloads starting 2 s after the call, it loses 1.5%.
An echo on every idle link would mend that, but such echoes filled a crowded channel.

At first the pace doubled its rise whenever echoes were prompt. A token bucket is prompt until it is well overdrawn, and a call beside a flood once lost over a tenth of its packets there. So the pace creeps near the last rate that failed.

Aiming at 3 ms, with a floor of 70% and drops from a 25 ms queue, cost 14% of the goodput. On four seeds of `rush --routers 150 --phones 3500` the handover's p99 was
37 to 45 ms, against 34 to 44, so it bought nothing. With no downloads at all those seeds give 29 to 32 ms.

### When sparse flows fill the link

On a sparse district the lab's probes alone fill one link. `rush --routers 150 --seed 2 --shape sparse`, p99 over all roams:

| Rule for a sparse packet that finds its lane full | p99 | Also |
|---|---|---|
| The policer | 1,049 ms | |
| It joins the bulk lane; sparse flows get three quarters | 1,245 ms | The same flows lost their turn every time |
| The same, chosen at random; eight ninths | 79 ms | A download starved for 35 s behind them |
| It is dropped if the bulk queue is over 50 ms | 113 ms | 13 probes lost in a roam |
| **It is dropped if that is over 150 ms** | 80 ms | 6 lost; downloads stall for up to 4 s |

A wrong guess on the way: one multiplication was thought to make a random number of the clock. With steady flows it gave each the same draw for seconds.

### A bulk lane that hardly moves

On 1,200 real processes a roam in `rush` lost 6 probes, and a few broke `roam_reached`. The simulator and small real runs showed neither, so we suspected the kernel's lock and
the lab's plumbing. But every large real run had used seed 901, and every simulated one another. Simulated, 901 loses 10 probes a roam and breaks the promise 9 times.

Its ferry terminal lies behind one link that loses 26% of attempts, and the lab's probes alone are 2,700 packets a second there: all that it carries. Tracing each probe put
three quarters of the losses at that router, and most of the rest on the way to it. The broken promises were not losses at all. A probe that overflowed into the bulk lane arrived up to 3.5 s late, because a queue of
150 ms takes nine times as long while the sparse lane has eight ninths of the link. Drops now go by the expected wait (3918294). The seed then held, simulated and in three real runs.

The lost probes remain, since the link is offered more than it carries. The other way in is about five hops longer, and the toll stops at six. `rush --seed 901 --phones 6000`, simulated:

| Toll | Probes lost in a roam | Gap, p99 | Goodput | Control share |
|---|---|---|---|---|
| **Up to six hops** | 2.8 | 39 ms | 751 kbit/s | 4.8% |
| Up to 19 | 3.4 | 39 ms | 757 kbit/s | 9.1% |
| Up to 19, twice as fast, and only for lasting drops | 0.85 | 55 ms | 637 kbit/s | 9.5% |

The last trades the main figure for this one, so neither patch was kept. On seed 905, 1,200 real daemons lose 0.003 probes a roam.

### A token bucket, again

While every link's first burst was briefly shaped, a call beside a flood lost over a tenth of its packets in 8 of 24 runs. The unshaped burst had been
filling the bucket, and so hiding three faults (4c3202d, 45d205f):

- The count of prompt echoes went on rising while the pace crept near its ceiling. Just past it, the pace went from 2.1 to 5.8 Mbit/s in 150 ms.
- That overshoot became the ceiling, so the next climb raced past the true rate. The configured rate now always counts as one.
- The kernel heard of a cut 50 ms late, or not at all while everything was dropped, and the first echo after a cut caused a second.

The bucket then dropped nothing in 12 runs of 12. In the unit test's model, a bucket of 32 ms is now filled to 94%, from 98%.

## The exact rules of the pace in 0.6

Only a wait of over 50 ms takes the pace below an eighth of `link_kbps`. A delay is taken for the link's own if the neighbour
got all that was sent, and a lower pace did not shorten it. So is one that has stopped falling while too little is sent to keep up such a queue.
If the routers' own messages keep a queue overflowing, their budgets fall too, to as little as a 64th, and recover within 16 s.
A paused or dead daemon leaves the last pace in force.
