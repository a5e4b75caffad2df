# N30: phones reached private hosts on a border's mesh cable

**Found by** the clients tester (a model). A phone opened port 22 of a switch on the cable between a border and its uplinks, in both families.

**Cause.** The guard passed whatever left by a mesh interface. A border hands phones' packets to its main table, which has the cable's own subnet.

**Fix.** The guard judges by the route: its next hop must be link-local, and its metric one of the daemon's. That also closes a subnet inside the pool, and a route from a router advertisement.

The same tester suspected that a GRE interface has no guard, since the program read the packet at the start of the frame. On Linux 6.1 that was wrong for point-to-point GRE, GRE over IPv6 and SIT, which 0.3.0 guards. It was right for
multipoint GRE, which leaves its outer header on. The programs now find the packet from its own length. WireGuard itself was not run; a TUN device stands for it.

**Cost.** Phones no longer reach such subnets, unless a border lists them in `open_prefixes`. An operator's own route through a link-local address on a mesh interface, at metric 2048, is still taken for Babel's.

**Tests.** `test_a_subnet_on_a_mesh_interface_is_no_part_of_the_mesh` in `tests/system/test_guards_fail_closed.py`, and `tests/system/test_tunnels.py`, of which only the multipoint test fails on 0.3.0.
