# A keeper that started alone on an empty disk was certain that nobody had any address

**Found by** the operator tester (a model), on real daemons. The keeper's link was down, and a phone's lease began and ended elsewhere meanwhile. The answer stayed wrong after the merge.

**Cause.** Only routers that the keeper had heard of could count as out of reach.

**Fix.** A keeper that knows of no other router records a doubt.

**Cost.** A router that is a district by itself is never certain, though it still gives the likely phone.

**Left,** as the tester of this fix (a model) showed. A keeper whose only acquaintances are as new as it is still takes them for the whole district. `test_nor_is_one_whose_only_neighbour_is_as_new` is expected to fail.

**Test.** `test_a_keeper_that_starts_alone_on_an_empty_disk_is_not_certain`.
