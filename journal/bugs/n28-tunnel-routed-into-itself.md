# N28: an uplink's tunnel was routed into itself

**Found by** the outside tester (a model). With its own default route at metric 3003, as dhcpcd gives, a router sent its tunnel's packets into the tunnel.

**Cause.** Babel's default route was in the main table at metric 2048.

**Fix.** It is there at metric 2,000,000,000. Phones' packets use table 116, as before.

**Cost.** A router with a default route of its own now always uses that for its own packets. While it has none, the tunnel's packets still take the mesh's route.

**Test.** `test_a_tunnels_own_packets_keep_to_the_routers_own_default_route` in `tests/system/test_kernel_drift.py`.
