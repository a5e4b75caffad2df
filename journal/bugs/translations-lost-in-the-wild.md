# Three ways in which a border forgot a translation too soon

**Found by** a tester of real providers' habits (a model).

| What | Cause | Fix |
|---|---|---|
| With OpenWrt's stock firewall, a blink of 2 s reset 5 of 5 connections. | Its `masquerade` came before our `snat`, and Linux drops what it has masqueraded when the address goes. | Our chain comes first while others' rules have a plain `masquerade` and no other source NAT. Both choose the same address. |
| A modem with no line leased a private address for 10 s, and 5 of 5 were reset. | The modem's answer to a ping proved the new address. | A public address yields early to a private one only once a far host has answered. The known ones are asked while the old address is awaited. |
| A call for a phone on IPsec never rang after 40 s of quiet. | Linux keeps a UDP flow for 30 s, or 120 s if it was in use after 2 s. | Both timeouts are raised to 180 s. |

**The longer timeout has a price.** By arithmetic, one public address would carry 355 questions a second to one resolver in place of 2,100, since each holds a port.
So the walk that a border makes every 40 s also drops unassured flows to port 53 that have been quiet for 10 s, which keeps their mean life at 30 s.
An nftables `ct timeout` would need no walk, but it needs a kernel option that we could not count on.

**Not chosen.** Always translating first would override the operator's own `snat`. At first any `snat` made our chain yield. Now one is passed over if its source prefix or `oifname`, or those of every jump to its chain, rule out phones for certain. A set or a negation rules out nothing, since a wrong guess would override the operator silently.

**Tests.** `test_a_connection_outlasts_the_loss_and_return_of_the_uplinks_address`, `test_a_private_address_replaces_a_public_one_only_if_far_hosts_answer`, `test_a_quiet_udp_flow_outlasts_linuxs_half_minute_and_a_question_does_not`.
