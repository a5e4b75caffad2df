# N44: a hold or a stage leaves a router that cannot start, or loses every lease

**Found by** the operator and outside testers (models), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| With `state_dir` mounted `noexec`, a held router never started again. | The copy was never tried. | `--hold` runs it with `--check`. If it cannot run at a later start, the installed program runs with the held settings. |
| A held router whose key file had been replaced came back cut off. | The keys were not copied. | They are. A key file that shares a key with the copy still takes effect, so a key can be changed during a hold. |
| One port for the map and the metrics was staged, and no router started. | Nothing checked it, and the copies went first. | The configuration refuses it, and `--stage` tries new ports. The copies stay until the new daemon has started; if it cannot, the router goes back to them. |
| The pool was edited before `--hold`, and `--stage` passed a move that lost every lease. | Only files were compared. | `--hold` refuses files that the running daemon has not read, and copies the running program. `--stage` also asks the daemon for its pool. |
| A restored backup brought the hold back. | The link beside the configuration stayed. | The daemon removes it, or under systemd the unit does. |
| A file of the same size and time left the router ready. | Only those were compared. | `held/checked` has a CRC-32 and the mode of the program, the configuration and the key file. |

`held/staged` keeps its four lines, since the 0.3.0 daemon that is held for this upgrade reads what the new `--stage` writes. That upgrade was run once on real daemons, with two
borders, a ban, a download and one router off: all followed, and the standby stayed active.

The event loop read these files at each `status` and survey. A thread now does. So that an answer reflects a change made a moment before, the loop waits up to 50 ms for that thread, and
not at all once the disk has been slower than that.

`--hold` at first compared the file's text, and so refused a change of spacing; it now compares keys and values.

**Cost.** One more thread, and one `access` a second. A change of the key file after `--stage` needs another `--stage`.

**Tests.** The first six of `tests/system/test_hold.py`.

**Still open.** A 0.3.0 daemon does not tell its `ipv6` prefix, so an edit
of that before its `--hold` goes unnoticed. The unit's new line has not run under systemd.

**Broken again.** The tester of the border fixes (a model) found that `--stage` read the held copy by the new rules. A value that 0.3.0 took and this release refuses, such as a `portal` with no scheme, stopped the stage even
once the file was mended. Of the copy it now reads only the pools, paths and ports. The test is `test_a_held_setting_that_the_new_program_refuses_does_not_stop_a_stage`.

The same tester found that [going back to 0.3.0 lost every ban](bans-lost-going-back.md). Nor was there a way back from [a program that starts and then crashes](crashing-change.md).
