# What wakes a router in the ferry

**The problem.** On 1,200 real daemons, a storm with no roams took 11.5 cores and the ferry 20, so [the cut](where-the-time-goes.md) had too few left.
**The aim of much cheaper routers is not met.** The changes here take about a fifth of the wake-ups, and 5% of the daemons' time.

## The count

A throwaway patch named the cause of each turn. These are the mean router's wake-ups in a second.

| Cause | 80 real daemons: `ferry` | Its tail, with no roams | Simulated on 1,200: `storm`'s ferry |
|---|---|---|---|
| The look for routine packets | 13.2 | 13.6 | 11.0 |
| Its own batch | 8.5 | 2.5 | 8.9 |
| A bare Hello | 0.2 | 3.2 | 3.9 |
| A batch by unicast, a request for one, or the wait to ask | 1.4 | 5.2 | 8.7 |
| Roams, and hostapd's listings | 9.3 | 4.4 | 9.8 |
| Echoes, gauges and digests | 4.0 | 1.0 | 2.7 |
| Threads that end, and hostapd's `PONG` | 2.8 | 2.7 | Not simulated |
| All, with the rest | 43.4 | 36.9 | 47.6 |

The first guess had been that Hellos and acknowledgements wake a daemon. They already did not.

## What each change gained

**A. A repair no longer doubles the Hellos.** Any long unicast doubled them for a second, since bulk is paced by the link's loss. In a ferry the batches are long, so every repair did.
Now only bulk does, and a repair on a link that batches fill. Without that exception, `Stream.KeepsToItsShareOfALossyLink` failed.

**B. A batch that is due within a third of its interval goes now,** unless news is rare. [An earlier trial](event-loop.md#a-third-of-the-processor) held batches back until the next wake-up, which slowed the news.
Sending early does not, and the tempo still keeps the mean interval.

| Simulated, one run each | Wake-ups | Frames sent | Frames heard | Lease known, max |
|---|---|---|---|---|
| 1,200 routers, seconds 5 to 19 of `storm --seed 88101`: before | 864,000 | 500,000 | 1,812,000 | 1.15 s |
| A, without its exception | 837,000 | 461,000 | 1,605,000 | 1.20 s |
| A and B | 694,000 | 545,000 | 1,811,000 | 1.05 s |
| 200 routers, `storm --seed 9101`: before; A and B | 304,000; 254,000 | 174,000; 172,000 | 545,000; 541,000 | 1.13; 1.12 s |
| The same, seed 9102 | 320,000; 263,000 | 180,000; 180,000 | 565,000; 561,000 | 1.11; 1.23 s |
| 200 routers, `arrivals --seed 9103` | 210,000; 166,000 | 126,000; 125,000 | 426,000; 428,000 | 0.75; 0.72 s |

The full-size runs have only six to eight leases that were timed. In the counted budget, a roam fell from 26.3 wake-ups to 21.6.

On real daemons, three builds shared one `ferry` of 60 routers, in three labs with the places rotated. The machine was overloaded. Each figure is a daemon's second.

| Build | Processor, ms | Sleeps of the loop |
|---|---|---|
| Without B and most of A, entered twice | 7.68, 7.68 | 41.3, 41.4 |
| A and B | 7.27 | 34.2 |

A does nothing at that size, where batches are short. The wake-ups that went were cheap ones, since they came just after another.

## B's cost in a long district

Just after the warm-up of 1,200 routers, on four seeds, B took 14 to 29% off the wake-ups. But frames sent changed by −1 to +20%.

Batches carry the district's longest route, and a longer one makes [more routers use unicast](multicast-flooding.md#long-sparse-districts). That figure remembers its peak in the cold start, and fades by only about 4 a second.
On one seed it began at 2,680 with B and 2,483 without, while routers' own longest routes differed by 2%. So B should cost this for about 45 s more after a cold start. Sending only batches with no route changes early made no difference.

The figure was still falling after a minute in both. A quicker fade, or a start that is not remembered, would save frames, and was not tried.

## What failed, or was not taken

| Option | Outcome |
|---|---|
| hostapd's events, listings and `PONG`s bring on no chores (280397e0) | Reverted: 15% more sleeps, and 4% more time. The likely cause is that the chores renew the filter's budget of 100 messages, so a long listing lost one and began again. |
| A monitor is reached with no atomic operation | Kept. The profile gave it 0.1 cores at full size, where every daemon has the lab's monitor. On 60 routers it showed no gain. |
| B only while the tempo's patience is over its interval | It kept 0 to 5% in place of 17 to 21%. Patience is often short even when news is plentiful. |
| Looks at files that find nothing wake nobody | Not built. It is 1.8 wake-ups a second, with warm caches. |
| Asking for each flow in place of listing connection tracking | Not built. Only a listing finds flows that the programs have lost. It takes 0.3 cores. |
| A slower flood, or requests that wait for the next batch | Leases would be known later. |

A wrong guess: three scenarios seemed to fail when rare news went early too, which is why B spares it. The lab had not been rebuilt, and lacked their fixes. B for all news was not tested again.

Flash wear was not worked on.
