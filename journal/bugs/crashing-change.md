# No way back from a change that starts and then keeps crashing

**Found by** reading, after [the other faults of a hold](n44-hold-strands-a-router.md) were fixed.

**Cause.** The copies were removed as soon as the new daemon had started. A daemon of 0.3.0 removes them even before that, so the upgrade to this release had no way back at all.

**Fix.** The copies stay until a daemon has run for 40 s. Each start until then is noted, and a stop or a new boot clears the count. The sixth start goes back. `--stage` makes hard links to the
copies, which 0.3.0 leaves alone.

**Cost.** The copy takes its room for 40 s more. Five kills in a row just after a switch count as crashes, since the kernel's killer of large processes looks the same. A program that crashes only after 40 s, or
before `main`, does not go back. The unit removes the hold's link after 45 s, by `systemd-run`; that line has not run under systemd.

**Tests.** `test_a_router_whose_new_program_keeps_crashing_goes_back_to_its_copies`, `test_restarts_and_a_few_crashes_do_not_undo_a_switch` and
`test_a_router_goes_back_to_the_last_release_if_this_one_cannot_start`. The test of a restored backup now restores it both during the trial and after it.
