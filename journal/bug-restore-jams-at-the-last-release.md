# `restore` jammed after going back to 0.5.0

**Found by** the tools tester (a model), on real daemons, before any release.

**How it showed.** After a `forget` and going back by an update, `restore` exited 1, and so did every later one.

**Cause.** The new `tidemeshctl` stays installed. It handed over `forgotten`, which 0.5.0 never takes, so the folder of restored files never emptied.

**Fix.** That file is left out for a daemon of 0.5.0.

**Cost.** As under 0.5.0 itself, such a restore does not bring back which routers were forgotten.

**Test.** `test_the_last_release_is_given_no_file_that_it_would_leave`.
