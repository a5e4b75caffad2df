# A phone could send to another phone's DHCPv6 client

**Found by** the clients tester (a model), by reading the guard.

**How it showed.** A UDP packet for port 546 of another phone's global address was delivered, though the documents say that no phone may send to a DHCP client.

**Cause.** The guard knew only IPv4's port 68.

**Fix.** It drops port 546 in IPv6 as well. No cost is known.

**Test.** `test_a_phone_cannot_answer_for_the_router`.
