# K18: at a merge, a rival's location takes a firm phone's packets

**Mended since:** see [locations-name-their-phone.md](../locations-name-their-phone.md). This is the record of 0.4.0.

**Found by** the audit. The promises tester (a model) showed it on real daemons: a sleeper 10 hops of 20 ms from the merge got nothing for 0.77 s.

**Cause.** A location names no phone, and the later one wins. The firm phone's router takes the route back only when the rival's location has reached it.

**Tried, and undone.** A location on credit took the lowest version that beat those known. The squatter's scenario then lost nothing, and the tentative rival's lost as before.
But a phone that has crossed the split with a lease that is unknown there looks just like a squatter. At the merge its old router's location took its packets, for 0.35 s at a router eight hops of 20 ms away.
Such phones are far commoner than squatters, and no rule for versions can serve both.

These were reasoned through, and not built:

- Ordering by time for one phone, and by the claim's rank between two. That order has cycles, and routes are free of loops only because all routers have one order.
- Having the routers at the merge hold a rival's location back until the firm phone's router has published a later one. That may work for a tentative rival, whose claim shows the conflict. It stalls that router's whole log meanwhile.

**Tests,** expected to fail: `tests/known/squatter-takes-a-firm-route` and `tentative-rival-takes-a-firm-route`. Each loses nothing if the other phone has another address.
