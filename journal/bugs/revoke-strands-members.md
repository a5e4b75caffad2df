# `revoke` and `enrol` cut off innocent routers

**Found by** the updates and suspects testers (models), on real daemons. A router that heard its new key over a useless link left its own side. One that was enrolled beyond a split, or was recovered after a theft, was shut out. A first `enrol` in a split took a border out of use.

**Cause.** The overlap of keys ended by time alone. Only `revoke` could seal a key. It ignored ids that had been revoked, and `enrol` ignored routers that were unheard.

**Fix.** The change says how many copies there are, and the overlap begins when a router has them all, even after a restart. A neighbour seals the key to any signed member, which checks it against the signed hash. Both commands refuse in the other two cases.

**Wrong guess.** That any router with the key may seal it. One that was only handed its own copy still takes the thief for a member. So the change also has a hash of the revoked ids, which must match first.

**Test.** `KeyRingTest.KeepsTheOldKeyForMembersUntilItHoldsTheirCopiesEvenThroughARestart`, and `tests/system/test_changes_of_key.py`.

**At full size.** Ten real daemons in a line, on 2 Mbit/s links that lose 20%, held 1,190 further members, and four of them were split away. In one run `revoke` took 3.3 s. Its side had dropped the old key after 41 s, and the other 35 s after the merge. Neither side's end routers lost sight of a member, and no fault showed.

In one run of 200 real daemons in a grid with no loss, the thief was shut out after 12 s. Two corners never counted fewer than the other 199. All of those ended with one key and no fault, and had undone the thief's `admit` and `unadmit`.
