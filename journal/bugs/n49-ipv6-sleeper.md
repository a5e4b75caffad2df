# N49: an IPv6-only phone that slept past its lease never got another

**Found by** the clients tester (a model), on real daemons.

**How it showed.** The phone woke with no prefix. Its solicitations for the gateway were answered, but no lease or advertisement came.

**Cause.** Linux still had its default router, so it sent no router solicitation. It asked for the gateway from its link-local address, and only a source in the pool counted as a wish for a lease.

**Fix.** Asking for the gateway from a link-local address counts as a solicitation. A phone that has a lease gets an advertisement for it, at most one a second, since it may have missed the last.
An association alone does not count: a silent phone may have a lease across a split, and a second prefix would break its connections.

**Cost.** One more advertisement whenever a phone checks that its gateway is there, as for ARP already.

**Tests.** `NdTest.APhoneWhosePrefixRanOutGetsALeaseOnceItSendsWithoutOne`, `NdTest.APhoneThatMissedItsPrefixIsToldWhenItAsksForTheGateway` and `test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another`.

**The fix broke a phone that crosses a split.** The tester of the client fixes (a model) found it. Linux checks a gateway that it knows from its link-local address, whether or not it has a prefix.
So an awake phone whose lease was across a split got a second prefix, and its first ran out under its open flows. Such a check, which is unicast, no longer counts.
[Nor does a search by multicast](router-probe-brings-a-second-prefix.md). The test is `NdTest.AStrangerGetsNoLeaseByCheckingTheGatewayOrSearchingForIt`.

**Two gaps, found by reading.** For a while the check still counted at a router that had seen the lease end. A phone that woke elsewhere with its neighbour cache then got no lease, and one that had renewed across a split could get a second.
The sign is now the packet that causes the check: one for beyond the link, from a link-local address. An idle phone gets its lease only once it sends such a packet, which is lost.
`test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another_elsewhere` shows the first gap, and the first unit test above both.
