# A long datagram never leaves a border's own radio

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With several borders and `br_netfilter`, a phone at a border's own radio cannot open a flow with a datagram of over 16 kB.

**Cause,** by reading. The bridge joins the fragments before the guard, and the kernel lets no program grow so long a packet for its wrapping.

**Test.** `test_a_long_datagram_opens_a_flow_at_a_borders_own_radio` expects the failure.
