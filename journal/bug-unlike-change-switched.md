# A router that had staged another change switched anyway

**Found by** the operator tester (a model), on real daemons. `switch` reported it as left behind or down, but it switched to its other pool and left the mesh.

**Cause.** The order held only the label.

**Fix.** A second notice has the terms of the change that most routers staged. A router with other terms logs that and stays held, until it is staged anew.
One that hears the order in a Hello still follows: it is apart already, and the keys, which are among the terms, may have changed since.

**Later.** The same tester found two more ways. A router also followed the Hello that a neighbour in the mesh sent for a stranger; now only a router that is apart is believed
(`test_an_order_that_is_repeated_for_a_stranger_does_not_switch_an_unlike_change`). And one that was off for a change and its undoing switched to the first, and left the mesh. The terms that count are now the
latest switch's (`test_a_router_that_was_off_does_not_switch_to_a_change_that_was_undone`).

Another tester (a model) found two faults in that. A router no longer followed if the district had added a key before a later switch, since the keys are among the terms. A change that keeps the router's own terms
cannot take it out of the mesh, and is now followed (`test_a_router_that_was_off_follows_though_a_key_was_added_before_a_later_switch`). And a router in the mesh believed the Hello of a straggler that had missed the undoing.
A Hello now overrides the terms only at a router that has caught up and is apart from most of the district (`test_nor_when_a_router_that_missed_the_undoing_repeats_the_order`).

**Left.** A router that hears the straggler while it is cut off from the district still follows, since it cannot tell that from a switch that it has missed. `test_nor_when_it_hears_only_that_router` expects that failure.
By reading, so does one that hears it over 2 s before it gets the district's notices.

**Cost.** One more notice for each of the last eight switches. A router with other terms follows a Hello only after it has caught up.

**Test.** `test_a_router_that_staged_another_change_switches_only_once_it_has_the_same`.

**What that fix broke,** as a later tester (a model) showed. Routers with other terms no longer follow a forced switch while they are over half of the district, since they are not apart from most. The district stays split.
It takes `--force` and a change of key that is half done. The fix stays, since the older bug needed only two routers that were off.
`test_a_forced_switch_is_followed_though_most_routers_have_more_keys` is expected to fail.
