# NAT in the lab

**The problem.** The lab's internet followed a download to whichever uplink it had last heard from. No real provider does that. On real daemons behind two providers, a walking download was reset, while the lab
said that every promise held.

| Option | Why |
|---|---|
| Real masquerading in each uplink's namespace | Only one engine could do it. The kernel's connection tracking also follows TCP's sequence numbers, and the modelled download counts segments. |
| Translate addresses and ports in a modelled provider | Routers never see the far side of a NAT, so the rewriting would test only itself. |
| **Tie each connection to the uplink of its first packet, and reset it if one comes by another** | Chosen. That is all that a router can do wrong, and it is the same code on both engines. |

Probes had no connections: each direction had ports of its own, and downstream ones came unasked. With `nat`, a call's two directions share one pair of ports, and any other downstream series answers the phone's newest
connection. A sampled roam opens one 450 ms beforehand. Without `nat`, frames and random draws are as they were, so no earlier figure moves.

**A first count was misleading.** It took every upstream probe for a connection, and gave 2 resets in 4,012. Nearly all of those end with their first packet, and cannot be reset. Only calls, downloads and background flows count now.

## What the routing of 0.4.0 does

Simulated, with 300 routers, 6,000 phones and 50 s, on seeds 4101 to 4103. A connection that is reset starts again, and counts again. Every other promise held.

| Workload | Resets, of connections | p99 gap, ms |
|---|---|---|
| `rush` | 15 of 72, 14 of 67, 13 of 66 | 29, 33, 41 |
| `storm` | 12 of 36, 6 of 26, 3 of 23 | 68, 74, 80 |
| `day` | 0 of 24, 0 of 20, 1 of 21 | 22, 28, 32 |

So one connection in five is reset within a minute of a rush. `walk-between-providers` loses all three of its connections at the middle of a line, on both engines.

## Left for when routers keep exits

- Generated workloads and the explorer should have `nat` by default.
- `roam_reached` still expects a call's packets to leave by any uplink that is near. It must let a call wait 30 s for its own.
- A phone does not yet act on an ICMP error that ends a connection.
- A download on the kernel's TCP stops at its first reset.
