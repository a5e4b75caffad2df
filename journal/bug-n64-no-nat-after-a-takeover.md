# N64: flows that crossed the standby leave it with no NAT

**Found by** the second clients tester (a model), on real daemons with the shipped `border.nft`.

**How it showed.** The standby lay on a phone's way to the active border. After the takeover, the phone's open UDP flow reached the provider from its own address, for as long as it kept sending.

**Cause.** The standby tracked the flow while it only passed it on, and the kernel settles NAT at a flow's first packet.

**Fix.** `border.nft` does not track phones' IPv4 traffic with public addresses unless it uses the uplink, in either direction. An untracked packet of a phone is not let out.

**Cost.** One more route lookup for each such packet. Operators must load the new file.

**Test.** `test_a_flow_that_crossed_the_standby_gets_its_nat_after_a_takeover`.
