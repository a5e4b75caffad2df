# A socket got another public port if its peer spoke first

**Found by** the phones tester and the tester of specifications (both models). Two phones behind different borders could not call each other directly.

**Cause.** The early datagram was tracked as a flow of the border's own, and the phone's flow then clashed with it.

**Fix.** `uplink_in` looks for a socket of the border's, and the firewall refuses a new flow that has none, before it is tracked. nft's own `socket` would need one more module on every border.

**Cost.** A socket lookup for each IPv4 datagram from the uplink.

**Test.** `test_a_socket_keeps_its_public_port_when_its_peer_speaks_first`.

**The first fix missed three cases,** which the uplinks tester (a model) found. On a bridge, the firewall's first rule overwrote the verdict. With `br_netfilter`, `uplink_in` returned before it.
And no fragment was judged, though the joined datagram keeps the priority of its first. The test has all three, and each failed before.
