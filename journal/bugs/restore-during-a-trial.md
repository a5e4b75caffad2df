# A backup that replaced the state folder during a trial brought the hold back

**Found by** running the operator tester's (a model) script for [N44](n44-hold-strands-a-router.md) again, on real daemons. A later fix had broken it.

**How it showed.** Within 40 s of a switch, the state folder was removed and a backup from the hold was put in its place. The router started its old program on the old pool.
If its file had been edited since the switch, it did not follow again, and stayed apart.

**Cause.** Since [the trial](crashing-change.md), the link beside the configuration outlasts the switch. Only a file inside the state folder told a trial from a hold. Our test copied the backup over the folder, which keeps that file.

**Fix.** A start on trial leaves a mark beside the control socket. A hold that has such a mark is put on trial again, so its way back lasts too. Going back, or ending the hold, removes the mark.

**Rejected.** Ending the trial at a reload. It passes the script, but misses an edit that is followed by a restart.

**Left.** The mark is in memory. If the machine also reboots before the trial ends, nothing on it shows that the switch was made. It then follows the switch again, unless its files have changed.

**What the fix broke.** Its tester (a model) restored under the running daemon. `--hold` then said "held already" and `--stage` succeeded, but the next start ended that hold and ran the staged change with no switch.
Both now resume the trial first.

**Tests.** `test_nor_when_it_takes_the_whole_folders_place_during_the_trial` and the one after it.
