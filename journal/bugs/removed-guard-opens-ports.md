# A guard that is removed while no daemon runs opens the router's ports (open)

**Cause.** Only a `tc` filter stands between phones and the router's own sockets, and only the daemon puts it back. A script that resets the interface's queues removes it.

**A fix that was taken back (eb8a7698).** The guard marked what it gave to the kernel, and a routing rule dropped what came by `access` with no mark. That rule had to come before the local table's, so both had priority 0.

- Linux gives a rule with no priority that of the *second* rule less one, or 0. So every such rule got 0, and they came in the reverse order. `wg-quick` on a running router then took the phones' routes, which `test_a_lampposts_own_vpn_leaves_its_phones_the_internet[after]` showed. That is far likelier than the hole.
- A high priority for the local table's rule would put every such rule ahead of it.
- One inverted rule could replace the local table's. But a step back to 0.5.1 would then close the open ports, or remove that rule and cut the router off.
- It was only a part of a fix. Linux consults no rule for an IPv4 broadcast or multicast, and a firewall that marks every packet opened them all.

**Weighed by reading the kernel, and not built.**

- nftables is not on lampposts, and is flushed more often than a filter is removed.
- Handing the packets to the hub would hide them from a service that is bound to `access`.
- A rule can match a tunnel's id, but not one that a program has set. A phone can forge the DSCP, and all else that a rule can match.
- A strict test of the reverse path applies to broadcasts, but not to those from 0.0.0.0.
- An IPsec policy would stop both, but small routers' kernels often have none.

**Test.** `test_a_routers_ports_stay_closed_if_its_guard_is_removed_while_no_daemon_runs` is expected to fail.
