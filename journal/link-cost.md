# Link cost

Links lose 1 to 30% of attempts, and unicast gets four tries. A cost has to steer round bad links without making paths
long, and must not move while the link does not: each change is news for every route that crosses it.

## The formula

Shortest paths from 100 routers to all others, on the district of `generate ferry --seed 1` (1,200 routers), with the
links' true loss. Figures are means for a path.

| Cost | Hops | Transmissions | Packets lost |
|---|---|---|---|
| Hop count | 17.05 | 19.33 | 1.90% |
| ETX | 17.44 | 18.95 | 0.78% |
| Root of ETX | 17.06 | 18.76 | 1.06% |
| Root of ETX, times a penalty for loss that survives four tries | 17.06 | 18.76 | 1.06% |

We expected plain ETX to make paths much longer. It adds only 2%, and loses a quarter fewer packets, so we built it too
(e6ac16f). Handover p99 in the simulator, in ms, on `ferry` with 150 routers and `--settle 20`:

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Root of ETX, with the penalty | 31.6 | 32.4 | 30.3 | 29.8 |
| ETX | 32.5 | 32.0 | 32.9 | 30.6 |

The root stays, narrowly: it is 1 ms better on the figure that matters most, which four seeds do not firmly establish.
The penalty changes nothing in this district. It is there for worse links, which the root alone rates too kindly: at 50%
loss each way it would cost only as much as two clean hops, and lose 6% of packets.

## Keeping it still

Cost changes an hour on one link with steady loss, from `bench_babel_links`. The first two rows are 10 hours each, with
`kWindow` and `kSigmas` in `link_cost.cpp` changed. The last is 100 hours.

| Average over | Report a move of | 5% loss | 30% loss |
|---|---|---|---|
| 16 Hellos | 0.05 | 2,137 | 8,279 |
| 256 Hellos | 0.05 | 0.2 | 48 |
| 256 Hellos | 0.05 + 3 standard errors | 0.02 | 0.07 |

A fixed threshold is too tight for a bad link or too loose for a good one, since the noise depends on the loss. The price
is precision: at 30% loss the reported delivery may be off by 0.13.

## Flapping

Suppressing a flapping link, as BGP does, would delay a merge whenever that link is the only way. A damped link instead
comes up at once at the highest cost, so it is used only if nothing else is near. This was reasoned, not measured against
suppression.

## A link that turns bad

That stillness took up to two minutes to leave a link that had gone from no loss to 60%. A second average, of 32 Hellos,
now restarts the first when they part by 0.1 plus 4.5 standard errors, and a cost set from few Hellos is corrected once.
Changes an hour stay at 0.10 for 5% loss and 0.15 for 30% (`bench_babel_links 20`).

The test then passed, but on only 26 of 40 other seeds, and we blamed the average. The cause was the search for a shorter
route. It went 0 hops, which fails if the other neighbour routes through the searcher: 32 of 40 with 2 hops. It then
came back to the searcher, which granted its own wish: 38 of 40 once it no longer did.

## The first guess

A new link is taken to deliver 90%, and that stood until the average had moved far enough. On a link that loses 30% it could still stand
after 20 s, and catch-up, whose budget rests on it, then took up to 61% of the link. A guess that looks too high is now corrected
at 128 Hellos. Over 400 seeds catch-up takes 35 to 54%, with a median of 44%; the rest is the error of the sample.

The unit tests of that share, and of a link with a seventh of its stated rate, had passed on their one seed and failed on 31% and 15% of
others. They now bound quantiles over many seeds. On the slow link, news is over 1 s late for 15% of seeds, and was 5.7 s late for one
in 400. Treating a second request as congestion, once the link was known to be slow, changed nothing and was dropped.
