# `uplink_check` does not take the phones' route

**Found by** the clients tester (a model), on real daemons. 0.3.0 has it too. **Open.**

**How it showed.** Phones took the uplink by a rule, the border's own default route was on a LAN, and `uplink_check` named a host beyond the gateway. No check was answered, so the standby took over after an idle spell.

**Cause,** by reading. The ping names only its interface. With no route by it in the border's own tables, the kernel takes an IPv4 target for a neighbour, and finds no way to an IPv6 one.

**Not fixed.** To name the gateway, the daemon would have to build the IP header and choose the source itself, for every border's checks. That was not tried. A default route by the uplink in the main table, with a high metric, avoids it.

**Test.** `test_a_check_takes_the_route_that_phones_take` is expected to fail.
