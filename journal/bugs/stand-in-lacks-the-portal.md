# A late disk or a fallback turned an update's portal off

**Found by** the updates tester and a tester of the fixes (both models), on real daemons.

**Cause.** An update's settings were only in `state_dir`, and went with its program. But they are of two kinds. A few tie the daemon to the machine, and may be why it fails. The rest say what phones get, which must be alike on every router.

**Fix.** What stands in for an update keeps only its own keys of the first kind, and takes the rest from the update. It skips keys that it does not know. If it must refuse a value, it runs with no `access`, so that the next update still reaches it.
The settings are also copied beside the configuration. That copy is a slot with no program, which is used while `state_dir` has no update, and has the same fallback.

**Rejected by argument.** Serving no phones until the disk comes needs a mark outside that disk too, and makes lost flash a dead router. Learning the portal from neighbours fails in a blackout, where all have the same late disk.

**Cost.** The systemd unit opens one more folder for writing, so this needs the package. A router that is wiped keeps the copy, and lists a fault until it has the update again. `nat` counts as the machine's, since it needs a module.

**Tests.** `test_a_portal_that_an_update_turned_on_stays_on`, `test_a_router_that_cannot_obey_an_updates_settings_runs_but_serves_no_phones` and `test_a_router_with_a_new_disk_fetches_its_update_again`. All failed on 36c131dd.

**A hole in the fix,** which a tester (a model) found. An update that is installed while the disk is away stays under the mount point, and outranked the copy at each later late boot. The copy now has its serial, and an older slot only stands in for it (`test_an_old_update_beneath_a_late_disk_turns_no_portal_off`).

**Two more,** from the same tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| What stood in for an update with no `--settings` took all those of the update before, even its portal. | An empty path meant both "no such file" and "nothing is stood in for". | They are told apart. | `test_a_portal_that_an_update_with_no_settings_ended_stays_off` |
| A bundle of 0.5.0 turned a portal on, and a late disk at the next start turned it off. | 0.5.0 renews no copy when it passes a trial, and nothing else runs then. | The installed program copies that trial's settings beforehand, to `trial/` within the copy. They count only while the disk knows nothing of that trial, and never for the machine's set-up. The next start that has the disk removes them. | `test_a_late_disk_just_after_a_bundle_of_the_old_release_keeps_to_its_verdict` |

Both failed on 9499eae6. Writing the trial's settings over the copy itself was rejected: a disk that died in the trial would leave an untried `mesh` with no way back.
The second costs one run of `--version` at each start of a trial. If the disk is lost during a trial of 0.5.0, phones get its untried settings until the router has that bundle again, or a later one. A tester (a model) showed that, with a portal that stayed off (`test_a_disk_that_dies_in_a_trial_of_the_old_release_leaves_the_portal_on`). The fix was kept, since this needs a fault within the trial's minutes, and the old bug only a late disk at any next start.

**The hole beneath the disk was only half closed,** as the desk tester (a model) found. The hidden slot still gave `mesh`, `access` and the rest of the set-up, so a router could be alone while its disk was away. Now the copy counts whole, until that fails five starts. The copy's serial also advances when a bundle has the same settings as the last, or a hidden trial from between the two would outrank it (`test_a_failed_trial_beneath_a_late_disk_turns_no_portal_off`).
