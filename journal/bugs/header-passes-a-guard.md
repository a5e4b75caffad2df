# An IPv6 header took a packet past a guard

**Found by** the phones tester (a model). An empty option header took a datagram to another phone's DHCP client.

**Cause.** The guards read no port behind such a header. Most then refuse the packet, but this one refuses only a port that it sees.

**Fix.** A packet for the district with an option header, a routing header or a second fragment header is dropped, as one with IPv4 options is. They still pass to the internet. A walk of the headers would cost every program verifier steps.

**Test.** `test_every_guard_holds`.
