# Slowing downloads without loss

## The problem

On a full link, TCP needed a loss about every second to slow down, and each repair stalled the download. So a roam's stall was 170 ms at the median and 600 at p99, and a second
with no roam was [hardly better](replay.md#it-was-the-senders-memory). [Equal shares](sharing-by-phone.md) alone changed little. Marks help only the connections that ask for them.

## The options

| Option | Outcome |
|---|---|
| The phone's router lowers the window | Not built. The window's scale is only in the SYN, so it would have to travel with each roam. |
| The full link's router lowers it | Not built. It does not know the scale either, and acknowledgements may go another way. |
| The border lowers it by the delay that it measures | Not built. It needs no flag, but a phone's power saving and Wi-Fi's jitter look like a queue, and would throttle a mesh that has room. |
| **The border lowers it on a flag from the full link** | Chosen. A connection keeps its border, which sees its handshake. With no backlog in the mesh, no packet is changed. |

Losing the state is safe: the phone's own window comes back, and drops do the work as before. That happens at each restart of a border's daemon.

## What each change gained

`rush --routers 150 --phones 1500`, simulated, seeds 1, 2 and 3, with about 165 stalls each. So a p99 is the second worst.

| | Stall p50, ms | p99 | Goodput, kbit/s |
|---|---|---|---|
| One FIFO | 175, 186, 156 | 530, 674, 484 | 616, 563, 973 |
| Equal shares | 162, 128, 155 | 956, 581, 567 | 656, 583, 1,000 |
| Windows | 55, 53, 48 | 596, 437, 327 | 744, 631, 925 |
| Windows that follow what the sender uses, and a toll for waits of 300 ms | 55, 52, 47 | 476, 455, 318 | 707, 646, 928 |
| The same, with 8 tries for each frame | 52, 51, 45 | 244, 274, 246 | 698, 654, 924 |
| **As built: 4 tries, and flags from two packets ahead, not one** | 49, 49, 43 | 354, 441, 272 | 754, 650, 922 |

Seeds 4, 5 and 6 were not used for tuning. Their medians went from 182, 135 and 173 ms to 57, 46 and 46, and their p99 from 661, 552 and 717 to 373, 299 and 417. Goodput went from
664, 1,080 and 934 to 666, 968 and 973. Over all six it rose by 2%, though two seeds lost 5% and 10%. The handover's p99 went from 28–36 ms to 27–32. Calls' delay moved by under 5 ms either way, and their loss did not grow.

**The p99 misses its target of 250 ms.** A link that loses a quarter of its attempts gives up on one frame in 250. Its repair takes a round trip, and as long again once the sender has seen disorder.
Where links lose 5%, as in `downloads-slow-without-loss`, the p99 is 69 to 79 ms on six seeds, and was 336 to 513.

A shared channel gains most, since a dropped packet had already used the air. With `--routers 60 --phones 600 --channel-kbps 6000`, four seeds' goodput went from 298, 172, 268 and 101 kbit/s
to 429, 215, 332 and 130. Their median stalls fell from 259–1,350 ms to 72–589. Two of them still break a promise, where three did.

## Real daemons

The kernel's TCP, through a border that wraps, with a 2 Mbit/s link one hop from it. Each cell is one run of 12 s: 0.4.0, then this.

| | Goodput of each, kbit/s | Segments sent again, in all |
|---|---|---|
| 1 CUBIC | 1,844; 1,855 | 26; 0 |
| 4 CUBIC | 426–494; 457–463 | 131; 7 |
| 4 CUBIC, and a flood of UDP | 132–181; 364–393 | 80; 2 |
| 1 BBR | 1,836; 1,840 | 72; 0 |
| 4 BBR | 399–541; 460–463 | 272; 0 |
| 4 BBR, and the flood | 211–247; 366–370 | 139; 0 |

The two rows with four CUBIC connections had flags from one packet ahead. `downloads-slow-without-loss` on real daemons with the kernel's TCP stalled for 51 ms at the median and 140 at p99, over 97 roams in one run.

A TCP packet's cost on a link with no queue, by a variant of `bench/packet_cost.py`, as the least of three runs on a busy machine: shares and windows together add under 100 ns to a hop's 1,700 to 2,800,
and 70 to 160 ns to a border's 4,300 to 4,700. A packet that has to wait also scans 16 queues, which was not timed.

## The toll

Windows take away the drops that raised a link's cost, so we expected to need a toll for quite short waits. That was wrong: it moved routes that were better left alone.

| Tolled wait | Goodput, seeds 1 to 3 | On a shared channel, seed 1 | Its handover p99 |
|---|---|---|---|
| 50 ms | 695, 574, 1,040 | 359 | 984 ms |
| 150 ms | 735, 632, 935 | 304 | 623 ms |
| **300 ms** | 707, 646, 928 | 441 | 45 ms |

## What failed

- **The reckoned queue crept.** It runs a 256th slow on purpose. Once windows held the real queue steady, it grew by 4 ms a second until it dropped packets. The margin is now left out while senders are flagged but not dropped.
- **Old leads stayed.** A phone that uses exactly its share never pays off a lead from a crowded moment. Twelve downloads stalled for 418 ms at p99, and for 94 once such a lead faded.
- **Windows wound up.** While losses or a quiet link held a sender back, its window grew to 130 segments, and then took seconds to fall. The border now measures what the sender has in flight, and falls straight to that.
- **Room for each duplicate acknowledgement** kept the queue full during a repair. It is now given only when they carry no flag.
- **A flag from one packet ahead** caught any burst of three. One of four BBR connections sat at the least window, with 255 kbit/s to the others' 393.
- **A least window of two segments** met delayed acknowledgements, and gave a flood 1.12 shares.
- **Starvation came back.** To make room for windows, shares now fall from a wait of 300 ms, not 200. One of 200 phones then starved in 2 runs of 16, losing its repeats to the limit on waits. Lowering that limit for busy phones from 500 to 400 ms ended it, also for 280 phones.
- **Clearing the flag corrupted wrapped IPv4 packets,** by restoring their old header length. The simulator could not show it, nor a test with one border. A download got 811 kbit/s, and the system test now has two borders.
- **Connections without SACK lost fast retransmit.** Their sender needs three duplicate acknowledgements with one window. A window of three segments gives two, and the room added for each duplicate changes the window.
  With 1% loss on 2 Mbit/s, one run of 18 s on real daemons had 24 timeouts, 1 fast recovery and 1,330 kbit/s. They are now left alone, which gave 2, 27 and 1,770.

The lab's TCP had counted segments on the wire, and ignored the window. It now sends bytes' numbers and a scaled window, which grows from 64 kB as Linux's does.

## What the window does not slow

These are slowed by marks and drops alone:

- UDP, which includes QUIC; uploads; traffic between phones; and packets that ask for less than best effort.
- Multipath TCP, and TCP with signed headers or without selective acknowledgements (SACK).
- A connection whose handshake the border's present daemon did not see, or which it has forgotten. It keeps the 16,384 that were used last.
- A phone whose share is over 10 Mbit/s.
