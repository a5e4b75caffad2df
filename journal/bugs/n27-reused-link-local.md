# N27: links that reused a link-local address never came up

**Found by** the routing and outside testers (models), with tunnels that each number their ends `fe80::1` and `fe80::2`.

**Cause.** A packet from the address of any of the router's interfaces was taken for its own.

**Fix.** Own packets are known by the router's id. An interface puts that in every Hello once its address is heard as a sender's. A neighbour with the same address on the same link is listed and logged.

**Cost.** 18 bytes in each Hello of such an interface.

**Tests.** `tests/unit/babel/addresses_test.cpp`, and the last of `tests/system/test_odd_links.py`.
