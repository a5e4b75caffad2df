# The update from 0.5.0 passed its trial with an interface lost

**Found by** the tools tester (a model).

**Cause.** A trial is judged by the list of services that the earlier program noted, and 0.5.0 notes none.

**Fix.** With no list, the router is taken to have been able to set up its interfaces. One that could not under 0.5.0 either now goes back, which is the side that can be undone.

**A mesh interface that the first bundle left out** still passed. The earlier settings do not say which interfaces mattered, but 0.5.0 leaves a permanent entry in the kernel for each neighbour. The trial's first start adds their interfaces to its note.
A neighbour that had since gone counts too. On a tunnel with no MAC addresses there is no entry, so each one that has 0.5.0's guard counts, even an idle one. Only a later bundle can drop that.
`test_a_trial_after_the_old_release_misses_no_tunnel_left_out` failed on 9499eae6.

**Tests.** `test_a_trial_after_the_old_release_fails_at_an_interface_not_set_up`, and `test_a_trial_after_the_old_release_misses_no_interface_left_out`. The first try used the tester's trigger, a filter of priority 1 on the uplink, which had meanwhile stopped being a fault.

**The reverse,** found by the desk tester (a model): a router that lacked the sent key under 0.5.0 too went back, since only this release lists that fault. It now counts as there before (`test_a_sent_key_that_the_old_release_lacked_too_fails_no_trial`).

**Errors that 0.5.0 only logged** also sent the update back, as that tester found. One was false: an uplink with an MTU under 1,280 has no IPv6 settings, and the attempt to read one also skipped the machine's own. It is now passed over. The reason for going back also names the interface.
The test is `test_an_interface_that_was_too_narrow_for_ipv6_before_fails_no_trial`, whose idle mesh port is still open: nothing says whether 0.5.0 could set that up.

**Also open.** That trial misses a hostapd that its settings leave out, of which the kernel keeps no trace (`test_a_trial_after_the_old_release_misses_no_hostapd_left_out`).
