# The operator's DNAT fails at a border's own radio

**Found by** a tester (a model), on real daemons.

**How it showed.** A border had `br_netfilter`, and a DNAT for phones. A phone walked to its radio. Its open connection stopped, and new ones carried nothing.

**Cause.** The access bridge runs netfilter's prerouting before `access_in`. So a known flow's packets are translated before the guard, which drops them.

**Fix.** [The bridge shows the firewall no phone's packet.](lampposts-prerouting-stops-phones.md)

**Test.** `test_the_operators_dnat_works_at_the_borders_own_radio`.
