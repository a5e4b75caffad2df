# With its hints full, a router ends no lost connection

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** Once a router's phones have 16,384 connections, a further one is never reset if its border dies, even while it sends.

**Cause,** by reading. Only a hint can time a wait. With no room for one, a segment tours, and its refusal is thrown away. Idle connections keep their places for two hours.

**Test.** `test_a_connection_is_ended_though_idle_ones_have_all_its_routers_hints` expects the failure.
