# `restore` jammed after going back to 0.5.0

**Found by** the tools tester (a model), on real daemons, before any release.

**How it showed.** After a `forget` and going back by an update, `restore` exited 1, and so did every later one.

**Cause.** The new `tidemeshctl` stays installed. It handed over `forgotten`, which 0.5.0 never takes, so the folder of restored files never emptied.

**Fix.** That file is left out for a daemon of 0.5.0.

**Cost.** As under 0.5.0 itself, such a restore does not bring back which routers were forgotten.

**Test.** `test_the_last_release_is_given_no_file_that_it_would_leave`.

## The latest admissions were left out too

**Found by** a tester of the fixes (a model), on real daemons, before any release. Of 45 admissions in a backup, 32 came back.

**Cause.** `admissions` was left out as well, and `expiring` gets other routers' orders only every ten minutes.

**Fix.** The tool joins both into one plain file, with the higher record for each phone. Either file may be the newer, since a router that has gone back no longer writes `admissions`.

**Cost.** The tool holds the records in memory once more.

**Tests.** `BothFilesAreJoinedForTheLastRelease` and `test_the_last_release_is_given_the_orders_that_a_backups_plain_file_lacks`.

**Open.** 0.5.0's own `tidemeshctl` reads only `expiring`, which is as fresh as it was under 0.5.0. Writing that too every 5 s would double the wear. `TheLastReleasesToolRestoresTheLatestAdmissions` is expected to fail.
