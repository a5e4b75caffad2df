# N31: phones reached a router's closed ports through a subnet on its loopback

**Found by** the clients and outside testers (both models). With 10.9.0.1/24 on `lo`, 10.9.0.1 was guarded and 10.9.0.2 was not.

**Cause.** The guard knew the router by a list of addresses, and passed whatever the kernel would not forward. So was an address open that came while the daemon was stopped, and any local range while forwarding was off.

**Fix.** What the kernel does not forward is taken to be for the router. For IPv6 the kernel's helper gives one answer for a local address and a throw route, so the guard asks again with no source, which meets no throw route.

**Cost.** Up to four route lookups for an IPv6 packet, where there were two; not measured. A packet for which no table has any route is dropped with no ICMP error.

**Still open.** If the main table reaches an IPv6 destination only by a route for a particular source, the second lookup tells nothing. There the list still guards the router's addresses, but not a range added with `ip -6 route add local`. This is by reading.

**Test.** `test_every_address_that_the_kernel_takes_for_its_own_is_guarded` in `tests/system/test_guards_fail_closed.py`.
