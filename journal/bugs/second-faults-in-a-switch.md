# A switch that meets a second fault

**Found by** the tester of the operator's tools (a model).

**A lifted ban came back.** The records for 0.3.0 gave every ban the latest stamp, which beat an unban made elsewhere. Each ban now keeps its own (`ALaterBanDoesNotRenewOneFromTheLastRelease`).
The cost, from reading: after going back, a ban loses to a higher-stamped unban of that phone that it had not heard of, as it does in 0.3.0.

**Refused settings did not go back** if the first start was cut short, since systemd does not retry an exit with 2. They now go back whenever the start before, during the trial, did not end in a clean stop
(`test_refused_settings_go_back_though_the_first_start_was_cut_short`).

**Crashes were not counted on a full disk,** where `starts` could not be made. `--stage` now makes it, and it is written in place (`test_crashes_are_counted_on_a_full_disk`).
A file system that never writes in place may still refuse; that was not tried.

**A router that was off did not follow a switch back to 0.3.0 if the others had a second key.** A stage by 0.3.0 lists no keys, and so passed for the end of authentication. The one order that 0.3.0 keeps
was then the last key's password. The keys are now read from the installed configuration, and the first key's password comes last (`test_a_router_that_was_off_follows_a_switch_back_by_routers_with_a_second_key`).

The same tester found three more by reading:

| What | Fix | Test |
|---|---|---|
| Going back did nothing, at every start, if a restore had made the two names of the copy one file's | The name that was set aside is removed | `test_a_router_goes_back_though_a_restore_has_linked_its_two_copies` |
| Passwords took the room of the eight remembered labels | They have eight places of their own | `PasswordsLeaveRoomForEveryRememberedLabel` |
| Under systemd the link outlives the copies by 5 s, and a restore then brought the hold back | A daemon that cannot remove the link leaves an empty file that says that the hold has ended | `test_a_backup_brings_no_hold_back_through_a_link_that_could_not_be_removed` |
