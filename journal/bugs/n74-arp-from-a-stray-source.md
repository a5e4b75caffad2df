# N74: ARP was answered from addresses that the documents said never get an answer

**Found by** the clients tester (a model), on real daemons.

**How it showed.** A phone with a lease asked for the gateway from 192.168.1.7, and from another phone's address, and was answered.

**Cause.** The document was wrong. Linux asks from the source of the packet that is waiting, which may be a stray, and silence would hold up the packets from the phone's own address, against the brief's promise that a roaming phone keeps its connections.
The answer gives the phone no route and no claim, and the kernel drops the stray packet.

**Fix.** docs/phones.md gives both exceptions. The code is unchanged, so the tester's case still reports the answers.

**Test.** `ArpTest.AStraySourceFindsOnlyTheGatewayAndOnlyForAGuest` holds the code to the exception for sources outside the pool. It passed before, too.

**The kernel's stand-in had no such exception,** so such a phone lost 31 of 120 of its own packets in a restart. The tester of the client fixes (a model) found it. The kernel now answers a request for the gateway from any address outside the pool.
It cannot look a phone up by MAC address, so a station with no lease gets that answer too, as it does for IPv6. The test is `test_a_phone_that_asks_from_a_stray_source_finds_the_gateway_in_a_restart`.
