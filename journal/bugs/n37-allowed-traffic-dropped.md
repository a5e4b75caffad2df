# N37: allowed traffic was dropped

**Found by** the clients tester (a model), in three ways.

| What was lost | Cause | Fix |
|---|---|---|
| Fragments and "packet too big" for a resolver or an open port | They have no port to judge by. | Later fragments pass there, and so do errors from the gateway's address, which no phone may send from. |
| Questions to a resolver on the border's LAN, or its answers | A public address got no entry, and the LAN's interface did not forward IPv4. | Every resolver and portal has an entry. `lan_in` lets only their packets to phones be forwarded. |
| "Fragmentation needed" from a router with a default route of its own | The error had no source when it was routed, so it missed the phones' table. | Errors take the address of the interface that the packet came in by. `mesh_in` hands a packet that will draw one to `tidemesh0`, which has the gateway's. |

A firewall mark would also have steered the errors. It was not tried, since a tunnel's outer packet can inherit a mark.

**Cost.** One more address, one sysctl, a route lookup for each packet that is longer than the router's narrowest link, and a filter on a border's LAN interface.

**Guessed wrongly.** That this could not work for IPv6, which has no such sysctl. Linux picks an IPv6 error's source from the incoming interface anyway, so those packets are now handed over too.
The test is `test_packet_too_big_keeps_off_a_routers_own_default_route`.

**With `management`.** An IPv6 error for a sender with a private address still followed the router's own default route, as the tester of these fixes (a model) found. `tidemesh0` has the management address too,
and Linux preferred it as the source, since both are private. Two address labels now make every other private address count as public on `tidemesh0` alone. That test's `private-with-management` case shows it.
Moving the address to `lo` was not tried: each route to another router would then need a preferred source, which the kernel refuses or strips whenever the address is missing.

**Still open.** If `ipv6` and `management` are both public or both private, Linux takes whichever shares more bits with the sender. No label helps there without changing the source of the router's own connections.
The `public-management` case expects that failure.
A packet that comes by multipoint GRE is not handed over. A LAN interface with no Ethernet header needs forwarding turned on by the operator. A router that has the gateway's address in a subnet of its own sends errors as before.

**Tests.** The last four of `tests/system/test_guards_fail_closed.py`.

## What the fix broke

The tester of the kernel fixes (a model) found these. Their tests are in `tests/system/test_beside_other_settings.py`.

**The LAN.** The first fix turned the interface's forwarding on, and had `lan_in` drop the rest. That also dropped broadcasts, multicasts and frames for a macvlan guest. When the operator set `ip_forward=1` later, the daemon put its old 0 back.
When they turned the interface's own forwarding on, the daemon could not tell, and went on dropping. Now the daemon leaves that setting alone, and `lan_in` drops nothing: it hands answers to `tidemesh0`, which forwards.
So a firewall sees them come in by `tidemesh0`, and NAT toward such a LAN needs the operator to turn forwarding on, as in 0.3.0.

**Two leads,** by reading, which tests confirmed. A LAN router's "fragmentation needed" was dropped; an error now passes if the packet that it quotes was for a host that phones may reach.
And an open prefix was answered only by the interface toward its first address. The daemon now goes by every route into it. On a border with an IPv4 range in `open_prefixes`, each look lists the IPv4 routes for that,
which with the `netlink` back end includes every phone's; not measured. A route with several next hops is still seen only if it leads to the first address.

**The source address.** The first fix gave each mesh interface the gateway's address, of link scope. The kernel picks such an address for every route of link scope, not only for errors. So the router's own broadcasts, multicasts and on-link packets on a mesh cable
came from the gateway's address. Leaving out interfaces that have an address brought the old bug back there, and did not help the others. The address is now on `tidemesh0` alone, which has no such routes.

**A provider with the gateway's address.** The clients tester (a model) found that a border went `doubtful`, and lost IPv4 for seconds at a time, if its provider's gateway was 100.64.0.1 and its own address a /32 or a peer's. 0.3.0 did not.
With that address on `tidemesh0`, the kernel dropped the provider's ARP requests and pings as its own. The daemon had looked only at its subnets. It now also asks the kernel, for each interface with an IPv4 address,
whether the address is on that link or is its way to the internet. That costs two lookups for each address at a thorough look. The test is `test_a_provider_may_have_the_gateways_address`.
A route that is added later with `onlink`, and no host route, is still refused by the kernel, and nothing announces it beforehand. That case is expected to fail.

The same refusal could end a provider's service for good: when its link flapped, the route went, the daemon gave `tidemesh0` the address, and the route could not be put back. That was found by reading.
The daemon now remembers such a provider until it stops. The test is `test_such_a_providers_route_can_be_put_back`.

Two ways to allow a first `onlink` route were weighed and not built. Without the address's `local` route, programs that bind to each of a host's addresses would fail.
Without the address while the uplink has no route, every border whose uplink is down would lose its ICMP errors.

The clients tester (a model) found that a border with `access` still loses IPv4 to such a provider, as 0.3.0 does. Its access interface must have the address, so that is open:
`test_such_a_provider_serves_a_border_with_phones` is expected to fail.
