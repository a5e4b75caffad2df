# Kernels answer for their daemons

## The problem

A simulated `rush` on 1,200 routers (454b8996, seed 7101, seconds 8 to 15) woke the daemons 87,600 times a second. A throwaway patch sorted their frames.

| Thousands a second | Frames | Wake-ups |
|---|---|---|
| Alarms, probes and answers, on links that worked | 6.3 | 10.3 |
| Echoes and answers | 9.4 | 9.4 |
| Requests and repairs of lost batches | About 6 | About 6 |

Worse, the daemons did the checking. So a late neighbour looked like a dead link, and a late router waited up to 0.55 s longer for every link, dead ones too.

## What was built

1. **Keepalives** (RFC 5534). A kernel that gets a flow or a probe, and has sent nothing back for 22 ms, copies the frame, cuts it to 64 bytes and returns it. The daemon reads from the kernel when the last one came, and only then decides. A keepalive is not signed, so it can only put off a verdict, by 0.4 to 1.3 s.
2. **Echoes.** One that was still on its way made a link count as busy. So a long link, or a late neighbour, drew twenty a second for good. That was all of `checks-fill-a-link-that-turns-thin-and-slow`, in which probes had been blamed: they were 0.8 of 179 frames a second. A lightly used link is also timed after 10 kB in place of 4, which alone took a simulated `rush` on 150 routers from 4,073 frames to 3,712 in its median second.
3. **A short batch goes again with the next bare Hello,** and a copy no longer counts toward the 50 ms looks for routine news.
4. **A turn visits only the neighbours that something has happened to,** and packets are parsed and built in room that is used again.
5. **Control's budgets follow a link whose queue overflows,** and a full bundle of letters sheds from its largest topic.

## What each gained

All are simulated, one run each. The keepalives themselves are not among the daemons' frames, but they do count as control.

| | Before | 1 | 1 to 4 |
|---|---|---|---|
| `rush`, 150 routers: wake-ups; daemons' frames; alarms, a second | 10,441; 7,936; 1,002 | 8,066; 6,082; 64 | 8,060; 6,084; 62 |
| Its p99 gap, ms; control's share | 29; 3.8% | 37; 3.9% | 36; 3.9% |
| The same with `--slow 160`: echoes and answers sent alone, a second | 1,500 | 1,464 | 1,129 |
| 400 routers with no phones: wake-ups; frames, a second | Not run | 7,779; 3,717 | 4,163; 3,237 |
| `day`, 300 routers: alarms; reroute p50 and p99, ms | 62,216; 70, 80 | 528; 70, 100 | 539; 70, 80 |
| `ferry` on 6 Mbit/s of shared air: suspicions, all false; p99 gap, ms | 24; 53 | 20; 48 | 9; 64 |
| The link that turns thin and slow: control's share | 21.8% | 26.2% | 12.5% |

`storm --routers 150 --phones 12000 --seconds 31 --slow 80`, before and with keepalives alone:

| Seed | 7101 | 7102 | 7103 | 7105 | 7106 |
|---|---|---|---|---|---|
| `roam_reached` broken | 27; 0 | 2; 1 | 0; 1 | 13; 4 | 187; 66 |
| p99 gap, ms | 1,340; 586 | 1,120; 614 | 706; 692 | 1,400; 735 | 521; 189 |
| Median reroute, ms | 320; 360 | 280; 180 | 320; 120 | 280; 200 | 300; 140 |

**Costs.** The figures above are from before the rule of 25 ms for a flow that goes both ways was put back, without which a call raised its alarm a packet later. A daemon that is paused or killed is given up after 1.1 s in place of 0.6, while its kernel forwards. A one-way flow draws up to 45 short frames a second.

## The feedback that mattered most was elsewhere

With `--slow 160`, the busiest router's turns grew to 2 s with or without keepalives. It replayed 69 frames a second while it kept up, and 281 once it did not, which was nine tenths of its time: a late router has missed more for each roam.

## A mistake

To save a copy, short messages at first pointed into the packet. But a replay reads its own socket from within a handover, into the same buffer, so the packet's later messages were parsed from phones' bytes, after their MAC had been checked.
An audit of starved daemons saw the table's clock jump by 450 s, most likely from this. The simulator shares no buffer, and could not show it. Messages are copied again.

## Links of 48 kbit/s (open)

In `overloaded-renewals-thin`, 290 of 300 phones lost their leases. With `link_kbps = 100` none did, so it is enough to find the real rate within a factor of two.

| Each on top of the last | Leases lost |
|---|---|
| Budgets fall when an echo is lost and the next one is 50 ms late | 273 |
| Letters are shed by topic. 610 requests for a witness a second had crowded out all but 53 answers. | 166 to 278 |
| The pace and the budgets fall when 16 echoes running are lost | 4 to 51 |
| No long frames test such a link | 4 to 71 |

The last two rows are within each other's noise. A limit of a 16th in place of a 64th lost 157 to 213, and a 128th lost 56 to 105. Slowing repairs as far lost 138 to 180, since sessions then broke. Dropping the doubled Hellos gained nothing.
What is left was not traced. One frame of 800 bytes fills that link's queue of 100 ms, and nothing makes bundles or batches shorter there.

## Not built

| Design | Why not |
|---|---|
| The kernel sends an echo, and the neighbour's reflects it | Twice the frames, and on a trunk it must wait a round trip. |
| Suspecting a trunk from silence alone | A flow that resumes after a pause is unanswered for a round trip too, and the kernel would have to date pauses. A trunk's second probe now follows its first by 14 ms in place of 40, so it is suspect about 110 ms after its last frame. |
| Keeping BLAKE2s's state after the key | It saves about a fifth of 0.3 cores, and libb2 does not offer it. |
| Echoes and answers in multicasts | A radio queues those apart, and a lost answer is read as a full queue. |

A second: forgetting the neighbour that was due first left the earliest deadline in the past, so the daemon polled without rest until it next visited another. `fuzz_mesh` found it.
