# Plain routes drop answers that come by another border

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With `routes = "plain"`, IPv6 answers are dropped if the provider sends them to another border than the flow's exit.

**Cause,** by reading. `may_stray` asks whether the address has a host entry. With plain routes only a router's own phones have one.

**Test.** `test_with_plain_routes_ipv6_may_come_back_by_another_border` expects the failure.
