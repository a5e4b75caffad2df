# A late disk undid an update, and a `forget`

**Found by** the updates tester and the desk tester (both models), on real daemons.

**How it showed.** Disks were mounted 3 s late, and the old program ran on with no portal. A forgotten router was listed again, after a restore too, and the next `forget` could not be saved.

**Cause.** Each part chose for itself whether to watch its file, and `restore` had a list of its own. `update/`, `radios` and `seqnos` were read once, and nothing took what was found of `forgotten`.

**Fix.** `state_files.hpp` lists the files that are merged, with their bounds and checks, and the three files have their merges. The updater reads its folder again when another disk is mounted,
and restarts if that has another update. A held router waits for its disk before it chooses an update.

**Cost.** One `stat` every 2 s, on the disk's thread. Until the disk comes, the router runs on [a copy of the update's settings](stand-in-lacks-the-portal.md).

**Left.** `switched` and `completed` are still read only at a start. The order of a switch is in `notices` too.

**Tests.** `test_a_disk_that_comes_late_brings_its_update_back` and `test_a_forgotten_router_stays_forgotten`.
