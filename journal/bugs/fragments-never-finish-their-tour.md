# Fragments never finish their tour

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** On a full link, a flow whose IPv4 datagrams are all fragmented can take over 10 s to get out, if another of its phone's borders has a bridge with `br_netfilter` as its mesh interface.

**Cause,** by reading. A router's queue sends a short later fragment first, and a stop drops one that has outrun its first. The next stop's bridge holds the first for reassembly, so no receipt comes, and the next datagram tours too. The test forces that order.

**Test.** `test_a_flow_of_fragments_gets_out_though_its_tour_passes_a_bridge` expects the failure.
