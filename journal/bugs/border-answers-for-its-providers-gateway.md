# A border with phones answers ARP for its provider's gateway

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** Two borders with `access` shared a provider's segment, whose gateway had the pool's first address. After the switch restarted, one took the other for its gateway, and stayed `doubtful`. When both did, phones had no internet.

**Cause,** by reading. The access interface has the gateway's address, and Linux answers ARP for it on every interface.

**Test.** `test_a_border_with_phones_does_not_answer_arp_for_its_providers_gateway` expects the failure.
