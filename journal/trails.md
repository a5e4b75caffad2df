# Hard handovers, and trails

## The problem

A roam off a dead router has nobody to turn its packets, and the slowest 1% of such gaps took 1.4 to 1.6 s against a
target of 1 s. Every router hurried such a location on, which cost urgent batches all over the district for as long as
phones kept leaving dead routers.

## Retraction was the harm

Until a dead router's route is retracted, packets for its phones still travel to its neighbours, which are a few hops
from the new router and hear of the roam within tens of milliseconds. Retraction made the far source drop them, until the
flood had come all the way.

Nothing requires that. A router's feasibility distance outlives its route, and stays above that of its last next hop, so
forwarding there cannot loop. Only the rule for host routes needs care: with no route, a router takes that anchor's
locations from anyone, so the trail is dropped as soon as it installs one. Only routers where a trail ends now hurry.

| `storm`, simulator, hard handover p50 | Before | With trails and quieter repair |
|---|---|---|
| `--routers 600 --seed 101` | 208 ms | 51 ms |
| `--phones 6000 --seed 101`, `--full-probes 2000` | 126 ms | 35 ms |

The cost is that packets for a router that has gone cross the mesh before they are dropped, for five minutes.

## What the slowest 1% really are

The p99 hardly moved, and we had expected it to. In 16 storms of 120 to 600 routers, in three shapes, 64 of the listed
gaps were over 1 s. In every one the phone had been reached within 200 ms. A gap ends only when delivery stays up for a
second, so a router or link that dies up to 1 s *after* the roam adds its whole reroute: 1 s plus about 0.45 s, and more
if a second fault follows. The p99 of those storms was 0.1 to 1.4 s, and over 1 s in four of them; at full size it
was 1.4 to 2.1 s.

Only reroutes under 200 ms would change that. We considered, and did not build, suspecting a link after about 140 ms
and routing round it while it is still up. A daemon that is 35 ms late would then set off searches, which is the feedback
that overloads real processes.

On an ordinary day the slowest were of two kinds. A restarted uplink announced the default route after 0.6 s, and
dropped the answers until it had its host routes; it now waits until it has caught up. We first took those for a
starting router used as transit, and keep traffic off such a router for 10 s too, though no measured gap was traced to
that. The others are roams *to* a router that is still catching up, which hosts nobody until it has. With the uplink's wait, and a
quicker catch-up, the p99 of `day --seconds 60 --seed 101` fell from 1.94 s to 0.67 s at d45a3f0, and the worst gap was 1.4 s.

## Two faults in trails

Both were found by fault tests, and neither could show in a short run with one fault.

- **A restart lost packets for 3 s, once in 20 independent checks.** The sweep that ends old trails went by the time of the retraction. But that field holds the time at which the route was gained, until its search has failed. So a route that was over five minutes old lost its trail if the sweep came in those 200 ms.
- **A loop of 10 s.** A paused router's kernel sent packets to a neighbour that had just lost power and started again. That one learnt the same route from the routers behind the paused one, and the trails then kept the ring closed. A fresh start waits 750 ms for its neighbours to notice, which a paused one never does. It now
  also leaves no trail for 3 s, so such a loop ends with the retraction. The default route's trail has no such rule, and would need an uplink to be lost as well.
