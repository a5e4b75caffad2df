# A call stayed at a border that it had once touched

**Found by** a tester (a model). After an outage of 5 s a call kept another address for good, in 3 runs of 3. Its first datagrams had met a dead provider there, or it had left there in a long outage.
The explorer had found its kin: a call with no answers went back to a border that never carried it.

**Cause.** The oldest answered binding won, and a binding kept the age of its first datagram for three minutes.

**Fix.** A binding's age counts only while it really has the flow, and one that is outbid gives it up. [The options](../a-borders-word.md#whose-a-datagram-flow-is).

**Cost.** The tour that takes a flow from a border can make one more trip to it.

**Tests.** `test_a_call_goes_back_from_a_border_that_its_first_datagrams_met_in_vain`, `one-way-call-goes-back-to-a-border-that-never-carried-it`, `Bids`
