# An update that worked badly after a boot was not judged again

**Found by** reading (a model). [The first fix](bug-update-with-no-way-back.md) was undone, since a storm alone could leave a router without its portal.

**Cause.** A trial shows only a warm start.

**Fix.** `ColdStart` compares the update with what ran before it, by turns. It differs from the first fix in four ways:

- The earlier program [keeps the update's portal](bug-stand-in-lacks-the-portal.md).
- A loss that a late neighbour or provider explains is waited out for ten minutes. Only a missing interface, or one that cannot be set up, is judged after three.
- Any loss of the router's own counts, and the earlier program must mend one without bringing another. A lost way out does not count, or a whole district would restart at once.
- No verdict against the update lasts. A neighbour that comes and goes at just the wrong times costs it six hours.

**Cost.** A router that stays alone after an update's first boot restarts twice an hour. One with a bad update is unwell for three minutes in every six hours. These restarts take no turns with the neighbours.

**Tests.** `ColdStart.*`, `test_an_update_that_leaves_a_router_alone_after_a_power_cut_yields` and `test_an_update_that_loses_one_of_two_links_after_a_power_cut_yields`, which were expected to fail, and `test_an_update_stays_if_what_ran_before_it_does_no_better`.
