# A resolver at the border's own address was not reached

**Found by** the clients tester (a model). `dns` named the border's LAN address, and phones' questions were dropped unless `open_ports` had 53.

**Cause.** The guard of the router's own addresses did not look at the list of resolvers.

**Fix.** On a border it passes DNS and ping to an own address that `dns` names, also inside `open_prefixes`. The border's other addresses stay closed.

**Cost.** One more table lookup for a packet to a border itself.

**Test.** `test_a_resolver_on_the_border_itself_is_reached_and_nothing_beside_it` in `tests/system/test_guards_fail_closed.py`.

**Incomplete at first.** The tester of the border fixes (a model) found the resolver still closed if `portal` named the same address, whose entry replaced the resolver's. An entry can now say both.
The test is `test_a_resolver_on_the_border_is_reached_at_the_portals_address`.
