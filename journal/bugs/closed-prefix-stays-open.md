# A closed prefix stays open to old connections

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A host in the uplink's own public subnet that is taken out of `open_prefixes` stays open to the connections that it has.

**Cause,** by reading. Only the firewall knows the uplink's subnets, and it first accepts what is established.

**Test.** `test_a_host_beside_the_uplink_that_is_closed_again_hears_no_more_of_an_old_connection` expects the failure.
