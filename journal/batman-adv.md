# Measuring batman-adv

Community networks roam on batman-adv, so a comparison with Babel daemons alone chose easy rivals. It is a kernel
module, which the lab cannot run. `bench/batman` boots Debian's kernel in the radio tests' emulated machine. That
machine's clock counts instructions, so its figures hold on a busy host, but its one processor allows only a small mesh.
[The comparison](../docs/comparison.md#batman-adv) has the results.

## The first measurement was unfair

A rough script, with 0.4.0, changed only `orig_interval`, down to 100 ms. It used FIFO queues of 100 ms and no NAT.
Times are the median and the worst in ms, of 60 roams or 16 cuts.

| System | Gap, idle | Gap, full | Lost a roam, idle and full | Outage at a cut | Control, bytes/s |
|---|---|---|---|---|---|
| tidemesh 0.4.0 | 4, 9 | 4, 9 | 0, 0 | 65, 100 | 630 |
| IV, 1000 | 12, 20 | 11, 200 | 21, 19 | 4,875, 10,354 | 714 |
| IV, 250 | 11, 21 | 17, 154 | 12, 14 | 1,200, 2,734 | 2,576 |
| IV, 100 | 11, 20 | 14, 100 | 11, 11 | 460, 1,230 | 6,248 |
| V, 1000 | 11, 815 | 14, 947 | 19, 22 | 4,650, 5,040 | 647 |
| V, 250 | 11, 311 | 18, 325 | 13, 13 | 1,217, 1,454 | 2,120 |
| V, 100 | 13, 191 | 24, 192 | 9, 12 | 529, 814 | 4,924 |

- **The gap counted replayed packets.** Counting only probes sent after the phone joined, the idle medians nearly tied.
  So the benchmark now reports both, and the longest silence too.
- **FIFO queues hurt only batman-adv,** since tidemesh paces downloads. On full links a fresh probe took 74 to 117 ms
  against 19, and 17 to 20 with fq_codel. Both systems now have fq_codel.
- **Aggregation was on.** It holds a router's announcements back at each hop. A quarter to a half of idle roams had a
  second silence of over 100 ms.

## The search

Seed 1, with 10 roams and 2 cuts, and with aggregation and bridge loop avoidance off. They were turned off together.
V was told the links' rate, and its `elp_interval` followed `orig_interval`, up to 500 ms.

| System | Worst silence, idle and full, ms | Lost a roam, idle and full | Outage at a cut, ms | Control, bytes/s |
|---|---|---|---|---|
| IV, 1000 | 990, 219 | 19, 7.1 | 4,807 | 689 |
| IV, 100 | 116, 120 | 7, 7.3 | 802 | 6,535 |
| IV, 40 | 70, 93 | 5.5, 6.5 | 242 | 15,152 |
| V, 1000 | 858, 969 | 26, 31 | 4,800 | 610 |
| V, 100 | 78, 178 | 5, 7.8 | 555 | 5,649 |
| V, 40 | 88, 92 | 5, 5.8 | 215 | 13,132 |
| tidemesh | 55, 69 | 0, 0 | 52 | 634 |

Both algorithms at 40 ms were kept, and IV at 1000 ms, which costs about as much air as tidemesh.
Not tried: `hop_penalty`, lossy links, a shared channel, more routers, and more than one phone that roams.

## A wrong guess

The first runs lost the phone's first datagram, and NAT was suspected. In fact batman-adv drops frames for a gateway
that it has not yet announced, and with fixed addresses the gateway had never spoken. Phones now ping first.
