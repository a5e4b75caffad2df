# The internet reaches phones by an IPv6 tunnel beside the uplink

**Found by** the clients tester (a model), on real daemons. 0.3.0 has it too.

**How it showed.** With IPv6 by a tunnel, set up as the docs said, an outside host opened connections to a phone and to the border's inner address.

**Cause.** `border.nft` filtered only what came in by the uplink, and no document said so.

**Fix.** The file has a third setting, `outside`, for the interfaces by which the internet comes in. The operator must add the tunnel to it, since the file cannot tell a tunnel from a LAN that may reach phones. The docs say so beside `2000::/3`.

**Test.** `test_the_firewall_lets_only_answers_in_by_a_tunnel`. With the file as it is shipped, that is expected to fail, so the bug stays among the known issues.
