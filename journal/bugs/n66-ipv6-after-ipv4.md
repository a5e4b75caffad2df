# N66: a phone that had turned IPv4 off was never renewed

**Found by** the clients tester (a model), on real daemons.

**How it showed.** A dual-stack phone released its lease and went on with IPv6 alone. Its new lease and prefix ran out under an open connection.

**Cause.** Any sign of IPv4, the RELEASE included, left renewals to DHCP for the rest of the visit.

**Fix.** That evidence is checked when it matters. With 2/5 of the lease left, such a phone is asked by ARP. If it shows no IPv4 after that, it is renewed as an IPv6-only phone is.
Clearing the evidence at a RELEASE would have missed a phone that turns IPv4 off without one.

**Cost.** A few ARP requests to a dual-stack phone that is late with its renewal. The first IPv6 renewal comes one advertisement later.

**Test.** `NdTest.RenewsForAPhoneThatHasTurnedIpv4OffAndNoOther`.
