# Showing where the bandwidth runs out

**Problem.** On real daemons of 0.4.0, a link that dropped 40% of phones' packets had a `link_quality` of 0.99, and the map
said that no router reported trouble. Quality counts Hellos, and the pacer lets Hellos pass its queue, so the better it
protects the mesh, the less the operator sees. The only sign was one counter for the whole router.

**Design.** The pacer already reads each link's counts whenever the router is awake. It hands the differences to a
`LoadMeter`, and every tool reads only that. There is no new timer, system call or periodic message. Queues of another design need only fill in a `Sample`.

| Question | Chosen | Others, and why not |
|---|---|---|
| Fold drops into `link_quality` and `cost`? | No: new properties for each direction | The lab reads `cost` as loss on the air, and would count a crowd's drops twice. The cures differ too: an aerial, or an uplink. |
| How to average | Two windows of 5 s | With fading sums, drops and bytes fade alike, so an idle link would keep its last share of drops for ever. |
| Drops in the metrics | Counters | A gauge of 10 s that is scraped every two minutes misses most of what happens. |
| Who reports a link in a survey | The lower id, and the other end only if it has sent something | Always both would double an idle district's links. |

These were settled by argument, and the losers were not built. Two routers may have a radio and a cable between them, so each end names such a link by the sum of its two addresses.

**A wrong guess.** The outlet reckons each packet's wait in order to drop, so that seemed to be the wait. A test
timed the packets themselves, with 3.2 Mbit/s offered to a 2 Mbit/s link in virtual time. From the 10th to the 20th second the meter said 210 ms, and the packets waited 147.
The outlet reckons 1/256 slow on purpose, so under a flood that never pauses the real queue drains by 4 ms a second while the reckoned one stands still.
The outlet now keeps that difference and leaves it out, and the test holds the two within 10 ms. What is dropped has not changed.

**Seen in the browser.** The first map drew a phone's path in white over the one link that the operator was looking for. A full or overloaded link now keeps its colour on the path.

**Cost.** `bench_survey 1200 7` and `1200 8` give 45 to 51 kB on the busiest link for an idle district's `topology`, where the manual had 39 to 50. A loaded district was not measured.
