# An idle phone with no prefix gets a second lease across a split

**Open. Found by** the clients tester (a model), on real daemons. A phone had a tentative DHCP lease, whose prefix it ignored as Android does. It crossed a split and idled for 10 s.
It then got a second lease for IPv6, and its IPv4 stopped for 0.7 s when it next renewed. It kept its address. 0.3.0 gives it no second lease.

**Cause.** A listed station that has shown no address is [asked for its prefix](prefix-rests-on-one-frame.md), and this one has none.

**Why it stays.** The router cannot tell it from a phone that has only IPv6 and has given up soliciting: both are silent, and both answer from a link-local address. ARP cannot ask for an address that the router does not know.
Without the question, that other phone has no service at all.

Asking only stations that have solicited here, or came while the daemon was away, would spare the phone that crosses a split. But a phone that gave up at one router and roams to the next with no loss of carrier
does not solicit again, and would have no service for good. That is worse than the pause, so it was not built.

**Test.** `UnleasedExpectedToFail.AnIdlePhoneWithALeaseAcrossASplitAndNoPrefixGetsNoSecondLease`.
