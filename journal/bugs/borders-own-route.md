# A border had no working route of its own

**Found by** the tester who played an engineer (a model). pppd never got its default route back. A border's resolver went on asking by a dead provider. A border with only IPv4 had no IPv6.

**Cause.** The mesh's default route was in the main table, where pppd took it for another's. It ranked behind a dead one, and went in both families if either worked.

**Fix.** It is in table 117, on every router. A border uses it for its own packets alone while it carries phones. In a family that is down or silent, rules put it ahead of the main table's default route, for packets that have no source yet.
A mere doubt does not do that, since a gateway may only be ignoring pings, and an unbound tunnel would then run through itself.

**Tests.** `test_borders_own_route.py` and `test_ppp.py`.
