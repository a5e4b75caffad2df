# N49: an IPv6-only phone that slept past its lease never got another

**Found by** the clients tester (a model), on real daemons.

**How it showed.** The phone woke with no prefix. Its solicitations for the gateway were answered, but no lease or advertisement came.

**Cause.** Linux still had its default router, so it sent no router solicitation. It asked for the gateway from its link-local address, and only a source in the pool counted as a wish for a lease.

**Fix.** Asking for the gateway from a link-local address counts as a solicitation. A phone that has a lease gets an advertisement for it, at most one a second, since it may have missed the last.
An association alone does not count: a silent phone may have a lease across a split, and a second prefix would break its connections.

**Cost.** One more advertisement whenever a phone checks that its gateway is there, as for ARP already.

**Tests.** `NdTest.APhoneWhosePrefixRanOutGetsALeaseByAskingForTheGateway`, `NdTest.APhoneThatMissedItsPrefixIsToldWhenItAsksForTheGateway` and `test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another`.
