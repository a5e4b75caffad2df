# After `revoke`, the old key was heeded again from members' ids

**Cause.** A router that got only its own copy, in a Hello across a split, could not hand the key to its side. It lacked their copies, and could not seal one since it might not know all who were revoked. So it went on heeding the old key, and a thief can take any id.

| Option | Why not |
|---|---|
| Challenge the neighbour by its public key | Its later packets have only the old key's MAC, which the thief can make. And it would still pass on whatever the thief told it. |
| Take the key only once every revocation has been handed over | After revocations on both sides of a split, no hash of the list would ever match. |
| Stay apart until the merge | An outage for that router's phones, and a cut through its side. |

**Fix.** The signed change has a Bloom filter of all who were ever revoked, in place of their hash. It never misses one, so whoever has the key can seal it to any member at once. Nothing waits for copies any more: the overlap is a plain 10 s, and no old key is saved or heeded. Revocations are no longer handed over in Hellos.

**Cost.** By arithmetic, the filter wrongly bars one member in 900 after 50 revocations, and one in 40 after 100. Such a member needs the operator's own copy, as all did before. A change that 0.5 gave has no filter, so nobody seals its key.

**Tests.** `test_a_router_that_got_only_its_own_copy_heeds_no_thief_with_a_members_id` failed before. `test_a_router_that_got_only_its_own_copy_takes_its_side_along` shows the side's change.
