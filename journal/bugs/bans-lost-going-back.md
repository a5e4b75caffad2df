# Going back to 0.3.0 lost every ban

**Found by** the tester of the border fixes (a model), on real daemons.

**Cause.** `notices` had a new format, which 0.3.0 took for damage. Reading its code showed that it would take the checksum of the new `routers` for a router, and that it had no order to pass on to a router that was off.

**Fix.** `notices` is again a list of 0.3.0's records: the bans, the last 512 unbans, the borders' standings and the last order. One more record, whose key is too long for 0.3.0, has this release's
contents. When 0.3.0 writes the file it drops that record, so its changes count at the next upgrade. `routers` has its checksum at the end, behind bytes at which 0.3.0 stops.

**Cost.** Each ban is in the file twice. 0.3.0 reads 1 MB at most, which is some 6,000 bans with the longest notes; `ban` stops at 1,024.

**Test.** `test_bans_outlast_a_switch_back_to_the_last_release`, with a router that is off for an unban and the switch.

**What failed.** At first that router did not follow. A stage by 0.3.0 lists no keys, and so looks like the end of authentication; the last order was then the keyed one, which was believed only unsigned.
