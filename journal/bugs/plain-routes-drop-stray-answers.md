# Plain routes drop answers that come by another border

**Found by** a tester (a model), on real daemons.

**How it showed.** With `routes = "plain"`, IPv6 answers are dropped if the provider sends them to another border than the flow's exit.

**Cause.** `may_stray` asks whether the address has a host entry. With plain routes only a router's own phones have one.

**Fix.** `is_for_phone` knows both kinds of route. The two other places that made the same test ask it too: whether a packet is for a router's own address inside the pool, and ARP's stand-in while no daemon runs.

**Cost.** One more lookup, for an address of the pool that has no host entry.

**Test.** `test_with_plain_routes_ipv6_may_come_back_by_another_border`.
