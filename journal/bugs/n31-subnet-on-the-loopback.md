# N31: phones reached a router's closed ports through a subnet on its loopback

**Found by** the clients and outside testers (both models). With 10.9.0.1/24 on `lo`, 10.9.0.1 was guarded and 10.9.0.2 was not.

**Cause.** The guard knew the router by a list of addresses, and passed whatever the kernel would not forward. So was an address open that came while the daemon was stopped, and any local range while forwarding was off.

**Fix.** What the kernel does not forward is taken to be for the router. For IPv6 the kernel's helper gives one answer for a local address and a throw route. [N90](n90-network-behind-a-rule.md) says how the guard tells them apart.

**Cost.** A packet for which no table has any route is dropped with no ICMP error.

**Test.** `test_every_address_that_the_kernel_takes_for_its_own_is_guarded` in `tests/system/test_guards_fail_closed.py`.

## What the fix broke

The tester of the kernel fixes (a model) found two bugs on a border whose IPv6 default route is behind a rule, as wg-quick sets it up. After the phones' throw route the guard asked only the main table, and took "no route" for "local".
So it dropped all phones' IPv6, and passed a packet for an open port to a private host beyond the tunnel. By reading, another program's throw route opened a LAN in the same way, and a test confirmed it.

The second fix guessed from more lookups. It left a local range inside `open_prefixes` unguarded on a border with no IPv6 default route in its main table, and had the faults that N90 lists. N90's fix ends those too.

On a border, an IPv6 packet that may be local must still pass both the guard of the router and that of the way out, since a throw route may be too new to be listed. So a range added there with `ip -6 route add local` has no open ports if it is private,
nor has a LAN's IPv6 address that came while no daemon runs. The tests are the first three of `tests/system/test_beside_other_settings.py`.
