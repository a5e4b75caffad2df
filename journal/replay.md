# A roam that loses nothing

## The problem

A roam lost 3.5 to 4 probes of 10 ms: 30 ms off the air, and the handover's own time. The old router is not told, and goes on delivering to nobody.

## The designs

| Design | Outcome |
|---|---|
| Hold packets from the disconnection event | Not built. Access points report it minutes late, and never for a silent roam. |
| Copy to the likely next router | Not built. It doubles the traffic of phones that do not move, on links that are full. |
| **The old router keeps copies, and replays the tail** (1b02ea0) | Chosen |
| Every router keeps copies, and the one at which the packets turn replays them (5972c56, simulator only) | Meant to keep them in order |

Simulated. `rush --routers 150 --seed 1`, and two cases of four routers in a Y, where the phones cross between the branches every 2.3 s for 2 minutes:

| | No replay | Old router | Turning point |
|---|---|---|---|
| `rush`: gap over all roams, p50 / p99 | 14 / 42 ms | 9 / 37 ms | 9 / 42 ms |
| Probes lost; doubled | 3.5; 0 | 0.00; 2.1 | 0.005; 3.5 |
| Packets that crossed a link twice, which the lab calls loops | 0 | 0 | 57 |
| Download's stall, p50 / p99 | 171 / 416 ms | 275 / 650 ms | 266 / 742 ms |
| Downloads' mean goodput | 636 kbit/s | 674 kbit/s | 679 kbit/s |
| Y, one download: stall | 89 / 147 ms | 160 / 311 ms | 178 / 338 ms |
| Y, four downloads: stall; probes lost | 137 / 306 ms; 4.0 | 232 / 484 ms; 0 | 188 / 350 ms; 0.2 |

The turning point cannot know how long its packets waited further on, so it replays both too much and too little. It does not know whose they are either,
and every router on a path would have to copy them. The gap shrinks with either design, because the first packet no longer waits for the next probe to be sent.

## How far back

The old router cannot know when a quiet phone left, and each 10 ms of guess is one more doubled probe. It guesses 50 ms. A phone that was sending
shows when it left, so a call or a download survives up to 250 ms off the air.

The copies come by a packet socket, not a BPF ring. With the socket's virtio header, a packet that the kernel had merged, or whose checksum was left to the hardware, can be
sent again as it is.

## The download's stall got worse

We expected the replay to end the stall, and it lengthened it. The target of 120 ms at p99 is missed by a factor of five or more. There are two causes.

**Most of the figure is not the roam.** It is the longest wait in a second, and a download that shares 2 Mbit/s with three others loses a packet to
congestion about twice a second. Each repair takes a round trip, queue included. With "roams" of no dark time to the same router, four downloads in the Y stall for 160 / 337 ms,
and 129 / 374 ms under the policer. Starting the drops at a queue of 25 or 120 ms did not help. ECN marks in place of drops should, but the lab's TCP has no ECN, so they are untried.

**The replay is overtaken.** Routes turn as the notice travels, so new packets arrive before the replayed ones, and then take turns with them on a full link. In one trace the phone
got segment 1652 first, and 1651 a quarter of a second later. The sender repeated 14 segments needlessly, and that burst caused a real drop. Without a replay, the roam's losses
shrink the window, so the following second is spared. A connection with nothing queued on its path sees no loss at all, as `tests/system/test_replay.py` shows.

We tried hiding the disorder from the sender, by editing the phone's acknowledgements at the new router. None of it was kept.

| Y, stall p50 / p99 | One download | Four |
|---|---|---|
| Untouched | 160 / 311 ms | 232 / 484 ms |
| SACK blocks removed for 150 ms | 89 / 173 ms | 168 / 501 ms |
| The same for 300 ms | 125 / 557 ms | 168 / 642 ms |
| Such acknowledgements dropped for 150 ms | 117 / 196 ms | 162 / 518 ms |

That mends the median, but delays the repair of real losses, and does nothing for QUIC. True order needs LTE's end marker: the turning point marks the end of the
old path, and the new router holds newer packets until the mark has come round. That is the next thing to build. It can bring the stall back to the figure for no roam, and no lower.

### It was the sender's memory

Those experiments compared roams. Measuring the same figure in seconds with *no* roam showed more: the replay made those worse too. A sender that has seen
disorder and duplicates waits longer before it calls anything lost (RACK's reordering window), for the rest of the connection. So each roam slowed every later repair.

Six seeds of `rush --routers 150 --phones 1500`, simulated and pooled, p50 / p99. The variants were patches to the simulator, and only the one in bold was kept.

| | Stall at a roam | In a second with no roam | Goodput |
|---|---|---|---|
| No replay | 157 / 435 ms | 145 / 446 ms | 834 kbit/s |
| Replay | 242 / 699 ms | 207 / 687 ms | 835 kbit/s |
| **Bare SACKs dropped for 100 ms** (3918294) | 161 / 468 ms | 147 / 475 ms | 832 kbit/s |
| For 80 ms; for 200 ms | 165 / 545; 161 / 688 ms | 159 / 503; 140 / 423 ms | 819; 830 kbit/s |
| Held for 120 ms, and the last one then sent | 160 / 547 ms | 145 / 498 ms | 830 kbit/s |
| Dropped for 100 ms, and drops begin at a wait of 15 ms | 144 to 154 / 442 to 558 ms | 125 to 139 / 373 to 412 ms | 800 kbit/s |
| Dropped for 100 ms, and downloads use ECN | 76 / 448 ms | 63 / 354 ms | 804 kbit/s |

Later commits gave the bold row a p99 of 533 and 674 ms, so only the medians tell the variants apart.

The end marker was not built after all. There is no one turning point: each router on the notice's path turns the packets that it holds, and the flood later moves the
turn again. Order would need a tunnel, and a data path through the daemon. The phone already puts packets in order, so it is enough that the sender does not
hear of the hole. Holding the report and sending it late has the same timing as holding the data, and did no better than dropping it, which the kernel can do alone.

The kernel's TCP through real daemons, in the Y, with a roam every 1.2 to 2.4 s for 70 s. Each cell has two runs, or one with ECN. Before is 4048199.

| Downloads | Stall p50, before; after; with ECN | p99 | Duplicates that the senders heard of |
|---|---|---|---|
| 1 | 152, 234; 161, 210; 73 ms | 343, 381; 273, 271; 87 ms | 266, 168; 20, 20; 23 |
| 2 | 248, 243; 159, 159; 75 ms | 452, 563; 398, 359; 119 ms | 115, 124; 6, 8; 8 |
| 4 | 227, 223; 170, 182; 99 ms | 432, 421; 422, 445; 233 ms | 189, 198; 4, 3; 0 |

One download still shows its sender 120 to 170 reorderings, from 280 to 320; it has the longest queue, which the replay waits in. With four there were none.
In a line of routers the kernel's median was about 157 ms before and after, where the model's fell from 255 to 146. So the model overstates the harm there. Linux ignores
reports of duplicates once they outnumber its own repeats, but that rule made the model too quick in the Y, and was left out.

**The target of 120 ms at p99 is still missed, and the roam is no longer the cause.** A sender that needs a loss to slow down gets one about every second, and its repair takes a
round trip of 100 to 200 ms. Marks halve the median, and meet the target in the Y with one or two downloads. In `rush` their p99 stays near 450 ms, and eight tries
for each frame in place of four left it at 443, so it is not the links' losses. That tail was not traced.

## The slowest roams had routes that differ by direction

With the queues and the replay in place, `rush` still gave a p99 of 44 to 48 ms on some seeds, against 30 with no downloads. We suspected the radio's queue and
the toll, and neither moved it. The list of slowest roams did: the same pairs of routers came up again and again. In each, the notice reached the old router by one path,
while that router's own route to the new one took another. It then had to ask along that path and wait for the answer, so a roam of three hops cost twelve.

Now a router remembers who asked, and sends the next notice between that pair the same way. The rule for installing a location is untouched, so a wrong memory
costs only the question. At first the memory stopped at the first router that had the location from the flood, and in a ring it helped nothing. Now a question about a new way is passed on to the end.

| `rush`, simulated: p99 over all roams, and questions | Before | After |
|---|---|---|
| `--routers 150 --seed 1` | 46 ms, 805 | 36 ms, 375 |
| `--routers 100 --seed 11` | 36 ms, 393 | 31 ms, 172 |
| `--routers 150 --phones 3500 --seed 21` | 44 ms, 353 | 34 ms, 184 |
| `--routers 150 --seed 4 --load 2` | 48 ms, 1,056 | 49 ms, 753 |

The last gave 38 ms with the first version of the memory, so single runs differ by as much as the gain. The questions are the surer measure.

### Replaying before the answer

The old router needs its next hop's word only to turn its own route. The neighbour that brought the notice has turned already, so the replay can leave that way at once
(46d423a). On the six small seeds the gap's p99 fell from 37 to 33 ms. In `tests/scenarios/replay-takes-the-short-way.sim.jsonl` it falls from 88 to 6.

## What the slowest roams are made of

Every probe was traced in runs of 1,200 real daemons, on a quiet machine, before the early replay. A hop took 4 to 5 ms at the median, of which about 1 is the lab's tick.

| Seed 901 | `ferry` | `rush` |
|---|---|---|
| Ordinary roams, p99 | 31 ms | 50 ms |
| Roams of one hop; of two, at p95 | 13; 24 ms | 20; 38 ms |
| Hard roams over 50 ms, of the 20 slowest in 2,000 | 18 | 10 |

- **Hard roams** take half or more of the slowest 1%. The notice must go far, and the packets come back as far.
- **A late notice.** In 17 of `ferry`'s 26 slowest ordinary roams, the replay was 25 to 43 ms getting to the next router. Two things do that: a question to the next hop,
  and a notice that is lost in all four tries on a bad link, and waits for its repeat at 30 ms. Sending a new notice twice over links that deliver under 85% changed
  nothing on four small simulated seeds (p99 18 to 19 ms either way), and was not kept.
- **The probes' own journey.** They start 80 ms before the association. On this seed the ferry's terminal is 10 to 16 hops from its uplink, so in 12 of `rush`'s 26 slowest the first had
  not yet reached the old router. Starting them 8 ms a hop earlier removed those, and with the early replay gave 47 ms over every roam, from 56. But it changes the measure, and its
  load raised the lost probes from 8 to 13, so the lab is as it was.

The last runs, on three fresh seeds, gave a p99 of 85, 68 and 40 ms over every roam, and 35, 64 and 33 over ordinary ones. On the first, over 1% of the sampled roams were hard and slower than
every ordinary one. Nothing that shortens a near roam can move that figure, and no design for far roams was tried.

## Limits

- The repair of a real loss can be put off by the 100 ms in which reports of a hole are dropped. A replay that waits longer in a queue is still seen out of order.
- A router copies 4,000 packets a second at most, of up to 9,000 bytes, and drops the reports of 256 phones at a time.
- Only packets that were delivered to the MAC address that the handover names are replayed, and only once. `packets_replayed` counts them.
