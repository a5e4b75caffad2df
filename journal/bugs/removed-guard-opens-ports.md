# A guard that was removed while no daemon ran opened the router's ports (in part open)

**Cause.** Only a `tc` filter stood between phones and the router's own sockets, and only the daemon put it back. A script that resets the interface's queues removes it.

**Fix.** The guard marks what it gives to the kernel, and a routing rule drops what comes by `access` with no mark.

- The rule must come before the local table's, at priority 0. Linux puts a new rule behind others of its priority, so the daemon adds the kernel's rule again and removes the first copy. Once ours is gone, the list is as it was.
- It leads to a table that drops everything, and is no `blackhole` rule, since 0.5.1 could not remove one of those after a step back.
- It is added only when the daemon takes over, since the last daemon's guard may set no mark.
- It asks for any mark, and not ours. A firewall that overwrites marks then closes no open port, but one that marks every packet opens them all while the guard is missing.

**Not chosen.** nftables is not on lampposts, and is flushed more often than a filter is removed. Handing the packets to the hub would hide them from a service that is bound to `access`.

**Still open.** Linux consults no rule for an IPv4 broadcast or multicast, so those still reach a UDP service on the router.
These were weighed for that and for the marks, by reading the kernel, and none was built:

- Asking for the guard's own bit would let a firewall that overwrites marks close the gateway and the open ports while all is well.
- A rule can match a tunnel's id, but not one that a program has set. A phone can forge the DSCP, and all else that a rule can match.
- A strict test of the reverse path applies to broadcasts, but not to those from 0.0.0.0.
- An IPsec policy would stop both, but small routers' kernels often have none.

**Tests.** `test_a_routers_ports_stay_closed_if_its_guard_is_removed_while_no_daemon_runs`, and the expected failures `test_a_router_takes_no_broadcast_if_its_guard_is_removed_while_no_daemon_runs` and `test_a_routers_ports_stay_closed_without_its_guard_though_its_firewall_marks_packets`.
