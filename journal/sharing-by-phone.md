# Sharing a link by phone

## The problem

On real daemons, a phone with 32 connections took 84% of a link: 16 times each of three others. The manual promised eight at most.
The bulk lane was one FIFO, and a drop's chance was weighed by the flow's recent bytes, or an eighth of its phone's. But TCP's rate goes by the square root
of its loss, and a connection at its least window cannot slow at all. So no weighting of that kind gives equal shares. With hundreds of phones, random drops
also sent most of them into long timeouts.

## The options

| Option | Outcome |
|---|---|
| fq_codel, CAKE, DRR | The test kernel has none of them. |
| HTB leaves chosen by a hash of the phone | Not built. With 16 leaves, two of four phones collide a third of the time, and get half. |
| A leaf for each phone | Not built. Each class is a netlink request under a global lock, and phones come and go in seconds. |
| **16 leaves that the program assigns, and a lead for each phone** | Chosen |

The leaves keep one phone's wait from another. The *lead* decides the drops: it is what the phone has had, less what a phone that always wanted more was due.
With 16 phones or fewer it is the phone's own queue. With more it is a token bucket for each. Its rate needs the number of phones, which the program cannot count
without a loop over them. So the rate halves for each 33 ms by which the lane's wait is over a threshold, and the wait settles where it fits.

## The numbers

The outlet, the shaper's model and the lab's CUBIC, on one link of 1,900 kbit/s with a round trip of 46 ms, for 70 s. One phone has 32 connections. Each cell is one run, before and after.

| Phones | Its advantage | Phones with nothing for 10 s | Median wait, ms |
|---|---|---|---|
| 4 | 22; 1.01 | 0; 0 | 103; 41 |
| 100 | 29; 0.97 | 94; 0 | 241; 160 |
| 300 | 19; 0.86 | 299; 0 | 241; 572 |
| 4, with a flood for the 32 | 9.0; 1.00 | 0; 0 | 130; 29 |

Real daemons with the kernel's CUBIC gave the four phones 468, 464, 463 and 462 kbit/s.

Equal shares came at once, but they did not end starvation. At 6 kbit/s a lead of 15 packets is half a minute's share, and TCP spent it and then backed off.

| Rule, each on top of the last | Starved, of 300 |
|---|---|
| Leads, with waits of up to 600 ms | 149 |
| A paused *phone* is spared, and may join a longer wait. A paused flow had been, but its count was the lightest and so was forgotten first. | 47 |
| A phone that has had nothing for 2.5 s passes even when it is ahead | 0 |

Longer queues alone did nothing: with 1.5 s, 162 starved. With 1.5 s in place of 2.5, a flood among 200 phones got 1.47 shares, and not 1.23. Of 500 phones, 60 still starve.

## In a crowd

`crowd --routers 100`, simulated: one FIFO, then shares with [windows](slowing-without-loss.md).

| | Advantage of 32 connections | Starved | Median phone, kbit/s | Sum of the phones' rates |
|---|---|---|---|---|
| Seed 5, wired to one border | 16; 1.12 | 11; 0 | 45; 63 | 4,970; 5,490 |
| Seed 5, two borders | 22; 4.0 | 6; 0 | 62; 68 | 6,200; 5,850 |
| Seed 6, two borders | 14; 2.1 | 3; 0 | 48; 81 | 7,440; 6,740 |

**With several borders the target of 1.25 is missed.** In a trace of seed 5, each phone with 32 connections had some at both borders. It has a share of each link that they take, and the two are not equally full.

## What else failed

- Calls that overflowed the sparse lane each got a share of the bulk lane, which left a download 22 kbit/s beside 22 calls. Together they now have one share, and it gets 135.
- A lead outlived its queue, and dropped packets on a link with room. It now ends when the lane is empty.
- A policed sender uses the pace unevenly, so a pace of 128 kbit/s took 2.6 s to find a fast link. A drop now also counts as proof that the pace holds phones back.
