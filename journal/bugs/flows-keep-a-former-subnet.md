# Flows stay with the uplink's former subnet

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A border's default route moved to a new subnet, and its old address stayed on the uplink, unrouted. New flows worked. After 50 s an older UDP flow was still dead, and a TCP connection had not been reset.

**Cause,** by reading. `Tracking::set_public_addresses` gives up only an address that has left the interface.

**Test.** `test_a_flow_follows_the_default_route_to_the_uplinks_new_subnet` expects the failure.
