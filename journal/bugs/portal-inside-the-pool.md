# A portal inside the pool's prefix is accepted, and no phone reaches it

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With the pool 10.0.0.0/8 and the manual's portal at 10.99.0.1, `--check` passed, and phones could not load the page.

**Cause,** by reading. Phones seek that address on their own link, and the gateway does not answer for it. `resolver_in` refuses such an address, but `read_garden_policy` does not.

**Test.** `test_a_portal_inside_the_pools_prefix_is_refused_or_reached` expects the failure.
