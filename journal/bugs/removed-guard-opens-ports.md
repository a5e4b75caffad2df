# A guard that is removed while no daemon runs opens the router's ports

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

**Fix, from Linux 6.6.** A `tcx` program belongs to the interface, and outlasts its queues and the daemon. `access_latch` calls each frame another host's, and the guard already undid that for what it gives to the kernel, as 0.5.1's does. So broadcasts and multicasts are closed too, and no rule or mark is involved. `port_latch` does so for the frames that a bridge gives to its port.

- Making the guard itself such a program was rejected: after a step back it would run ahead of 0.5.1's, with dead tables.
- The service lacks `CAP_SYS_ADMIN`, and so cannot read a program's name. A latch's id is kept in `control.undo`, and it is detached by its place. 0.5.1 drops that line, so its `--clean` leaves the latch.
- For older kernels, a generic XDP program could scramble what the guard unscrambles. By reading, it would copy most frames and end GRO, so it was not built.

**Fix, before Linux 6.6.** Both packages now depend on nftables, which answers half of the objection above. The other half is met by having two lines: the ports open only if the guard is removed and the firewall is flushed too, both while no daemon runs.
The guard gives each packet that it passes a priority, and a table of its own drops any other from `access` at the input hook.

- A `netdev` chain would see more, but a saved `nft list ruleset` that names a missing device does not load at a boot.
- An earlier release's guard sets no priority. So the table is loaded only once this daemon is in charge, and is removed before a switch. Whoever installs an earlier release by hand must run `--clean` first.
- It costs one run of `nft` at a start. A prerouting rule of the operator's that sets priorities would close `open_ports`.
- The manual's OpenWrt zone for guests now rejects input too.

**Test.** `test_a_routers_ports_stay_closed_if_its_guard_is_removed_while_no_daemon_runs` knocks in five ways, all of which were heard before. It runs under Linux 6.1 too.
The older test's knock by the bridge's group address could not fail, since the rig's air is a bridge and kept it.

## A radio without `ap_isolate=1`

mac80211 passes a frame between stations through the interface's own egress, with the protocol `ETH_P_802_3`. So `port_out` drops those, on each port, and on an access interface that is hardware. `test_stations_of_one_radio_are_kept_apart_with_or_without_a_daemon` shows the leak once that filter is removed.
A radio whose firmware relays, or whose interface is made while no daemon runs, runs no code of ours for such a frame. The daemon's refusal stays for those.
