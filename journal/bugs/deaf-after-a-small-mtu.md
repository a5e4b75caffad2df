# After a moment's small MTU, a router heard no Hellos

**Found by** the paths tester (a model). A link's MTU was under 1,280 for an instant. It lived on by unicast, but never came back from its next outage.

**Cause.** Linux takes IPv6 off such an interface, with its multicast groups. The daemon's next look found the link as it had been, and so did not join Babel's group again.

**Fix.** A notice of so small an MTU counts as a break of the link, as one of its going down does.

**Cost.** None.

**Test.** `test_hellos_are_heard_after_an_mtu_too_small_for_ipv6`.
