# `port_blocks` erases the operator's traffic class

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `port_blocks` erases a traffic class that your own rules give phones' packets by `meta priority`.

**Cause,** by reading. The priority holds the block's number, and is then set to 0 for every packet.

**Test.** `test_port_blocks_leave_the_operators_traffic_class` expects the failure.
