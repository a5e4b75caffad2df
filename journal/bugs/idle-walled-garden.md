# A walled garden in a lamppost's firewall stopped applying in silence

**Found by** the author of the border's firewall (a model), by reading; it was a known issue.

**Cause.** The programs take phones' packets past a lamppost's firewall, and only routing rules were examined.

**Fix.** The daemon lists nftables by netlink, at the start and after each change of a rule. A chain that sees forwarded packets, and would drop, refuse or redirect those of the access interface or the pool, is a fault.
It stops no start, since it is a guess at what the rules mean. The last rule of an OpenWrt zone is let be, since every guest zone has it.

The search also follows marks, and reads `iptables-legacy`. That gives no notice of a change, so it is read at the daemon's routine looks.

**Test.** `test_lampposts_firewall.py`.
