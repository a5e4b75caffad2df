# A cheaper lab, and where its time goes

**The problem.** In a full-size `storm` at 454b8996, the lab took about 9.7 of 32 cores before the cut, and every run was void. Its report gave only means over the whole run.

The report now has [a row for each five seconds](../docs/procs-engine.md#where-the-time-goes). A profile divided the lab's cores so:

| Part | Cores | Whose |
|---|---|---|
| The kernel, in the carriers' calls | 6.1 | About two thirds the routers': filters, IP and UDP, and waking the daemon |
| BPF programs | 0.8 | The routers' |
| Links, phones and probes | 1.6 | The lab's |
| Caretakers and the usher | 1.2 | The lab's |

## Chores

Each caretaker woke ten times a second to parse its daemon's events as JSON, and posted each to a carrier by itself. It read the whole file at every sync, and `/proc/PID/status` every second.

| Change | Why it is as strict |
|---|---|
| From time 0, a pinned run reads a quiet daemon's events twice a second, and posts them together | Each carries its own time. The socket is drained at a kill and at the end. |
| They wait 500 ms in the daemon too | Only at routers that the scenario never kills or pauses |
| Events about addresses are scanned in place | The list of fields is the daemon's own, and any other line goes to the parser. |
| A sync on an `O_APPEND` descriptor reads from the last whole page | If that page differs, or the descriptor can write elsewhere, the whole file is compared. |
| Peak memory is read at a kill and at the end | The kernel keeps the peak. |
| A daemon's wait is read twice a second | The worst second is now sought in twice as many places. |

With 150 daemons on four cores, the same daemon in both, the caretakers' share of the samples fell from 4.8% to 1.1%, and the usher's from 0.65% to 0.25%. That was without the second change, and the others were not measured apart.
At full size, at 5be4ad14, the two take 0.3 cores. That run's daemons also synced less often.

## The tick fed on itself

The tick was twice the daemons' mean wait for a core, from 0.5 to 2 ms. But a tick wakes all of its frames' daemons at once, so a longer one makes them wait longer. At full size frames were 2.4 ms late at p99, with 11 cores idle.
It is now lengthened only while under a tenth of the cores are idle.

| `ferry`, 150 daemons on four shared cores, one run each | Frames late, p99 | Mean wait | Gap: p50, p99 | Carriers |
|---|---|---|---|---|
| By the wait | 2.1 ms | 0.55 ms | 13.6, 41.1 ms | 1.05 cores |
| 0.5 ms | 0.6 ms | 0.44 ms | 10.7, 36.4 ms | 1.11 cores |

**This gain is the lab's, not the router's.** Gaps from before e7e107d3 cannot be compared with later ones.

At full size the short tick takes the carriers from 7.4 to 9.3 cores, while those are to spare.

## Daemons are no longer pinned

With 15 cores idle, a daemon that ran 10 ms in a second could wait 200 ms on its own core. Daemons now use every core, in slices of 0.3 ms, so that few wait behind another's long turn. Linux before 6.12 ignores the slice.
Each row is seconds 15 to 25 of `ferry --seed 56002` on 1,200 daemons, one valid run each:

| Daemons | The host took | Wait in a second, ms: half, 90%, most | Gap, ms: p50, p99 |
|---|---|---|---|
| Pinned until they wait | 0.8 cores | 33, 68, 189 | 11.2, 56.8 |
| Free | 4.1 cores | 48, 87, 284 | 12.6, 85.4 |
| **Free, in short slices** | 1.0 cores | 7, 15, 99 | 11.1, 54.1 |

The daemons took 12.0 cores in the first and the last, and the carriers 9.3 and 10.0. The host spoilt the second run, so the two changes' gains are not known apart. The gap hardly moved, and no cut was tried.

## What stands in the way

A frame costs 25 to 30 µs at full size, nearly all of it in cold caches: no function takes over 2% of the machine. So the carriers get cheaper mainly when routers send less. With no roams at all they take 4.6 cores.

| Option | Outcome |
|---|---|
| Prefetch the next frame and its site; flat tables of plugs, stations and phones | Kept. The profile gave these 0.4 cores in all, and the gain was not measured. |
| Veth pairs and a packet ring in place of TAPs | Not built. It would save `read`, `epoll` and the TAP's queue, 4% of a busy core, and add a second pass through the kernel's receive path. |
| `io_uring` | Not built. Entering the kernel is 1% of the carriers' time. |
| Date a forwarded frame from when it was due | Not built. It would take the lab's lateness out of the gap, but also out of sight. |
