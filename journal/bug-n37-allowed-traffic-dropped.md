# N37: allowed traffic was dropped

**Found by** the clients tester (a model), in three ways.

| What was lost | Cause | Fix |
|---|---|---|
| Fragments and "packet too big" for a resolver or an open port | They have no port to judge by. | Later fragments pass there, and so do errors from the gateway's address, which no phone may send from. |
| Questions to a resolver on the border's LAN, or its answers | A public address got no entry, and the LAN's interface did not forward IPv4. | Every resolver and portal has an entry. The interface forwards, behind `lan_in`, which passes only their packets to phones. |
| "Fragmentation needed" from a router with a default route of its own | The error had no source when it was routed, so it missed the phones' table. | Each mesh interface has the gateway's address, of link scope, and errors take the address of the interface that the packet came in by. |

A firewall mark would also have steered the errors. It was not tried, since a tunnel's outer packet can inherit a mark.

**Cost.** One more address on each mesh interface, one sysctl, and a filter on a border's LAN interface.

**Still open.** IPv6 errors still follow a router's own IPv6 default route. A LAN interface with no Ethernet header needs forwarding turned on by the operator. A router that has the gateway's address in a subnet of its own sends errors as before.

**Tests.** The last three of `tests/system/test_guards_fail_closed.py`.
