# How a lamppost reaches the internet itself

## The problem

Every router had a default route, but its only sources were the gateway's addresses, which every router has. So answers ended at the border: 0 of 5 pings and 0 of 5 lookups in each family.
A lamppost had no clock, no packages and no resolver, though the daemon's own message recommends a resolver on each router.

## Options

These were weighed by argument, and only the last was built. The numbers are for 1,200 routers and leases of an hour.

| Option | For | Against |
|---|---|---|
| Lease each router a pool address | Nothing new in the data plane or at the border | 2,400 renewals an hour, each flooded and written to flash, and 1,200 more locations. A router takes a tiny pool's last addresses, can lose a conflict and change address, and has none until it is ready. Counts, `history`, the lab's checks and the guards would each need to tell a router from a phone. |
| Reserve a part of the pool, and index it by seat or by a hash | No leases | Seats move, and 1,200 ids hashed into 4,096 places collide 176 times. It changes which addresses are leasable, which breaks running leases. |
| Send from the management address | Routes exist | It is IPv6 alone, private and off by default. Most providers have only IPv4. |
| A proxy or a tunnel to the border | No routing | Every program must be set up for it, and it ties a lamppost to one border. |
| Make the addresses from the router's id, and route them by its anchor | No state, no message, no conflict of its own | Chosen. It needs 24 bits of IPv4 that nobody uses. |

The id is already unique, since of two routers with one id, one gives it up. For IPv4 only `240.0.0.0/8` is free of providers, LANs and pools. Linux has taken it for ordinary addresses since 2008, and it never leaves the district, since it is
forwarded in BPF and translated at the border. For IPv6 the gateway's /64 is routed to the district already, and is no phone's.

## How it is routed

A hash map leads from an id to an anchor, and the anchor to its next hop, as for a phone. The map changes only when a router comes into reach or goes out of it, so a change of next hop costs nothing more, and an idle district nothing at all.
The programs take an outbound address for a place in the pool that no phone has. So its packets are paced, held to best effort, guarded at the border and given their way out by the very code that serves phones. All routers together count as one phone for a fair share.

The kernel's default route now leads to `tidemesh0`, and no longer to a neighbour. So it does not change with the next hop either.

## Choosing the source

The kernel must use an outbound address for the internet, and never toward a phone, which may not answer it. So the default route names it, and nothing else picks it: IPv4's has host scope, and IPv6's is deprecated.
Address labels could have kept the management address as the source toward private networks, but they had just been removed, and one rule is easier to state.

## What is left

- A tunnel that is bound to no interface, and whose own line loses its default route, now has a way through the mesh. At the border that it would leave by, the guard drops its packets, as a phone's. To a second border that follows a peer's changes of address, as WireGuard does, it could come up inside the mesh. That was not tried.
- Stock Babel routers hear no route to these addresses.
