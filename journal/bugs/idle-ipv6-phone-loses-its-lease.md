# An idle IPv6-only phone lost its lease after a roam or a restart

**Found by** the phones tester (a model).

**How it showed.** A phone that ignores multicast pings roamed and then sent nothing. Its lease ran out while hostapd listed it.

**Cause.** Such a lease is renewed by an answer to a probe. A router that had not seen the phone's link-local address could only ping all nodes.

**Fix.** When the lease runs low and no address is known, the router also sends an MLD query, which every IPv6 node must answer from its link-local address. The next probe solicits that.
Handing the address over would have needed a message and a field in the restart file, and would have missed a dead router's phones.

**Cost.** One more small frame with each such probe.

**Test.** `NdTest.AnIdlePhoneThatIgnoresPingsIsFoundByItsListenerReportAndKeepsItsLease`.
