# A border with a radio answered ARP for its provider's gateway

**Found by** a tester (a model), on real daemons. Two borders shared a provider's segment whose gateway was 100.64.0.1, and each could take the other for that gateway. In one run no phone had the internet.

**Cause.** The access interface has the same address, and Linux answers ARP on every interface for the addresses of all.

**Fix.** The uplink's filter drops questions for that address, unless the uplink has it. Any other interface whose subnet has it gets `arp_ignore=1`, on lampposts too.

**A wrong guess.** That setting seemed enough for the uplink too. But with it Linux does not answer for an address that has a peer, as `test_a_provider_may_have_the_gateways_address` showed.

**Cost.** Such another interface no longer answers for the router's addresses elsewhere.

**Test.** `test_a_border_with_phones_does_not_answer_arp_for_its_providers_gateway`.
