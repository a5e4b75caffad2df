# Updates and switches each had their own trial

`Hold` and `Slots` each counted starts, judged them, and had a handler in `main`. Now `Trial` decides for both, and `main` has one path. They differ in their terms (one crash against five) and in the renames that lead back,
whose names 0.5.0 fixes. A switch so gained the alarm that ends a start which hangs, which procd has no watchdog for.

These were found where the two met, the first two by reading and the rest by the desk tester (all models):

| How it showed | Fix | Test |
|---|---|---|
| A second daemon, started by mistake, ended a trial as a crash. One of another build retired the update. | A start first sees that no daemon runs, and only a daemon that has started retires an update. | `test_a_second_daemon_that_is_started_by_mistake_ends_no_update` |
| `systemctl reload` stopped at `--check`, so no fault was listed. | The check comes second. | `tests/boot/operator` |
| The old package ran the update again, if the new one had come by a switch. | The daemon that passes that trial retires it too. | `test_the_old_package_runs_when_it_is_installed_again_after_the_new_one` |
| A held router had no fallback from an update's settings. | The held copy counts its own starts. | `test_a_held_router_falls_back_too` |
| `--hold` was taken during an update's restart, and stopped the update. | A trial counts from its rename. | `test_a_hold_is_refused_during_a_trial` |
| A switch's trial never ended if the disk refused once. | It is tried every 10 s. | `ATrialThatTheDiskCouldNotEndIsEndedLater` |
| A sound trial on a read-only disk held up every wave. | That router is `unable`. | `test_a_sound_trial_that_its_disk_cannot_record_holds_up_no_wave` |

**Cost.** Settings that are refused during a switch's trial now go back at once, even after an orderly stop. They did a second later.
