# A null route for a bogon made a working uplink `down`

**Found by** the clients tester (a model). With `ip route add blackhole 192.88.99.0/24` on the border, nobody had internet.

**Cause.** The border judges a family by the route to one address. It had chosen 192.88.99.1 and 2000:: because nobody uses them, and lists of bogons have them for the same reason.

**Fix.** It asks about unused addresses in AS112's networks, which the internet routes: 192.175.48.254 and 2620:4f:8000::. Nothing is sent there.

**Broken again.** The tester of the border fixes (a model) found that a local AS112 node, or a null route for its network, then did the same. The border now asks about addresses in three unrelated networks. If the first two disagree, the third decides.
`test_no_single_network_decides_about_the_uplink` shows it.

**Cost.** Two or three lookups in place of one. Routes of the operator's that cover two of the three would still decide for their family.

**Test.** `test_null_routes_for_bogons_leave_the_uplink_in_use` in `tests/system/test_way_out.py`.
