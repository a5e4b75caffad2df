# A phone with only IPv6 lost a firm lease that it was using

**Found by** a tester (a model), on real daemons.

**How it showed.** The phone had a firm lease and an open flow on one side of a split, and got a second, tentative prefix on a visit to the other. Another phone named the first address there. At the merge that tentative claim took the address, and the flow died, though the phone answered every probe.

**Cause.** The later lease makes the first seem unused, so it stands only if the phone answers from it. A phone with no IPv4 answers from its link-local address, and the daemon does not see the packets that the kernel forwards. So `Challenges::on_sighting` never hears of it.

**Fix.** [Only a RELEASE makes a winner give way](guess-ends-a-lease.md), which has the cost.

**Test.** `test_a_winner_with_only_ipv6_keeps_the_lease_that_it_is_using`.
