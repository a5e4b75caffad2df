# A city of real daemons on many machines

## The questions

On one machine of 32 cores, `storm` with 1,200 routers and NAT is always void, and [breaks `roam_reached`](bugs/storm-on-a-full-machine.md). 5,000 daemons do not fit there at all. Only more machines can answer these:

1. Is a city's `storm` of 1,200 routers and 60,000 phones valid when its daemons have cores to spare, and does it then hold every promise? Ten machines of 8 cores should do.
   Must machines have whole districts for their letters to be on time? How much processor time does the burst at the cut take? That sizes the next.
2. Do `storm` and `rush` hold with 5,000 routers and 250,000 phones, also when a machine is lost, and when all lose power?

The first three runs left two more, for 20 and 40 machines. Is a run valid if each machine has whole districts, or if its cores never sleep? And how does the burst grow from 1,200 routers to 2,400?

Those were void too, so 36 machines try once more for a valid run: 30 districts, on the 30 machines that keep time best. They also rehearse a city's power cut, before one of five times the size.

That was valid. Before the whole city, one of half its size, on 60 of 68 machines, is to show whether 40 routers still fit a machine.

**The whole city has not been run.** It was to follow a simulated one that held, and that had not finished in time.

## Every run

The machines are virtual, with 8 AMD EPYC cores, and their speeds differ by up to a factor of two. Their traffic goes through tunnels in user space.
Each router has 50 phones. All runs have NAT and the default probes. Where the table says "30 of 36", a test of 12 s first ranked the machines by speed and punctuality,
the best were listed first, and the lab ran under `nice -n 15`, so that the tunnels went before the daemons.

| | Run | Routers; districts | Machines | Commit | Void, by | Broken | Gap: p50, p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | `storm --seed 9101` | 1,200; 4 | 10 | e06c406d | A wait of 975 ms | `roam_reached` 379, `connection_kept` 290 | 10, 1,260 |
| 2 | The same | 1,200; 4 | 20 | e06c406d | Letters, 8 ms | Nothing | 10, 309 |
| 3 | `storm --seed 8102`, a strip | 1,200 | 20 | e06c406d | Letters, 6 ms; a wait of 516 ms | Nothing | 10, 107 |
| 4 | `storm --seed 9101` | 1,200; 20 | 20, slower | e06c406d | Letters, 20 ms; a wait of 972 ms | `roam_reached` 1,411, `connection_kept` 571, `small_fragment` 2, `lease_known` 1 | 18, 9,320 |
| 5 | As 2, with no core allowed to sleep | 1,200; 4 | 20, slower | e06c406d | Letters, 9 ms | Nothing | 10, 279 |
| 6 | `storm --seed 9105` | 1,200; 30 | 30 of 36 | ac062602 | **Valid** | Nothing | 9, 486 |
| 7 | `rush --seed 9106` | 1,200; 30 | 30 of 36 | ac062602 | **Valid** | Nothing | 9, 46 |
| 8 | `arrivals --seed 9107`, started from the disks after all lost power about 19 s in | 1,200; 30 | 30 of 36 | ac062602 | Letters, 41 ms | Nothing: all 65,998 leases were in every table | |
| 9 | `storm --seed 9108` | 2,400; 60 | 60 of 68 | 56dc273b | The lab, 1.8 s late | `roam_reached` 36,828, `connection_kept` 18,896, `small_fragment` 86, `lease_known` 7 | 13, never |
| 10 | `rush --seed 9109` | 2,400; 60 | 60 of 70 | 9815d092 | Letters, 71 ms; a wait of 1,230 ms | Nothing | 10, 56 |
| 11 | `storm --seed 9108` | 2,400; 60 | 60 of 70 | 9815d092 | Letters, 14 ms | Nothing | 10, 477 |
| 12 | As 10, with `fail --stretch 1 --at 25 --by kill` | 2,400; 60 | 60 of 70 | 9815d092 | Letters, 22 ms; a wait of 563 ms | `roam_reached` 3, `connection_kept` 3 | 10, 147 |

Letters' lateness is the worst machine's p99. Runs 1 to 5 had the lab's changes of d3a74e38. A `rush` after run 9 never began, through a fault in the script that started it.

## What voids a run

| Cause | Evidence | Remedy |
|---|---|---|
| Too few cores | For 2 to 3 s at the cut, a router takes about 70 ms a second, with its kernel and the lab. At 15 routers a core, the crowd's machine was full for 5 s. | 5 routers a core |
| Short links between machines | In runs 2 and 3, every machine's letters were 0.5 to 8 ms late. In 6 and 7, none's were over 0.05 ms. | Whole districts. Every kind of letter between them now has 20 ms of notice, unless a phone is off the air for less. |
| The crowd on one machine | Run 4's took 4.9 cores, and the median one about 2. | Stretches are weighed by roams, and the busiest go to the first machines. |
| One thread for a stretch of under 40 routers | In run 9, three machines' threads were full, with cores idle. | One for each 5 routers, up to half the cores |
| Hosts that withhold time | In runs 8, 10 and 12, the latest machine lost 2.7 to 5 of its 8 cores, and in 11, 1.5. The median one lost 0.3 or less in 10 to 12. | None. Ranking does not foresee it. Run 5 hid it from `top`, but its letters were no earlier. |

These remedies were not measured apart. **The last cause is the next limit:** among 60 such machines, one to four fell behind in every run, and the whole city needs about 125.

Two changes were made by arithmetic alone. A machine sends its clock reading 10 times a second, and not 50. News of addresses waits 100 ms to share a datagram,
or 2,000 new phones a second would take 250,000 datagrams among 125 machines. Machine 0 gathers and checks a sound run of 2,400 routers in about 12 s.

Probes now also start sooner, by the delay of the trunks on their way. Their own journey had counted as a gap: 88 ms in place of 8, in `roam-behind-six-trunks`.

## What broke

**Starved daemons.** Runs 1 and 2 differ only in their machines. Run 3's seed broke `roam_reached` 1,154 times on one machine.

**Run 9.** A border beside the crowd died, and the next one's pace dropped 232,545 packets while the lab ran late. Run 11 has more threads, faster machines and newer daemons, so which cured it is not shown. Run 4's breaks were not traced.

**Run 12.** Three phones beside the lost district could not connect until 2.05 s after it died. The one that was traced had its border there. Why it took so long is not known.

## The valid storm's tail

The simulator gives 443 ms on run 6's file, so the tail is the protocol's. Ordinary roams took 21 ms at p99. The slowest 20 of 2,049 were:

| Roams | What happened |
|---|---|
| 11 | They came before the first fault. A reroute of over 200 ms fell within their next second, and the gap counts from the association. For ten, the way round a dead router crossed trunks and led into another, which died 0.1 s later. |
| 6 | They came during such a reroute. |
| 3 | Packets from afar went into a dead router or a cut link for 1.3, 4 and over 5 s. They seem to have followed the trails of retracted routes. |

**A wrong guess.** A seqno request is repeated after the first link's round trip times the hops, which is over a second if that link is a trunk. Reckoning the other hops by the router's quickest link left the p99 at 979 ms,
in a simulation of that file with a twentieth of its phones. So it was left out. In a later one, no route to 30 sampled routers took over a second to come back. The last row is therefore not explained.
