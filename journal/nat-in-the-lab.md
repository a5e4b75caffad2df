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

## Checking the whole promise

The first check saw only resets. It now also fails a connection that a router ends early, one that hangs for 40 s and is not ended, and a new one that takes over 2 s. A fault excuses nothing once the connection has
worked again. `tests/broken` has a break for each of the four.

**A wrong guess.** Real masquerading was ruled out above because the model counts segments. But connection tracking takes those for overlapping repeats, and passes them. So real borders now run on default settings, and the lab
compares public addresses and ports too. Downloads gained a handshake, a FIN and keepalives, and their segments shrank by 32 bytes, so their figures moved a little even without `nat`.

Three things are not held against a router, because it cannot know them. Each was added after the explorer had shown it:

- The last way out may be silent and yet work, so its connections need not be ended.
- A visit of under 2 s across a split does not restart the 30 s.
- A connection that has not worked since its border lost power need not get out. It must still be ended.

## What the explorer found in the first routers that kept exits

20 of 400 seeds failed. The fixes were made in rounds, so most gains were not measured one by one. Those 400 now pass. Of 600 other seeds of `--exits`, 16 failed before the last two rows, and 10 still do.
`tests/known` keeps a small case of most kinds.

| Cause | Fix |
|---|---|
| An untranslated flow waited until its provider was called silent, which takes 2 s. | It leaves at the first doubt. |
| A call crossed a split, and moved on before it was told from a new connection. The pause made it look new, and its held packets were sent by the wrong exit. | They are dropped. A pause of the phone's absence, or of the daemon's stall, does not count. |
| A daemon that started in a split knew no border beyond it. | Routers that the disk names, and exits that flows name, count as lost borders until they are met. |
| A phone that began DHCP at one router and ended it at another came back as one with no flows. | Not if it has a location elsewhere. |
| A call visited its border's side of a split, and its wait went on. | A pause of over 2 s before a roam restarts the wait. |
| A guess passed at a border that had seen only the first SYN. | A SYN alone lets no guess out. |
| A guess and its second sending crossed one link, which the lab took for a loop. | The wrapping tells them apart. |
| A flow began with no border in reach, left by the default route, and then took the best exit. | The borders are asked first. |
| A download inherited the wait of a router that its phone had left long before. | For TCP, a pause of over 8 s restarts the wait. |

**A wrong fix.** Holding a doubtful call's packets for 3 s kept its set incomplete, and with a full set nothing new got out for that long. They are now dropped at the first pause.

**What cannot be fixed.** A datagram does not say that it is from the middle of a call. So a fragment that has never heard of the call's border, or has only empty disks, must let it out within 2 s, as it would a new one.
The explorer therefore draws no NAT for a district that begins in pieces. The check still fails there, and `tests/known` has both cases.
