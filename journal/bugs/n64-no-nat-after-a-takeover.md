# N64: flows that crossed the standby leave it with no NAT

**Found by** the second clients tester (a model), on real daemons with the shipped `border.nft`.

**How it showed.** The standby lay on a phone's way to the active border. After the takeover, the phone's open UDP flow reached the provider from its own address, for as long as it kept sending.

**Cause.** The standby tracked the flow while it only passed it on, and the kernel settles NAT at a flow's first packet.

**Fix.** `border.nft` does not track phones' IPv4 traffic with public addresses unless it uses the uplink, in either direction. An untracked packet of a phone is not let out.

**Cost.** One more route lookup for each such packet. Operators must load the new file.

**Test.** `test_a_flow_that_crossed_the_standby_gets_its_nat_after_a_takeover`.

**Broken again.** The tester of the border fixes (a model) found that the new file dropped every phone's packet on a border that routes them by `ip rule add iif ...`, while `status` said `working`. nftables' lookup
always comes from the loopback, so it named the wrong interface, the flow was not tracked, and it was not let out. No lookup can be made in the forward chain before Linux 5.19. So a packet that is dropped for
this reason notes its destination, and the next one to go there marks the wrong answer as meaning the uplink. On such a border, each destination loses a packet after the file is loaded, until one is
tried twice. If the wrong answer is a mesh interface, flows that later cross the border that way are tracked again. The test is `test_a_rule_that_goes_by_the_incoming_interface_is_followed`.

**And again.** The second tester of the kernel fixes (a model) found that the file also left untracked what went to a LAN with public addresses, so the operator's own NAT toward an open prefix did nothing. It now leaves
untracked only what goes to or comes from a mesh interface, or passes between phones. It learns those interfaces from the daemon's Hellos, so there is nothing more to set. Until an interface's next Hello after a load, flows that crossed a standby were tracked again. So a load flushes the table's rules and keeps
what it has learned. The first test's `loaded-meanwhile` case shows it. The test is `test_the_operators_nat_toward_an_open_prefix_works`.

**Private hosts.** The clients tester (a model) found that a flow to a private host beyond the uplink, in `open_prefixes`, was still tracked across a standby. The file made an exception for private addresses, from before it knew the mesh interfaces.
That is gone. The price, by reading: the operator's own NAT and stateful rules do not see phones' traffic with a private subnet on a mesh cable. The first test's `private` case shows the fix.

**What failed.** For a while the file took every interface but the uplink for a mesh interface during its first 3 s. The tester of the border fixes (a model) found that each load then reset TCP connections through the operator's NAT toward a LAN.
The test is `test_loading_the_firewall_again_leaves_the_operators_nat_at_work`.

**A first load.** After a first load, or one that followed `nft flush ruleset`, the file knew no mesh interface until the next Hello, and tracked the flows that crossed a standby. The guards now tag such packets, by their priority,
so this needs nothing learned. With 0.3.0's daemon they have no tag, and are tracked. The first test's `loaded-afresh` case shows it.

**The flush.** The operator tester (a model) found that a load which only flushes the table keeps its chains' policies, so an old `policy drop` cut every phone off. With the tags, a load can delete the table again.
The test is `test_loading_the_firewall_again_leaves_nothing_of_the_old_one`.

**A missing uplink.** The tester of these fixes (a model) found the bug again at a standby whose uplink interface did not exist for a while. The guards tagged packets only where they knew an uplink's index.
They now tag on every router. The first test's `uplink-absent` case shows it.

**A bridge.** The clients tester (a model) found the bug again where the flow came to the standby by a bridge, its access bridge or one in `mesh`. With br_netfilter, the firewall's prerouting chains run inside the bridge,
before the guard on it has tagged the packet. For a bridge, the file now also goes by the mesh interfaces that it has learned. Turning `bridge-nf-call-iptables` off would have broken other programs, such as Docker.
The test is `test_a_flow_that_came_to_the_standby_by_a_bridge_gets_its_nat`. A flow that crosses such a bridge between a load of the file and the next Hello is still tracked, and its `reloaded` case expects that failure.

That fix's tester (a model) found that it stopped the operator's NAT toward a resolver on a mesh cable, for phones that come by a bridge. The file cannot tell that cable from a route to another border, so the rule now leaves out private addresses.
A flow that crosses a bridged standby to a private address beyond the main border is therefore tracked again. The test is `test_the_operators_nat_toward_a_resolver_on_a_mesh_cable_works_behind_a_bridge`.

The tester of the fixes (a model) found that NAT toward a public address on such a cable is still stopped, which works on 0.3.0. That is open, and the test's second case expects the failure.
Leaving out DNS as well was not tried: it would bring this bug back for phones' questions to public resolvers.
