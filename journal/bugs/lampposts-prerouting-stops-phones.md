# A lamppost's own firewall stops phones

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With `br_netfilter`, a lamppost's own prerouting rules can stop all its phones' TCP, with no fault. A test of the reverse path does, and so does a drop of new connections that lack a SYN.

**Cause,** by reading. The bridge runs netfilter's prerouting before `access_in`, which is on the bridge and not on its ports. The search for rules looks only for those that name phones.

**Test.** `test_a_lampposts_own_firewall_stops_no_phone` expects the failure.
