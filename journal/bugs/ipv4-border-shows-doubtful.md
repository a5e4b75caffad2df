# A border with only IPv4 showed as `doubtful`

**Found by** the tester who played an engineer (a model). It had restarted while the provider with IPv6 was down.

**Cause.** It took the prefix to be routed elsewhere only once it had seen IPv6 work there.

**Fix.** If IPv6 has never answered at a border, and another has failed, it shows as `ipv4_only`. Its routes are as before.

**Test.** `test_a_border_with_only_ipv4_is_not_doubtful_while_ipv6_works_nowhere`.
