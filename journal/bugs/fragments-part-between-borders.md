# A packet's IPv6 fragments went to different borders

**Found by** the uplinks tester (a model), on real daemons.

**How it showed.** A phone walked to another border, across a mesh link with an MTU of 1,280. None of its next 30 datagrams of 1,400 bytes got out, while short ones did.

**Cause.** A full fragment has no room for the wrapping there, and so follows the default routes. The short last one stayed wrapped, and went to the flow's exit. Each border waited for the rest.

**Fix.** Every IPv6 fragment needs as much room as a full one, so all lose their wrapping at the same link.

**Cost.** A look at the link's MTU for each short IPv6 fragment.

**Test.** `test_a_packets_fragments_stay_together_at_the_narrowest_link`. Its first form passed without the fix, since the default route beyond the narrow link led to the flow's own exit.
