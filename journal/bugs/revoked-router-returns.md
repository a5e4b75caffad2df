# A revoked router became a member again

**Found by** the updates and desk testers (models), on real daemons. It came back for good beside a wiped router that still had the old line in `key_file`, or by a second key that was being added at the time of the theft. It came back for up to a minute beside a router that had been off.

**Cause.** A router retired only the keys that it had loaded, and only when it opened a sealed copy. Nothing looked at who used a key.

**Fix.** The sent key retires the others when it is given by hand too. `revoke` signs the fingerprints of all keys in use. An outgoing key is good only for members, and a revoked id needs the sent key.

A router that hears the order within 10 s keeps its link to the revoked one for the overlap, since that may be the only way to other members.
By reading, one whose wall clock was behind took every order for so fresh. It now goes by the clock that stamps orders, which `revoke` sets (`KnowsALateOrderByTheDistrictsClockIfItsOwnIsBehind`). If no router has the time, nothing can date the order.
A thief that takes a member's id is [still open](../limits-of-orders.md). Letting an outgoing key keep only the links that are up would pass its test, but a router that was off links to the thief before it hears of the revocation.

**Test.** `KeyRingTest.TheSentKeyReplacesTheOthersWhenItIsGivenByHand`, and `tests/system/test_changes_of_key.py`.

## A new id, and a key that only the thief had

A key that was added after `revoke` shut out only revoked ids. It is now good only for members, as an outgoing key is. So a new router needs the sent key, as the manual says.

**Test.** `test_a_thief_with_a_new_id_cannot_use_a_second_key_that_only_it_had`.

## The stolen key stays in `key_file` (open)

**Found by** the desk tester (a model), on real daemons, also under 0.5.0. A router whose disk was late linked to the thief, and later spread its leases. A district that was restored from backups ran on the stolen key, and showed no fault.

The daemon may not write `key_file`, and with no disk it looks like a new router, which must join by that file. A restored router has the records to know better, and now shows a fault. It cannot drop the key, since it has no other.

**Tests.** `test_a_district_that_has_lost_the_sent_key_says_so_until_it_is_sent_another`. `test_a_router_whose_disk_is_late_keeps_a_revoked_one_out` is expected to fail.
