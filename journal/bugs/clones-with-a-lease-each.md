# Clones with a lease each go unreported after a merge

**Found by** a tester (a model), on real daemons.

**How it showed.** Two phones with one MAC address got a lease each, at the same time, on the two sides of a split. Both went on sending and getting packets. 30 s after the merge, no router had reported them.

**Cause.** Only a route that swings begins a watch. `Presence::seek` takes the other lease's route only if its own sighting is clearly the later, and asks nothing about an address that its phone does not use. Forwarded packets are no sightings.

**Still open.** A router should begin a watch when another hosts a lease of its own phone. That has not been tried.

**Test.** `test_clones_with_a_lease_each_are_reported_after_a_merge` is expected to fail.
