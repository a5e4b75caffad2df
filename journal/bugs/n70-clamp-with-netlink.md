# N70: with the netlink back end, TCP was clamped only to the phone's present link

**Found by** the clients tester (a model). A download from a server that ignores ICMP hung when the phone roamed behind a narrow tunnel.

**Cause.** `border.nft` clamps to the MTU of the route to the phone. Only with the `bpf` back end is that the hub, which has the least MTU.

**Fix.** A border gives its routes into the pool that MTU, if it is under 1,500.

**Cost.** A change of that MTU writes every such route again.

**Test.** `test_a_border_clamps_tcp_to_its_narrowest_link` in `tests/system/test_kernel_drift.py`.
