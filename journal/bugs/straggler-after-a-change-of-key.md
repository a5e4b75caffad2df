# A router that missed a switch never followed once the key had been changed

**Found by** the operator tester (a model), on real daemons. The change left the pools and the wire format alone. The router was given the new key, joined the mesh and was staged again, but stayed held. 0.3.0 followed.

**Cause.** The staged keys were compared only with those at the time of the order.

**Fix.** A router that knew of the order when it was staged or started also follows if the checksum is the order's and the change keeps the terms that it runs on. Such a change cannot take it out of the mesh.

**Rejected.** The same for a router that hears the order as it is given. One that had not staged the district's new key would switch, though `switch` had counted it as left behind.

**Cost.** That router does switch at its next start, and is apart as before, until it is given the key.

**Test.** `test_or_though_the_key_was_replaced_if_it_is_given_that_and_staged_again`.

**Left,** found by the tester of this fix (a model). A router that gets the key and is staged again while it is still cut off knows of no order then, and never follows. 0.3.0 does.
`test_a_router_that_is_given_the_new_key_while_it_is_cut_off_follows` is expected to fail.
