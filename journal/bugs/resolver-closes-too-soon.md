# A border closes a resolver that running leases name

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A private resolver was replaced while a lamppost was cut off for longer than `lease_s`. After the merge, a phone whose fresh lease named the old one got no answers from it.

**Cause,** by reading. `Told::review` counts `lease_s` from the border's own change, though other routers may name the resolver later.

**Test.** `test_a_resolver_stays_open_while_a_lamppost_across_a_split_has_named_it` expects the failure.
