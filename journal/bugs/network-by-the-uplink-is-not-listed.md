# An opened network beyond the uplink, or by two next hops, is not announced

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** One of two borders had a route to an office, and had opened it. Phones nearer the other border could not connect to it.

**Cause,** by reading. `read_nearby` skips routes by the uplink's gateway, and routes with several next hops, which name no one interface.

**Test.** `test_an_office_that_one_border_has_opened_is_reached_beside_another` expects the failure.
