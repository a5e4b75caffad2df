# A call between two phones went one-way at the peer's border

**Found by** the uplinks tester (a model), on real daemons.

**How it showed.** Two phones with different exits called each other by their public addresses. One walked to the access point of the other's border, and none of its datagrams arrived.

**Cause.** `access_in` took that public address for the router's own, before any exit was chosen.

**Fix.** A datagram that the router's guard would drop is steered first. Its exit's guard still judges it.

**Cost.** None known.

**Test.** `test_a_call_goes_on_at_the_peers_own_border`.
