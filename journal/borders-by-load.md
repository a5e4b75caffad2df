# Choosing borders by load

## The problem

Every new connection took the best border. A crowd beside an idle uplink got half of what was there, and `crowd` got 16 to 45% of its
[optimum](crowd-capacity.md). The result is in [the manual](../docs/exits.md#by-load).

## Choices

These were argued, and only the winner was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is load? | The rate that one more phone would get. The fair queue already counts what a phone that always wanted more would have had, and all bytes over that count is the number of such phones. | Use is 100% under one download as under fifty. The wait stops growing at about 200 ms. |
| How does it travel? | A scout to the border and back, on demand. | Route metrics never rise within a seqno, and describe the way up, while downloads come down by routes of their own. A flood of links' loads costs every router. |
| How is a herd avoided? | Weights, drawn in the kernel. | The least loaded border would get every connection until the next report. |
| What is drawn? | The phone. | By connection, a phone with 32 has a share of every way, and one page loads from six addresses. |
| What is bulk? | TCP, since the exit is fixed by the first packet. | UDP to port 443 is QUIC, but calls use that port too. |
| A provider's rate? | Found from handshakes that queue. | A setting is missing or wrong on most borders. The uplink's check pings the gateway, which is often before the queue. |

## Small districts

The row is near, quay, lamp, far, with 2 Mbit/s links and the crowd at quay. Simulated totals are in kbit/s.

| | Before | After |
|---|---|---|
| 24 downloads start in one second, in an idle district | 1,963 | 3,882 |
| Eight phones; the near provider has 500 kbit/s | 508 | 2,310 |
| Eight phones; the far provider has 300 kbit/s | 2,083 | 2,288 |

On real daemons eight phones got 3,567 of about 3,700. All these had weights by the room's square.

A higher power might swing when connections are short, so 24 phones opened one every 1, 3 or 8 s. Powers 1, 2 and 4 gave 2,136, 2,241 and 2,279 at 1 s;
3,523, 3,508 and 3,505 at 3 s; and 4,104, 4,119 and 4,114 at 8 s. So it costs no goodput, but the weights themselves were not recorded, and the low first row was not traced.

## The weights

`crowd --routers 300`, simulated with only its first 190 phones, which include all that transfer. Cells are the total and the median phone, from one run each.

| Borders | Power of room | Of distance | 3601 | 3602 | 3603 | 3604 |
|---|---|---|---|---|---|---|
| 1 | | | 4,589; 17 | 8,100; 29 | 8,091; 32 | 5,073; 22 |
| 4 | 2 | 1 | 5,954; 24 | 9,211; 50 | 10,794; 51 | 6,202; 22 |
| 6 | 2 | 1 | 6,368; 24 | 8,898; 46 | 11,149; 51 | 6,293; 29 |
| **6** | **4** | **1** | 6,845; 30 | 9,180; 44 | 11,797; 62 | 6,126; 29 |
| 6 | 8 | 2 | 6,826; 29 | 8,879; 42 | 11,074; 56 | 6,026; 22 |

A first sweep ran, by mistake, without the fair queue's count, so that room came from a link's idle time alone. The chosen row then gave
6,683, 9,328, 11,366 and 6,517, which is no worse. So the count has no measured gain of its own.

With `--channel-kbps 6000` the total stays the same on average, and single seeds lose up to 9% or gain up to 14%. These runs broke promises both before and after.

| Borders, powers | 3601 | 3602 | 3603 | 3604 | 3605 | Mean |
|---|---|---|---|---|---|---|
| 1 | 2,818; 6 | 2,820; 15 | 3,512; 10 | 2,997; 9 | 3,130; 12 | 3,055; 10 |
| 4, 2, 1 | 2,460; 7 | 2,785; 14 | 3,480; 14 | 3,064; 11 | 3,676; 18 | 3,093; 13 |
| **6, 4, 1** | 2,856; 10 | 2,811; 14 | 3,197; 12 | 2,777; 11 | 3,580; 17 | 3,044; 13 |
| 6, 4, 4 | 3,083; 10 | 2,697; 14 | 3,388; 13 | 2,837; 10 | 3,689; 18 | 3,139; 13 |

## The whole crowd

With all 15,000 phones, simulated, one run each. The weights were chosen on these seeds, so they are not fresh. Every promise held in the three new rows.
Cells are the total, the median phone, and the p99 of every roam's gap in ms.

| | 3601 | 3602 | 3603 | 3604 | 3605 |
|---|---|---|---|---|---|
| [0.4.0](crowd-capacity.md), with no uploads or NAT | 3,549; 1.5; 39 | 6,065; 22; 34 | 6,974; 18; 46 | 4,252; 6; 24 | 8,684; 16; 52 |
| Shares by phone (375bfe42) | 4,307; 12; 109 | 7,548; 41; 50 | 8,376; 35; 58 | 5,119; 19; 48 | 10,130; 49; 44 |
| And borders by load | 5,050; 17; 105 | 8,308; 42; 39 | 10,808; 50; 74 | 5,344; 18; 49 | 12,512; 64; 49 |
| And the windows of b0c51c19 | 6,704; 30; 103 | 8,083; 41; 42 | 10,372; 54; 62 | 5,516; 24; 58 | 13,586; 71; 45 |
| The optimum | 26,407; 54 | 19,259; 115 | 35,366; 138 | 10,063; 52 | 25,452; 152 |

Alone, borders by load gave 1.17 times the total and 1.2 times the median, where a model had promised 1.6 and 2.1. Control traffic grew by 4 to 11%.
The last row has 1.5 times 0.4.0's total, which misses the target of 2.3. Its median phone meets the target of 3.5 times on three seeds, and has 36 to 56% of the optimum.
A phone with 32 connections got 2.1 times its neighbours both before and after, and 2.3 times in the last row.

## The rule as built

A way's **room** is what one more phone would get at its tightest link, in either direction, or at its provider. A border's weight is the fourth power of its room, over its distance.
So of two borders that are equally far, the one with twice the room gets 16 phones in 17. A phone's address decides where it falls, so all its connections take one border while the weights stay the same.
When they change, it may have connections from two public addresses, as after a roam. A paused or dead daemon leaves the last weights in force.

A provider's rate needs no setting. The border times phones' TCP handshakes, and takes the provider for full while all of them take 20 ms longer than is usual for their servers.
Its room is then what comes in, shared among the phones that get it and one more. A provider that drops without queueing, or lets handshakes pass its queue, is never seen to be full.

## What is left

The guess, which was not tested, is that the ways from several borders meet on the last links before the crowd. Then only second paths can help.
A second feasible next hop is not enough for those. A router installs a phone's new location once its one next hop has it, so another neighbour may still send the packet back.
Packets on a second path would have to name the router that they are for.
