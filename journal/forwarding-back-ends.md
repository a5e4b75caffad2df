# Netlink against BPF

## The problem

Every router holds a route for each of 60,000 phones, and changes one for every roam in the district. A storm is about
a thousand changes a second in each router, and over a million a second on a machine that runs 1,200 of them. The
whole router may use 16 MB.

## What was built

Both, behind `KernelForwarding`, and both are in the product. `bench_forwarding` gave this CPU time in three runs, with
60,000 hosts, 1,200 anchors and netlink batches of 16, on a 32-core virtual machine with a load average near 80:

| | BPF arrays | Netlink | Netlink, first version (`4e5788f`; two runs) |
|---|---|---|---|
| Install 60,000 hosts | 1.8 to 4.2 ms | 349 to 383 ms | 281 and 793 ms |
| Move a host | 0.011 to 0.027 µs | 5.1 to 5.8 µs | 4.3 and 9.9 µs |
| Move an anchor | 0.05 µs | 8.6 to 9.5 µs | 5,200 and 5,700 µs |
| Put routes back after an interface flaps | none | 61 to 77 ms | 6.3 and 6.9 s |

In the lab at `ab79fd9`, with 16 routers and 60,000 leases, a router's mean memory was 16.1 MB with BPF and 24.4 MB with
netlink. The lab estimates the size of kernel routes, and both runs were void for lag, which does not bear on that
difference. On a 50-router ferry, mean CPU was 0.68% against 0.77% of a core. So for one real router netlink is fast
enough, and it loses on memory. For the lab it also loses on time: 1.1 million changes a second at 5 µs is over five
cores, behind one kernel lock.

BPF is the default for anchored routes. Netlink stays because plain mode is for meshes with stock routers, whose
operators expect to see routes in `ip route`. It does not serve a kernel without BPF: the guards need BPF in both, and
a second set in nftables would have been the same rules written twice.

## Where the program sits

The first sketch routed the pool to a made-up neighbour on the mesh interface, and rewrote the MAC address on egress.
That ties every phone to one interface being up. Forwarding wholly on ingress would skip the firewall, a border's NAT
and the router's own packets. So the pool is routed to a device of our own, whose egress program redirects to any
interface. It is a bridge with no ports, because the test kernel has no dummy device. These three were weighed, not
measured.

A short cut on ingress for transit packets was planned and dropped. In a profile of the lab on a 50-router ferry, no
IPv4 forwarding function reached 1% of its time.

## What went wrong

- **Nexthop objects were 600 times slower than expected.** With `nexthop_compat_mode` at its default, the kernel walks
  the whole IPv4 table at each change, to announce the routes that use the object. One link change could have stalled
  the daemon for six seconds. The system tests have two phones and never saw it; the benchmark did.
- **A nexthop object dies with its interface's carrier,** and takes its routes along. The netlink back end therefore
  keeps its own copy of the host table, to put them back.
- **A bridge has a back door.** Frames for `01:80:c2:00:00:03` go to the port's own stack and never reach the bridge's
  ingress, so a phone could reach the router's UDP ports. The first test for it passed without the fix, because the
  test's own bridge swallowed the frame. It now sends from a phone wired to the port, and fails if `port_in` is removed.
- **Learning MAC addresses from packets trusts them too early.** The kernel notes the sender before the daemon checks
  the packet's MAC, so a forged packet could divert a neighbour's traffic. An address now stands until it has been
  silent for five seconds. Someone who forged from the very first packet could still win, which was [K30](bugs/k30-forged-mac-address.md).

## The end of the netlink back end

It left the daemon in 0.5, and is `bench/alternatives/netlink-back-end.patch`. It could not restart without a gap, its event loop waited for the routing lock, and it doubled
much of the system tests. Its one use was that `ip route` listed phones. It could not have stayed once [the programs did all the forwarding](forwarding-in-bpf.md), without
the old guards staying for it.
