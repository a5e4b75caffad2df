# The map stays green when its router is gone

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** If the router that serves the live map falls silent, the page keeps its last verdict for minutes. Only its time stamp stops.

**Cause,** by reading. The page's `fetch` has no deadline, and the next refresh waits for it.

**Test.** `test_the_map_says_that_it_is_out_of_date_once_its_router_falls_silent` expects the failure.
