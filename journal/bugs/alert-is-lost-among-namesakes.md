# An alert is lost among routers with one name

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `TidemeshAccessDown` misses a dead access interface if another router has the same name, as those from one image do.

**Cause,** by reading. `/targets` gives the bare name as `instance`, and the rule takes the maximum by `instance`.

**Test.** `test_a_dead_access_interface_rings_among_routers_with_one_name` expects the failure.
