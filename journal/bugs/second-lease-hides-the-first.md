# A lease for IPv6 hid the address that a phone was using

**Found by** the short audit, once, on seed 1 (`roam_reached.probe`). It reported one packet, but the phone got none for 9 s, until a merge.

**How it showed.** A dual-stack phone crossed a split. The new side still had its address as another phone's, whose release it had not heard, for under 2 s more. That claim lapsed, and the phone still had no route.

**Cause.** A loser is not thrown off for a claim that is about to lapse. That wait outlasted the second for which a router solicitation waits for DHCP, so the phone was given a lease for IPv6.
A request for a new lease says that the phone has no address. So the router forgot the one in use, and probed only for the new one.

**Fix.** Neighbour discovery asks for no lease while a phone that has shown IPv4 uses an address that only others claim. The phone is thrown off, or the claim lapses and it keeps its address.

**Cost.** Such a phone has no IPv6 until then. Where no access point can throw it off, that is until its next DHCP request.

**What failed.** At first the rule covered a conflict's loser too, which then got no other prefix. `test_the_loser_of_a_conflict_deprecates_its_prefix_and_gets_another` caught that, and so did a tester (a model), with a phone that had turned IPv4 off.

**Test.** `Unleased.ADualStackPhoneThatWaitsForAnOldClaimToLapseGetsItsRouteAndNoSecondLease`.
