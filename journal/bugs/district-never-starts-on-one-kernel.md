# 1,200 daemons on one machine never finished starting

**Found by** a model, when `rush --seed 2932` on real processes ran into a time limit three times. After 122 s, 397 routers were ready. 0.3.0 had all ready after 35 s.

**Cause.** The [comparison with the kernel](n22-kernel-drift.md) ran in full every 5 s, and two parts of it are shared by all namespaces.

- Listing links, filters and nexthop objects takes the routing lock. A few hundred daemons kept it busy, with 1,100 threads in its queue. To write some sysctls the kernel only tries that lock, so by reading, a daemon that starts spins.
- Each look opened 22 sysctls by their whole paths. The kernel then searches one entry for each namespace, under spin locks. That took 28% of the machine.

A lamppost has a kernel of its own, so only the lab and other shared machines were hurt.

**Fix.** With no notice, a look reads only the sysctls, rules, neighbours and routes. It sets up the interfaces if a sysctl has changed, and otherwise every 2 minutes. Sysctls are opened from folders that stay open.
All 1,200 routers were then ready after 51 s. The two changes were not measured apart.

**Cost.** Up to four more open files.

**Wrong guesses.** The BPF verifier's time, and the rule that sends nothing to a neighbour before the kernel has its MAC address. Loading the programs does take 90 ms where it took 37.

**Test.** `test_an_idle_router_leaves_the_routing_lock_alone` in `tests/system/test_late_kernel.py`.
