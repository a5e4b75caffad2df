# Packets for a phone that has left can loop until its lease is gone

**Open. Found by** a model, by reading, and then shown in the simulator.

**How it shows.** [Two links heal together](freed-locations-cross-on-two-links.md), and leave routers with different retired locations for one address. Within the minutes for which they keep them, a third fragment joins,
whose clock lags. It brings a running lease on that address, whose phone has left. Packets for the address then loop until the claim is freed and the locations are retired again: 35 s with leases of 20 s.

**Cause.** The claim brings back whichever location each router has. Its own location is from the lagging clock, and loses to both. If the phone were still there, its router would publish a later one, which would end the loop.
So no phone loses its own packets, but the loop takes room on its links.

**Considered, and not built.** Bringing back only a location that is no older than the claim. A sleeper's may be [far older](long-stay-sleeper-is-retired.md), and a lagging side's stamps are older than any.
A location would have to name its claim, which changes the protocol.

**Test,** expected to fail: `running-claim-revives-crossed-locations`, which loops on 19 of 20 seeds.
