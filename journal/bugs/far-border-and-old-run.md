# A far border, and a border's old run

## New connections took a far border

A repair discounts metrics, and a distance never rises within a seqno. So a lamppost saw a border four hops away at 58, and one two hops away at 70, for up to two minutes.

- **Rank a repaired route last,** as for witnesses. Not built: only the routers whose next hop changed know of the repair, and a repaired border may still be the nearest.
- **Ask for a new seqno.** Chosen. Whoever understates a border's distance by three quarters of a hop asks, if what it advertises would beat its own best border. Nobody asks to replace a seqno under 2 s old, which bounds the rate.

The first try also demanded that margin over the best border. It passed the unit test and failed on real daemons: the router that understated most advertised 23, beside a border at 35.

In one simulated storm of 300 routers and 6,000 phones (seed 77, 30 s) there were 22 requests in all. The control share went from 7.5% to 7.6%, with other changes in between. Larger districts were not measured.

## A loop of 1.7 s in a rolling restart

The first guess was that the check took a guess and its second sending for a loop. The loop was real.
A restarted border has two anchors for a moment. A router that lost its route to the new one went back to the old, whose route led to a neighbour that used the new. The old route then went too, and its trail kept the loop.

Packets now follow the later run's trail. They go back only if it has none, or if the other run still has a route after a second, since a router may have heard of the two in the wrong order.

## A rolling restart, again

The sanitized build's explorer seed 335 restarts 16 routers in five seconds. It broke a promise on five of six runs with other dice, for two reasons.

- **A reset.** A call began while restarts hid every border, so it left by the default route and had no exit. New flows now keep to the last best border for a few seconds. That alone ended the resets.
- **A loop** remained in two of the six. The likely cause is that a restarting neighbour brought back the route to a border's old run, which then counted as the latest. A run that another continues is now ignored, and ten runs of ten held.

clang and GCC draw slightly different scenarios from one explorer seed, which is why only one build met this.
