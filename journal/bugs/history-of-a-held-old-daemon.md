# `tidemeshctl history` printed a JSON exception during the upgrade

**Found by** the operator tester (a model), where a held 0.3.0 had no record.

**Cause and fix.** It required `doubt`, which 0.3.0 does not send. That is now optional.

**Test.** `test_this_tidemeshctl_reads_the_last_releases_history`.
