# IPv6 by a tunnel takes the shared line

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `uplink_kbps` does not share IPv6 that comes by a tunnel over the same line, so one phone can take nearly all of it.

**Cause,** by reading. A packet waits only if it came in by the uplink itself, or if a lookup in the programs names the uplink.

**Test.** `test_ipv6_that_comes_by_a_tunnel_takes_its_turn_on_a_shared_uplink` expects the failure.
