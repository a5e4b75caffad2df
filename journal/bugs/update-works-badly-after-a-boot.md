# An update that worked badly after a boot was not judged again

**Found by** reading (a model). [The first fix](update-with-no-way-back.md) was undone, since a storm alone could leave a router without its portal.

**Cause.** A trial shows only a warm start.

**Fix.** `ColdStart` compares the update with what ran before it, by turns. It differs from the first fix in four ways:

- The earlier program [keeps the update's portal](stand-in-lacks-the-portal.md).
- Being alone is waited out for ten minutes. A missing interface, or one that cannot be set up, is judged after three.
- The earlier program must mend one of those without bringing another.

**A wrong guess.** At first a lost carrier, uplink or hostapd counted too. A tester (a model) showed that one dark cable then sent a healthy router to its stale `mesh`, which cut off live neighbours (`test_a_cable_whose_far_end_is_off_after_a_boot_is_no_reason_to_restart`).
- No verdict against the update lasts. A neighbour that comes and goes at just the wrong times costs it six hours.

**Cost.** A router that stays alone after an update's first boot restarts twice an hour. One with a bad update is unwell for three minutes in every six hours. These restarts take no turns with the neighbours.

**Tests.** `ColdStart.*`, `test_an_update_that_leaves_a_router_alone_after_a_power_cut_yields` and `test_an_update_that_loses_one_of_two_links_after_a_power_cut_yields`, which were expected to fail, and `test_an_update_stays_if_what_ran_before_it_does_no_better`.

**A hold ended the comparison,** as that tester also found, so after `--release` the stand-in ran on until a restart. Now a hold or a switch's trial only puts the verdict off. `test_a_comparison_goes_on_after_a_hold` failed on 9499eae6.

**The wrong yardstick,** found by the desk tester (a model). A boot was judged by the services from before the trial. Those leave out idle ports, so a spare one hid a lost one. They also lack what the update itself brought into use, and after 0.5.0 `access`. The note now gets the services that the router has when the trial passes.
The test is `test_the_update_from_the_old_release_yields_if_it_lacks_access_after_a_boot`.

**Undone.** At first idle ports were noted too. Another tester (a model) showed that an unused one that was absent then sent a sound update to its stale `mesh` (`test_an_idle_port_that_is_absent_after_a_boot_is_no_reason_to_restart`). So a spare port still hides a lost one (`test_an_update_that_loses_one_of_two_links_after_a_power_cut_yields[True]`).
Untried: count a loss only if a noted name is absent, and fewer ports have a neighbour than at the pass.

**Mended in 0.7.** The note now also names the ports that were idle at the pass. A port in use that is absent is a loss, unless a port that was neither in use nor idle is up in its place.
A lost uplink or hostapd counts again, after ten minutes. A mesh cable's carrier, which was the wrong guess, still does not.

So a border whose provider is down for ten minutes after an update's first boot restarts twice, and runs its stand-in's `mesh` for three minutes.
A renamed cable whose far end stays off during the stand-in's turn is taken for lost under both, and the update stays.
The three tests were expected to fail: `AnUpdateWhoseUplinkFailsOnlyAfterABootYields`, `AnIdlePortDoesNotMakeUpForALostRadio` and `test_an_update_that_loses_one_of_two_links_after_a_power_cut_yields[True]`.
