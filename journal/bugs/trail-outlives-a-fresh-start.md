# Packets looped for 5 s after a neighbour lost power while an interface was down

**Found by** the explorer: seed 960027755. It was not tried on real daemons.

**How it showed.** A router's mesh interface was down for 4 s, and meanwhile its neighbour lost power and started again. Packets for a phone that had been at the neighbour then went back and forth between the two,
until 10 s after the interface had gone down.

**Cause.** A [trail](../../docs/mesh.md#trails) is safe only while the next router remembers its feasibility distances, so it ends when that one comes back with a fresh id. The router looked for that only under the neighbour's number.
An interface that goes down frees its neighbours' numbers, and this one came back under another. It then heard the route to its own earlier run from a table that had yet to be corrected, and left a trail the other way.

**Fix.** A router that comes up with a fresh id ends the trails of every silent neighbour with its hardware address. That also covers one that comes back by another link.

**Cost.** None. Those trails led to a router that had no route.

**Tests.** `neighbour-starts-afresh-while-an-interface-is-down` fails on 18 of 20 seeds without the fix, its own among them, and on none with it. `SilentNeighbours` has the rule.
