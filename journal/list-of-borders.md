# The list of borders, in place of an election

## The problem

0.4.0 kept a phone's public address by letting one border in a fragment carry everything. That left the other providers idle, took 5 s to fail over,
and had to guess: a standby cannot tell a slow restart from a split, nor which side of a merge has more connections. Most of this journal's `bug-*`
files about borders mend that guess, and two faults were still open.

Once each connection keeps its own exit, going back to a better border breaks nothing, and nobody has to agree on anything. Each router needs only
to know which borders there are, and how each is doing.

## How the news travels

A silent provider is noticed in 0.6 s, and a new connection must work within 2 s. So the news has about a second for 60 hops.

The times are for 40 changes along 60 hops that each lose 20% of their frames, in virtual time. The burst is 300 notices of 40 bytes, posted 5 ms earlier.

| Way | Quiet: median, worst | Behind a burst | Verdict |
|---|---|---|---|
| As a notice, as the election did | 184, 215 ms | 780, 850 ms | It queues behind bans and surveys. Every flap of an uplink is also written to 1,200 flash disks. |
| **A flood of its own: unicast, acknowledged, not saved** | 186, 212 ms | 189, 294 ms | Chosen |
| In the mesh's batches, beside the route to the border | Not built | | It would need no acknowledgments, but a batch waits 8 to 50 ms at each hop of a busy district. |
| A Babel prefix for each border | Not built | | 256 more routes would move at every link's failure, to say what the route to the border already does. |

The links' own delay is 150 ms of that. I had expected notices to be slow even when quiet, since they wait for each receipt. They are not: a hop
passes one on without waiting for its own receipt to arrive.

A standing belongs to one run of a daemon, so nothing has to order two runs, or be kept on a disk. Whether a border lives is not flooded at all:
the route to it says so. Three rules came from thinking about what could stay for ever, or go missing:

- A neighbour is told only of borders in reach, and of fresh news. Otherwise routers that restart in turn would hand a dead border's standing back and forth. [That later changed](border-speaks-first.md#a-router-that-starts-in-a-split).
- Routers forget a lost border at slightly different moments. One that still remembers would see no news at the merge, and pass nothing on. So a border that returns after half that time is news again.
- What a neighbour is owed outlasts its link, so a flap costs nothing. A new neighbour costs 14 bytes for each border, beside 21 for each router.

## How soon new connections move

| Fault | Measured | Time |
|---|---|---|
| The uplink's cable is pulled | Three real daemons, one run | 0.10 s |
| The border loses power | The same | 0.36 s |
| The provider falls silent | The same | 0.61 s |
| The border loses power: the last router within 10 hops | 181 idle routers in virtual time, 12 seeds | median 0.82 s, worst 0.95 |
| The same, within 60 hops | The same | median 1.15 s, worst 1.51 |

The election waited 5 s by design. In a simulated `rush` of 300 routers with six borders, `connection_kept` held while two of them lost power, and while two lost their providers.

## Doubt, and loss

Four missed checks are enough to steer new connections away, since that costs nothing if it is wrong. They are not enough to end old ones. An uplink that loses half
of its pings misses four in a row every few seconds, and behind a queue of over 0.6 s no answer counted at all. So there is a second verdict, **silent**: twelve checks with no sign of life,
however late. Any one sign clears it, and a connection is ended only after 30 s of it, which is 200 checks. Two exceptions keep a guess from costing anything:

- A gateway that has never answered cannot fall silent. It may just ignore pings, and its idle connections would be ended as soon as a better border came back.
- Silence loses nothing while no other border works.

## The default route

Hosts behind a stock Babel router, and all phones while there is one border, follow the default route. If every border announced it alike, a metered provider with
a low preference would get that traffic. So a border that another outranks announces one step worse: a last resort, or nothing. That replaced the border's name in the
route's origin, and the timer by which a router kept to it.

## IPv6

A provider routes the prefix to one border, or a few. The others' checks fail for ever, which looks the same as a gateway that ignores pings, and so each stayed a last resort and an alert.
The evidence that tells them apart is another border whose checks pass. A border that has seen one offers no IPv6 until a check of its own passes. The price: if the prefix then moves
to a border whose gateway ignores pings, that border needs `uplink_check` to find out.
