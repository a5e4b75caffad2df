# N90: phones reached a public IPv6 network that a border routes by a table of its own

**Found by** the second tester of the kernel fixes (a model). With `ip -6 rule add lookup 52`, a phone reached port 22 of a host on the LAN that table 52 leads to. 0.3.0 has it too.

**Cause.** The kernel's IPv6 lookup for BPF stops at the phones' throw route. The guard then judged the main table's route, to the uplink, while the kernel followed the rule.

**Fix.** The main table's route and the one that the rules give a packet with no source must both pass.

**Cost.** No more lookups. A border whose rules send phones' IPv6 into a tunnel, while its main table names the uplink, needs `2000::/3` in `open_prefixes`, as the docs already say.
A rule `from POOL lookup main` that keeps phones out of such a table is not seen, so their packets for that table's networks are now dropped, where 0.3.0 passes them. A rule by incoming interface is seen.

**Still open.** By reading, a network that only a rule `from POOL` leads to is still judged by the main table's route. And a border whose own IPv6 default route is on its LAN drops phones' IPv6 though a rule sends it to the uplink, as 0.3.0 does.

**Tests.** `test_a_network_in_a_table_of_its_own_is_closed` in `tests/system/test_rules_beside_a_border.py`. The last two tests there expect the drops.
