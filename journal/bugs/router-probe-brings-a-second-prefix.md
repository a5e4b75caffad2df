# A route lookup across a split brought a second prefix

**Found by** the clients tester (a model), on real daemons.

**How it showed.** A phone reassociated across a split, and a program called `connect()` on a UDP socket. The phone got a second prefix, and its first ran out.

**Cause.** Linux probes its router by a multicast solicitation from its link-local address, whether or not it has a prefix. [An earlier fix](n49-ipv6-sleeper.md) took that for a phone with none.

**Fix.** No solicitation for `fe80::1` asks for a new lease. After one by multicast, the router [asks the phone for its prefix](prefix-rests-on-one-frame.md).

**Cost.** Two frames for each such solicitation.

**Tests.** `NdTest.AStrangerGetsNoLeaseByCheckingTheGatewayOrSearchingForIt` and `NdTest.AStationThatIsAskedForItsPrefixGetsALeaseOnlyIfItHasNone`.
