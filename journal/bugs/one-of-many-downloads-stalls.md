# Some of a phone's many downloads stalled for minutes

**Found in** `crowd`, where a phone with dozens of downloads had some that never resumed after a roam. They had stopped before it.

**Cause.** 32 connections at TCP's least window need more room than a phone's queue has, so about half of their packets are dropped. Drops went by the phone alone.
A sender's one repeat after a timeout was as likely to be lost as a packet of a busy connection, and each loss doubled its pause. Of 32 that began together, 15 had got nothing 19 s later.

**Fix.** The outlet remembers when each flow last had a packet through. A packet may wait longer by a quarter of that pause, and its phone's lead counts for three eighths of it less.
The pause counts up to 2.4 s, and the packet is charged as usual. A [rule for paused flows](downloads-in-a-rush.md) had been [given up](../sharing-by-phone.md) because its table forgot them first.

One phone's longest stall in seconds, simulated, over two full links of 2 Mbit/s in a row, with six roams. Each cell is the range of four seeds.

| Its downloads; other phones | Before | By the time since a drop | **By the pause** | By the pause, only while a queue is free |
|---|---|---|---|---|
| 8; 4 | 6.5 to never | 1.4 to 2.5 | 1.4 to 1.6 | |
| 32; 0 | 10 to never | 1.8 to 2.7 | 1.1 to 1.7 | |
| 32; 4 | never | never | 3.2 to 3.8 | |
| 64; 4 | never | never | 5.7 to 7.0 | |
| 8; 19 | 16 to never | | 3.7 to 7.5 | never |
| 32; 19 | never | never | 16 to never | |
| Advantage of 32 connections in `crowd --routers 100 --wired`, two seeds | 1.18, 1.05 | | 1.49, 1.45 | 1.33, 1.34 |

**What failed.** Noting each flow's first drop helps only at the link that dropped. The next full link has seen no drop, and loses the repeat. A pause looks the same at every hop.
Half and twice the quarter both did worse, as did a quarter and a half in place of three eighths.

**Cost.** Where 17 to 50 phones share queues, one with many connections now gets about 1.5 shares, and the target is 1.25. The last column, in `bench/alternatives/pauses-only-with-a-free-queue.patch`,
gives back only a part of that, and leaves downloads dead. With up to 13 phones the advantage is 1.05 at most. `rush` did not change.

**What is TCP's own.** A share of 60 kbit/s gives each of 32 connections one packet in 6 s. Their senders repeat faster than that until losses have slowed them, so `crowd` still has stalls that outlast a download.
The lab calls a stall endless if the download's time runs out 2 s or more into it.

**Tests.** `none-of-many-downloads-stalls`, `FairDrop.AFlowThatHasPausedGetsPastItsPhonesBusyOnes`, and for the shares `FairDrop.APhoneGainsNoShareByUsingEachPortOnce`.
