# Restarting without a gap

## The problem

A new daemon emptied the kernel's tables, and hosted nobody until it had caught up. In four simulated days of 100
routers with 20 restarts and no other fault, its phones lost 1.50 s at the median and 1.59 s at worst. In the scenario
`restarts-without-a-gap`, where the border restarts too and some daemons stay away for longer, they lost up to 3.6 s.

Three things took the packets away, and all had to go: the new daemon's flush; the neighbours, which dropped a route
the moment its next hop fell silent; and the retraction of the default route, which emptied every router's table.

## The loops

Quick starts also showed loops of up to 118 ms. One, traced on a grid of 15 routers:

| ms | What happens |
|---|---|
| 0 | Router 9 starts, 100 ms after it died. Its neighbours are 6, 10 and 12. |
| 23 | Router 12 notices the new id, and moves its route to router 3 onto 13, which goes through 10 and then 9. That is feasible. |
| 49 | Router 9 has no feasibility distance, and takes 12's route: 9, 12, 13, 10, 9. |
| 73 | Router 9 hears a shorter route from 6, which ends this loop. |
| 138 | Router 10 notices the start at last. |

Babel's prefix routes already waited out this moment, and the routes to routers did not. A daemon that starts with no
distances now installs none for the same time. It still selects and advertises them, so a district that starts from cold
converges as before. In 16 runs of 20 such starts each, 13 had loops without the wait, and none with it.

## Options

Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| How do the old tables last? | Pin the BPF maps, and edit them in place | It needs a BPF file system or `CAP_SYS_ADMIN`, the same anchor numbers, and the same layout, so it fails at an upgrade, which is the commonest restart. |
| | Fill a second set, and swap the programs | Chosen. The kernel holds both for some seconds. |
| How do neighbours know to go on? | A notice before stopping, as in RFC 3623 | A crash sends none. |
| | Keep the id, and resume the sessions | The logs, their numbers and the streams would all have to survive. |
| | They need not know: a lost route keeps its last next hop | Chosen. Trails did this already, everywhere but at the failed link. Rerouting is not delayed, so a real death costs no more than before, apart from 10 s of wasted air. |
| What keeps trails from looping? | Wait until the retractions have spread | It rests on a timeout. |
| | Hand the feasibility distances on, in a file | Chosen. It costs one `pwrite` for each route that is advertised. |
| How does a neighbour know that they were? | A flag in a packet | It would do. |
| | Count the id on by 2 | Chosen. The router also knows its earlier selves by it. |

While the old tables forward, the new daemon must advertise no route but its own. It would otherwise draw packets onto
next hops that it has not chosen, and vouch for host routes that are not in effect.

## What went wrong

- **One restart in twenty still cost a second.** The search for the dead id moves next hops all over the district. A new
  next hop that does not vouch for a host route has it held, and rechecked. The route was then lost before the answer
  came, which ended the recheck, so the address stayed dropped. Rechecks now go on along the trail, and the worst of 312
  samples fell from 1,030 ms to 20.
- **A trail used to end when a location came for its router.** With a restarting router as the only way through, one roam
  beyond it would have cut off every phone there. Now only that address is dropped.
- **The guess was that hostapd's list would give the new daemon its phones in time.** The simulator always has that list,
  and showed no gap. Real daemons with no hostapd lost up to 12 datagrams in a row at the swap, in 10 of 22 tests, while
  they asked their phones again. Taking the phones from the table cured that, but the explorer then found a phone that was
  routed on credit, and so is in no table. The file now lists what is delivered.
- **The shaper's classes are numbered by the daemon.** A new one would have set one neighbour's pace on another's class,
  so it sets none until the swap.

## Measured

All at `892a18f`. `restart_ms` is the longest run of lost probes, 10 ms apart. "Alone" means that the scenario's cuts, fades
and power losses were taken out.

| `generate day` | Engine | Samples | Median | Worst |
|---|---|---|---|---|
| `--seed 902 --seconds 40 --restarts 20`, alone | `sim`, 1,200 routers | 80 | 0 | 0 |
| The same, with its faults | `sim`, 1,200 routers | 80 | 0 | 140 ms |
| `--routers 60 --phones 1200 --seconds 40 --restarts 10 --seed 903`, alone | `procs` | 36 | 0 | 0 |

In the second run, six samples passed 50 ms, at two moments. Each moment is that of a link's fade, of 132 and 77 ms. The
first link ends at the probes' uplink; that the second lay on their path was not checked.

## What keeps packets flowing meanwhile

| Meanwhile | What keeps packets flowing |
|---|---|
| A phone checks its gateway, or another phone | Once ARP or neighbour discovery has waited 0.6 s for a daemon, the kernel answers. So the phone's first or second retry is answered. It answers ARP only for phones that it delivers to, or for the gateway from an address outside the pool. It answers neighbour discovery for both of the gateway's IPv6 addresses. |
| A phone beyond the router renews or roams | A new location would stop the packets on a trail. So a neighbour takes none from a restarting router until it has the route, or 1 s after the takeover. |
| A route looks for another way to the silent router | It takes a direct link that loses over 10% of attempts only once the router has been heard there. So does a default route, for a link to the border. |
| A link carries more than `link_kbps` | Both ends keep its pace. |
| A neighbour restarts too | Both take over 1.5 s after they meet, if that is within 3.5 s of their starts. |

The restart file changes at every roam and is never synced, which is why it is kept off disks. It counts only if `tidemesh0` has its random mark, which `ip link show tidemesh0` shows as the alias.
With plain routes there is no file, and the alias has the router's id. For one to three minutes after a change of id, the alias ends with the old one, as `after 004242`.

## Not done

The netlink back end and plain routes restart as before. The first would need a second set of 120,000 kernel routes, and
the second has many origins for one prefix, so its trails could loop.
