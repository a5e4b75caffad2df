# N49: an IPv6-only phone that slept past its lease never got another

**Found by** the clients tester (a model), on real daemons.

**How it showed.** The phone woke with no prefix. Its solicitations for the gateway were answered, but no lease or advertisement came.

**Cause.** Linux still had its default router, so it sent no router solicitation. It asked for the gateway from its link-local address, and only a source in the pool counted as a wish for a lease.

**Fix.** Asking for the gateway from a link-local address counts as a solicitation. A phone that has a lease gets an advertisement for it, at most one a second, since it may have missed the last.
An association alone does not count: a silent phone may have a lease across a split, and a second prefix would break its connections.

**Cost.** One more advertisement whenever a phone checks that its gateway is there, as for ARP already.

**Tests.** `NdTest.APhoneWhosePrefixRanOutGetsALeaseByAskingForTheGateway`, `NdTest.APhoneThatMissedItsPrefixIsToldWhenItAsksForTheGateway` and `test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another`.

**The fix broke a phone that crosses a split.** The tester of the client fixes (a model) found it. Linux checks a gateway that it knows from its link-local address, whether or not it has a prefix.
So an awake phone whose lease was across a split got a second prefix, and its first ran out under its open flows. Such a check, which is unicast, now counts only at a router that saw the phone's lease end (it remembers 8,192 phones, in RAM).
A search by multicast still counts anywhere. The test is `NdTest.AStrangerGetsALeaseBySearchingForTheGatewayButNotByCheckingIt`.
By reading, two gaps remain, with no test. A phone with no prefix that keeps its neighbour cache, and wakes at another router or a restarted one, gets no lease until it solicits or searches.
A phone that renewed across a split, and returns to the router where its lease seemed to end, can still get a second prefix.
