# A backup that was copied in during a switch's trial brought the hold back

**Found** before 0.5.0, and listed then as a limit.

**Cause.** The held program's presence alone meant a hold.

**Fix.** A switch renames that program, and whatever ends its trial first removes the staged change. So the two names beside a staged change can only come from a copy, and mean a trial.

**Test.** `test_a_backup_that_is_copied_in_during_a_trial_brings_back_no_hold`.
