# A backup from an earlier hold replaced or ended the present one

**Found by** the operator tester (a model), on real daemons. The router came back on an old program and pool and dropped a lease, or switched by itself.

**Cause.** Every hold used the folder `held/`, so a restore overwrote its files.

**Fix.** Each hold has a folder with a random name inside `held/`, and the link leads there. `--hold` removes the others.

**Cost.** A restored copy takes up room until the next `--hold`. A hold that 0.3.0 began still uses `held/` itself.

**Test.** `test_a_backup_from_an_earlier_hold_leaves_the_present_one_alone`.

**Still open.** `cp -r` cannot write over the held program while it runs. It restores all else and exits with 1 (`test_plain_cp_restores_a_router_that_runs_its_held_copy`); `cp -rf` and `tar` work.
A mend would need a second copy of the program. Run from one in memory, a held 0.3.0 exits with `cannot find /proc/self/exe`, so that would strand a router in the middle of an upgrade.
