# A trial that was ended by hand hides 0.3.0's next hold

**Found by** the operator tester (a model), on real daemons. A router was put back on 0.3.0 by hand within 40 s of the upgrade. At the next try, 0.3.0's `--hold` succeeded, but `--stage` said that the router was not held, and a crash started the new program.

**Cause.** 0.3.0 leaves the copy that was set aside, and puts its own beside it. A backup that is restored during a trial leaves the same files, and must not hold the router.

**Not fixed.** Only the files' times could tell the two apart, and a restore or a board with no clock upsets those. This release's `--release`, before going back, removes the copy.

**Test.** `test_a_hold_by_the_last_release_counts_after_a_trial_was_ended_by_hand` is expected to fail.
