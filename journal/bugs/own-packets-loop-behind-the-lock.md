# Routers' own packets looped while a driver held the routing lock

**Found by** reading, when [forwarding moved into BPF](../forwarding-in-bpf.md#what-was-given-up).

**Cause.** Packets that are no phone's reach a stock router's prefixes by kernel routes. Those wait for the lock, and Babel's updates do not. So a neighbour could turn toward a router whose kernel still pointed back.

**Fix.** The programs can see whether the kernel has taken the last such change. Until it has, `mesh_out` drops a packet that is leaving for another neighbour than their own table names.

**The options that lost.** Routing those prefixes to the hub would change the packets' source addresses, and the interface that a firewall sees. Checking at all times would overrule an operator's own routes.

**Cost.** Such packets are lost until the lock is free. Phones' packets pay one comparison.

**Test.** `test_a_routers_own_packets_do_not_loop_while_the_kernel_is_busy`.
