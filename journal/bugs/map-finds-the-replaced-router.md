# The map's search finds the router that was replaced

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** The map's search can say that a router is off, if it has replaced one with the same name that is not yet forgotten.

**Cause,** by reading. `search` takes the first match, which is the one with the lower id.

**Test.** `test_a_search_finds_the_router_that_has_replaced_one_with_its_name` expects the failure.
