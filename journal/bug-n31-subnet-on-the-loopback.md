# N31: phones reached a router's closed ports through a subnet on its loopback

**Found by** the clients and outside testers (both models). With 10.9.0.1/24 on `lo`, 10.9.0.1 was guarded and 10.9.0.2 was not.

**Cause.** The guard knew the router by a list of addresses, and passed whatever the kernel would not forward. So was an address open that came while the daemon was stopped, and any local range while forwarding was off.

**Fix.** What the kernel does not forward is taken to be for the router. For IPv6 the kernel's helper gives one answer for a local address and a throw route, so the guard asks again with no source, which meets no throw route.

**Cost.** Up to four route lookups for an IPv6 packet, where there were two; not measured. A packet for which no table has any route is dropped with no ICMP error.

**Still open.** If the main table reaches an IPv6 destination only by a route for a particular source, the second lookup tells nothing. There the list still guards the router's addresses, but not a range added with `ip -6 route add local`. This is by reading.

**Test.** `test_every_address_that_the_kernel_takes_for_its_own_is_guarded` in `tests/system/test_guards_fail_closed.py`.

## What the fix broke

The tester of the kernel fixes (a model) found two bugs on a border whose IPv6 default route is behind a rule, as wg-quick sets it up. After the phones' throw route the guard asked only the main table, and took "no route" for "local".
So it dropped all phones' IPv6, and passed a packet for an open port to a private host beyond the tunnel. By reading, another program's throw route opened a LAN in the same way, and a test confirmed it.

The guard now falls back on the route that the rules give a packet with no source. With no route at all, it passes only what the border's configuration opens. On a border, an IPv6 packet that may be local must pass both the guard of the router
and that of the way out. That takes up to five lookups; not measured.

The price is that a range added with `ip -6 route add local` on a border has no open ports if it is private, nor has a LAN's IPv6 address that came while no daemon runs. And such a range is not guarded if it is inside `open_prefixes` and the border has no IPv6 route to the internet, or only one for particular sources. That is as in 0.3.0, by reading; the first fix had closed it.
The tests are the first three of `tests/system/test_beside_other_settings.py`; the last of them expects that failure.

The second tester of the kernel fixes (a model) found that the guard still preferred the main table's route to that of the rules, which is [N90](bug-n90-network-behind-a-rule.md). It also found two more prices of this fix, which stay, since the
guard cannot tell either case from a local range or a LAN. Phones' IPv6 is dropped, while `status` says `working`, on a border whose only IPv6 default route is behind a rule `from POOL`. And it is dropped, on any router, for a destination under another
program's throw route. Both work on 0.3.0. `test_a_rule_that_sends_phones_ipv6_to_the_uplink_is_followed` and `test_another_programs_throw_route_stops_no_allowed_packet` expect those failures.
