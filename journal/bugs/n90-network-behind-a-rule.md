# N90: phones reached a public IPv6 network that a border routes by a table of its own

**Found by** the second tester of the kernel fixes (a model). With `ip -6 rule add lookup 52`, a phone reached port 22 of a host on the LAN that table 52 leads to. 0.3.0 has it too.

**Cause.** The kernel's IPv6 lookup for BPF stops at the phones' throw route. The guard then judged the main table's route, to the uplink, while the kernel followed the rule.

**Fix.** The daemon has no throw route on a phone's way, so one lookup, with the packet's own source, gives the kernel's answer. A border's table for phones has no default route while the uplink is usable,
and a rule sends IPv6 within the pool to the main table. Other programs' throw routes still stop the lookup. The daemon lists them for the guards, with whether any other table or a local range covers the same addresses.

**What failed.** Two earlier fixes kept the throw routes and guessed, from up to five lookups with no source or in the main table alone. They missed every rule `from POOL`. So a network behind such a rule stayed open, a border that reached its uplink
by one dropped phones' IPv6, and so did one whose own default route was on its LAN. They also dropped whatever lay under another program's throw route.

**Cost.** One more rule, and one more listing of the IPv6 routes at each comparison; not measured. A border whose rules send phones' IPv6 into a tunnel needs `2000::/3` in `open_prefixes`.
An operator's rule after priority 11599 no longer sees IPv6 between phones. A destination under a throw route is closed if any other table has a route for it, whether or not a rule leads there, and if the route came while no daemon runs.

**Marks and suppressed routes.** The kernel's lookup for BPF runs before the firewall marks a packet, and for IPv6 it ignores `suppress_prefixlength`. So phones reached a public network that only such a rule led to,
and a border whose rules suppressed a default route on its LAN dropped all phones' IPv6 while it said `working`. The guard also left the ports and the DSCP out of its lookup; it now gives them.

Only a netfilter hook sees the route that was really taken. The guard now tags a packet for the internet, by its priority, and `border.nft` drops a tagged packet that leaves by anything but the uplink or the mesh.
Routing resets an IPv4 packet's priority, so a connection label carries the tag there. An IPv6 packet that the lookup sends elsewhere is made a multicast frame, which no kernel forwards, and only `border.nft` turns it back.
So without that file a border is as closed as before.

That costs two short chains, and needs connection labels in the kernel. Packets that the operator marks for a second provider or a VPN are now dropped, unless `open_prefixes` has their destination.
`guard_wrong_way_out` also counts the IPv6 packets that the firewall then passes.

**A former mesh cable.** The tester of these fixes (a model) found that phones reached public IPv6 hosts on a cable that had been taken out of `mesh`. The file turned the multicast frame back, and then passed it,
since it remembers a mesh interface for a day. Such a frame may now leave only by the uplink. So, by reading, a standby drops the IPv6 that it should pass on if a rule before the phones' own suppresses a default route on its LAN.
A marked packet can still take such a cable for that day, or until the file is loaded again. The test is `test_a_cable_that_has_left_the_mesh_is_closed`.

Two other ways were weighed and not built. An egress filter on every other interface changes interfaces that the operator never gave the daemon, and fails open on a new one. A list of the routes in marked tables misses a marked default route.

**Still open.** A mark leads past the guard on a border with another firewall, to a subnet on a mesh cable, and on a lamppost if its rule comes before the phones' rule.
The clients tester (a model) showed that it does so with `border.nft` too, for phones that come by a bridge under br_netfilter. `tests/system/test_marks_past_the_guards.py` expects those four failures.
If the mark's table has a default route, marked packets for other routers' phones take it too, and are lost. For IPv4 that is so even if its rule comes after the phones' rule, as in 0.3.0.
`test_marked_packets_still_reach_other_phones_and_the_internet` has the cases that work and those that do not.

**Tried and undone.** The daemon put rules with the same mark just before each rule that goes by one. They sent the packet to the phones' table, and on a border to a table that refused every way but the uplink.
That closed all four. In half an hour its tester (a model) showed four new faults on real daemons, none of which 0.3.0 has:

| The operator had | What happened |
|---|---|
| One rule for the uplink, and the next for a backup line | The backup's refusal came first. No phone had the internet, and the border said `working`. |
| A walled garden: a rule for one host, then `prohibit` | Barred phones had the whole internet. |
| A script with `ip rule del fwmark 7` | It deleted the daemon's rule, and left its own. |
| IPv6 default routes by source | Marked phones lost IPv6. |

The third cannot be mended, since the kernel deletes the first rule that matches. Two tests in that file keep the first two from coming back.

Also weighed, and not built:

| Way | Why not |
|---|---|
| The phones' rule at priority 1 | `ip rule add` with no priority then gives every rule priority 0, in the opposite order, and wg-quick relies on that order. It also passes over the operator's refusals. |
| Making phones skip every rule by mark | A mark for the uplink or for an open network would stop working, and packets meant for a VPN would leave in the open. |
| Closing, in the guard, whatever a marked table has | It cannot tell the operator's DNAT, and a marked default route would close the internet to unmarked packets too. |

**Broken again.** The tester of the border fixes (a model) found that a lamppost passed a packet under another program's throw route with no lookup, trusting the phones' rule to come next. With an earlier rule to the main table, or without the phones' rule,
phones reached its LAN. Every router now checks the main table's route. So a lamppost with an IPv6 default route of its own dropped what lay under such a throw route.
The phones' table is now asked just before that rule, so the guard's lookup never meets the throw route: `test_a_throw_route_stops_no_packet_at_a_lamppost_with_its_own_default_route`.
That is not done if it would pass over a refusal or another rule of the operator's, and there the packets are still dropped. `test_the_operators_refusal_holds_beside_a_throw_route` guards that direction.
A tester (a model) saw by reading that a refusal which is added later, at the priority of the daemon's rules, lands behind them. The daemon now gives that priority up; the test's `rule-just-before` case shows it.

**Tests.** `tests/system/test_rules_beside_a_border.py`.

A later tester (a model) showed on real daemons that a standby does drop the IPv6 that it should pass on, if it suppresses a default route on its LAN. So does 0.3.0.
The same early rule mends that: `test_ipv6_crosses_a_standby_with_a_default_route_on_its_lan`.

**A refusal for other addresses.** One refusal after the throw route's rule left every thrown prefix dropped, which 0.3.0 passed. Now each thrown prefix that no such rule overlaps gets an early rule of its own.
The kernel would take those packets to the phones' table anyway, so only the guards' lookup changes. That costs up to 32 rules. The test is `test_nor_when_a_refusal_follows_the_throw_route`.
Its `by-port` case, where the refusal may meet the same packets, is expected to fail.

**A refusal by source.** The daemon kept one route for each destination of another program's table. So a throw route hid a `prohibit ... from POOL` for the same prefix, and the early rules passed over it.
It now goes by both ends. The `route-by-source` case of `test_a_refusal_holds_inside_a_thrown_prefix` shows it.

By reading, a rule that comes before the one for local addresses gets no early rules, so there the guards still drop.
