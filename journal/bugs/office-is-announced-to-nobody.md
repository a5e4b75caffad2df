# An opened office beyond the uplink, or by two next hops, was announced to nobody

**Found by** a tester (a model), on real daemons. A phone near another border could open no connection to it.

**Cause.** The list of a border's networks skipped every route by an interface with a role, and every route that names no single interface.

**Fix.** It has each next hop of such a route, and private networks that have a route of their own by the uplink. Public ones there are left out, since every border reaches them.

**Cost.** A provider's private resolver, to which only one border has a route of its own, is now reached by that border alone.

**Test.** `test_an_office_that_one_border_has_opened_is_reached_beside_another`.

**A regression,** found by a tester (a model): a provider's route to 10.0.0.0/8 then drew the traffic for an office at another border. A route by the uplink
now counts only if it lies within an opened prefix. The test is `test_a_providers_route_to_a_private_range_hides_no_office_at_another_border`.
