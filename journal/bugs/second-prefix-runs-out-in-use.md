# A second prefix runs out while its phone uses it

**Found by** a tester (a model), on real daemons.

**How it showed.** A dual-stack phone across a split opened a flow from its second prefix, sent one IPv4 packet, and stood still. The prefix was never advertised or renewed again, and the flow died after two minutes.

**Cause.** The IPv4 packet makes the address on credit the one in use. That has no claim here, so `hosted` gives nothing, and the advertiser takes the phone for one that has left.

**Still open.** The address in use should be kept for each family. That has not been tried.

**Test.** `test_a_second_prefix_lasts_while_its_phone_uses_it` is expected to fail.
