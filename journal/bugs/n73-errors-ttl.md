# N73: "fragmentation needed" died on a path of over 64 hops

**Found by** the clients tester (a model), on a line of 68 routers.

**Cause.** `mesh_out` raised the TTL of a router's own packet only if it was for a phone or a management address.

**Fix.** It raises that of the router's own ICMP errors too.

**Cost.** None.

**Test.** `test_errors_about_phones_packets_keep_off_a_routers_own_default_route` in `tests/system/test_guards_fail_closed.py` checks the TTL with which the error arrives.
