# A listener is not told that its border's tracking was flushed

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** After `conntrack -F` at a running border, a phone that only listens gets neither its pushes nor a reset.

**Cause,** by reading. Routers prod only when a border's epoch changes, which takes a boot or a lost address. The sweep drops an open connection's binding and tells nobody.

**Test.** `test_a_listener_is_told_once_its_borders_tracking_is_flushed` expects the failure.
