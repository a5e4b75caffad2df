# A lamppost's own firewall stops phones

**Found by** a tester (a model), on real daemons.

**How it showed.** With `br_netfilter`, a lamppost's own prerouting rules can stop all its phones' TCP, with no fault. A test of the reverse path does, and so does a drop of new connections that lack a SYN.

**Cause.** The bridge runs netfilter's prerouting before `access_in`, which is on the bridge and not on its ports. The search for rules looks only for those that name phones.

**Fix.** `br_netfilter` spares a frame that has a VLAN tag. So the program on each port gives a phone's packets the tag of VLAN 0, and the one on the bridge takes it off. That holds for access and mesh bridges. The firewall now sees a phone's packet only where it does with no bridge.

**Not chosen.** To redirect every packet past the bridge, as fragments are: the bridge would not learn where a phone is, and after five minutes would flood its downloads to every port. To turn `br_netfilter` off: that is one switch for all bridges, and Docker needs it.

**Cost,** by reading. Each port's program reads the packet's header. A switch to or from an earlier release drops phones' frames for the moment between replacing the two programs.

**What is left.** With `bridge-nf-filter-vlan-tagged=1`, which nothing sets by default, the firewall sees them as before.

**Test.** `test_a_lampposts_own_firewall_stops_no_phone`.
