# A held router ignored its new key, or went back to a revoked one

**Found by** the operator tester (a model), on real daemons. The router had missed both steps of a change of key, had a full disk at the first, or had a backup restored. Its log said only `reloaded`.

**Cause.** The key file was taken only if it shared a key with the one copy on the disk, which a restore overwrote.

**Fix.** A reload compares the file with the keys in use. It takes any file while half or more of the known routers are out of reach, and logs one that it passes over.
Each set of keys is saved under a new name, and the last counts, so a restore cannot replace it.

**Cost.** A held router that is cut off and reloaded takes a key that was meant for the switch, and is apart until then. A start alone takes no unrelated key, since that is what a hold is for.

**Later.** The same tester found that a disk that was full for both steps undid the change at the next start, since no copy was saved. An empty file, named after the checksum of what was taken, now shows that start which key file to believe.
And a router that had been apart for a day had forgotten the others, so it refused the reload. One that is alone now counts as apart (`test_or_by_one_that_remembers_no_other`); two that are apart together do not.

**Left.** A backup from before the change of key, restored onto an empty disk, brings the old key back until a reload (`test_nor_one_that_is_restored_onto_an_empty_disk`). The router has the same files in two histories:
the district has changed its key since the backup, or the operator has since installed a key that is meant for the switch. Only its neighbours' packets could tell it, and not always: a neighbour
that signs with the new key may be one that was reloaded while it was cut off. To follow it would take this router out of the district until the switch. That was not built.

**Tests.** The first three of `test_held_router.py`.
