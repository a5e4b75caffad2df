# A lamppost's own network reached phones

**Found by** the tester of suspicions (a model); it was a known issue. By default a host on a lamppost's spare interface reached any phone, and the border's LAN, by IPv6.

**Cause.** Linux forwards IPv6 from all interfaces or from none, and only borders had a firewall.

**Fix.** `hub_out` takes packets only from interfaces that have a role or are in `inbound_from`. If forwarding was off before the daemon turned it on, a rule for each other interface also keeps it from the lamppost's other networks.
Fragments that connection tracking has joined and split again have lost their interface, so they are told from the router's own by having no socket.

**What that broke.** An operator who turned forwarding on after the daemon's start got none, unlike under 0.5.0, since writing 1 over 1 leaves no trace in `all`. It does overwrite each interface's value, so the daemon clears the loopback's as a tripwire.
A lamppost that is updated from 0.5.0 has no tripwire until its next boot, and forwards between its own networks as it did.

**Tests.** `test_a_lampposts_own_network_reaches_the_district_only_if_it_is_named` and `test_a_lamppost_forwards_between_its_own_networks_once_the_operator_turns_that_on`.
