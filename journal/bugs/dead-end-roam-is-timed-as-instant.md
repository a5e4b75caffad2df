# A roam into a dead end is timed as instant

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `report` times a roam to a router that is cut off at a few milliseconds, however long the phone then has no internet.

**Cause,** by reading. A router that is cut off is the heir of all that it lost, so `Handover::repeat` confirms the roam to itself. An heir on the same side does the same.

**Test.** `test_a_roam_into_a_dead_end_is_unconfirmed` expects the failure.
