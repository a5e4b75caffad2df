# A long datagram never leaves a border's own radio

**Found by** a tester (a model), on real daemons.

**How it showed.** With several borders and `br_netfilter`, a phone at a border's own radio cannot open a flow with a datagram of over 16 kB.

**Cause.** The bridge joins the fragments before the guard, and the kernel lets no program grow so long a packet for its wrapping.

**Fix.** Fragments of both families go past the bridge, as only IPv6's did.

**Test.** `test_a_long_datagram_opens_a_flow_at_a_borders_own_radio`.
