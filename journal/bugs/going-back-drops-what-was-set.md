# Going back drops what was set

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A switch back to 0.5.1 drops every value from `set` with no warning, so phones get past a portal that was set that way.

**Cause,** by reading. 0.5.1 knows no settings among the records, and nothing refuses such a switch.

**Test.** `test_a_portal_from_set_outlasts_the_way_back` expects the failure.
