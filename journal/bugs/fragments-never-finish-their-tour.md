# Fragments never finish their tour

**Found by** a tester (a model), on real daemons.

**How it showed.** On a full link, a flow whose IPv4 datagrams are all fragmented can take over 10 s to get out, if another of its phone's borders has a bridge with `br_netfilter` as its mesh interface.

**Cause.** A router's queue sends a short later fragment first, and a stop drops one that has outrun its first. The next stop's bridge holds the first for reassembly, so no receipt comes, and the next datagram tours too. The test forces that order.

**Fix.** A phone's fragments are one flow in a router's queues, so none passes another. Fragments of both families go past a bridge, as only IPv6's did, so none waits there for the rest.

**Tests.** `Kernels.AShortFragmentWaitsBehindItsFirst` and `test_a_flow_of_fragments_gets_out_though_its_tour_passes_a_bridge`.
