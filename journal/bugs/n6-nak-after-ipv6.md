# N6: a small fragment refused a firm lease, because IPv6 had asked first

**Found by** the promises and clients testers (each a model), apart.

**How it showed.** A dual-stack phone reconnected across a split. Its solicitation made a lease, and its DHCP client's request for its own address, over 1 s later, got a NAK.

**Cause.** The DHCP front end refused a second lease by itself, and so bypassed the granter's rule for small fragments.

**Fix.** The request is passed on. Only the granter refuses an address of the pool. The first lease is not ended, since the phone may be using its prefix; it runs out.

**Cost.** Such a phone ties up two addresses for one lease, and changes its IPv6 prefix.

**Test.** `NdTest.PassesOnALateRequestForALeaseThatIsUnknownHere`, which replaces a test that asserted the NAK.
