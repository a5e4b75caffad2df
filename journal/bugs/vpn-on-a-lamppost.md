# A VPN that takes a lamppost's default route cuts off its phones

**Found by** the tester of the border fixes (a model), on real daemons. 0.3.0 has it too. **Open.**

**How it showed.** The routing rules of `wg-quick up` were added on a running lamppost. Its phones had no internet, and nothing was logged. Added before the daemon started, they did no harm.

**Cause.** A rule with no priority goes just before the first one there is, which is the phones' rule. The VPN's default route then wins, and the guard drops what would take it. A Tailscale exit node's rule is always earlier.

**Not fixed.** Putting the phones' rule first, or rules before each of the operator's, [does harm of its own](n90-network-behind-a-rule.md). Give the VPN's rules a priority above 11600, or start it before the daemon.

**Test.** `test_a_lampposts_own_vpn_leaves_its_phones_the_internet` is expected to fail in its `after` case.
