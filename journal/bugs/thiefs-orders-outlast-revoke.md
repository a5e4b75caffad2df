# What a thief admitted or ended outlasted `revoke` (in part open)

0.6 [undoes them another way](../undoing-a-thief.md), which says what is still open.

**Found by** the author of `revoke` (a model), who [left it open](../stolen-lamppost.md#left-open). A stolen router admitted phones for a year and ended others' admissions, and all that stayed. In a district that followed the README it could also ban phones and become a border.

**Cause.** An admission did not say who gave it, and replaced the one before without a trace. The README set up no operator's key.

**Fix.** An admission names its giver, and keeps the end that another router gave. On hearing of a revocation, each router makes the same record that puts that end back, which 0.5.0 takes too. A mere filter would have let the orders return when the router was enrolled again. The README's steps now have the key and `enrol`.

**Cost.** Three bytes an admission on disk. In memory and on the wire, a value now shares its end with the one before. Nothing dates a theft, so the router's honest admissions end too.

**Wrong guess.** The test that an empty router gets one copy then failed, and I blamed a stalled pull. In fact a neighbour whose link came up late pulled from the empty router, which sent back each record as it came. A pull now skips the slots that were empty when it was asked.

**Tests.** `RevokedOrders.*`, `test_revoke_undoes_what_the_thief_admitted_and_ended` and `test_with_the_readmes_set_up_a_lamppost_can_neither_ban_nor_become_a_border`.

**Open.** A thief can take another id, run 0.5.0, or push the records' clock on. A signature by each giver would take 16 MB for 250,000 admissions. The cheaper way, untried, is for each giver to keep a file of its own orders and give them again under the new key, while all others lapse. Leases, and a district with no key, are [limits](../limits-of-orders.md).

## The fix lost honest orders

**Found by** a tester (a model), on real daemons, before any release. An operator ran `unadmit` on both sides of a split and later revoked one of the two routers. The phone was admitted again for 300 days. With `admit` on both sides, it lost its admission.

**Cause.** A record kept only what its giver had heard. A merge dropped the loser without a trace. By reading, the record that undid an order also beat honest ones that came to light after the revocation.

**Fix.** Giving and merging share one rule, `AdmissionOrder::replace`: the winner keeps the latest order of any other router, with its stamp, even an ending. An undone record is marked, and its end follows that order from then on. 0.5.0's orders share a version, so their records' ends rank them.

**Cost.** By arithmetic, about 17 bytes in a record that replaces another router's, where it was about 9, or none after an ending. If every record did, the admissions' 12 MB would hold about 400,000, which [proved to be a bug](admissions-outgrow-their-room.md).

**Test.** `AnOrderThatCrossedTheThiefsHolds`, all of whose 15 cases failed before.

**Open, by reading.** Only one other order is kept, so revoking the last two givers loses a third's admission. Two honest orders that cross each other and the thief's are ranked by their bare stamps, whatever their eras.

The larger records also [overfilled 0.5.0](admissions-outgrow-their-room.md).

## A blackout soon after `revoke`

**Found by** the desk tester (a model), on real daemons, before any release. The admissions that `revoke` had put back were lost, and after `enrol ID` a restart revived the thief's.

**Cause.** The revocation was saved at once, and what it undid only minutes later. A start then refused the thief's records on its own disk, with the orders inside them.

**Fix.** A file is loaded whole and then undone. Undoing each record as it is read was rejected: the result could beat an honest order of the next millisecond. A revocation also hurries the write.

**Test.** `TheyAreUndoneOnADiskThatHadNoTimeToSaveThat`.

## A jump of the clock left the replaced order behind

**Found** by reading. After a blackout and a merge, `revoke` put back an admission that had ended early. A replaced order that is still running now moves with its record. It may have been given before the blackout, which then lengthens it.

**Test.** `WhatARevocationPutsBackHasMovedWithTheClock`.

## A router that heard only of the recovery

**Found by** the desk tester (a model), on real daemons, before any release. It was off from before `revoke` until after `enrol ID`, and then spread the thief's orders.

**Cause.** The new member's record replaced the revocation, and nothing else remembered it.

**Fix.** The record counts recoveries, and each gives the router another id as a giver. All earlier ones stay revoked. Voiding orders up to a stamp was rejected, since the thief chooses its stamps.

**Cost.** If a recovered router is wiped again, what it admits before it has heard its own record is undone. 0.5.0's `tidemeshctl` drops the count.

**Test.** `TheyAreUndoneByARouterThatHearsOnlyOfTheRecovery`.

## 0.5.0's `revoke` of a recovered router undid nothing

**Found by** a tester of the fixes (a model), on real daemons, before any release. An update leaves 0.5.0's `tidemeshctl` installed, and its revocation has no count. So routers revoked only the first id of the giver, which was void already.

**Fix.** A revocation also covers the count in the record that it replaces. Revoking several later ids on the chance was rejected, since each might be an honest router's.

**Test.** `ARecoveredRoutersAreUndoneByARevocationThatDropsItsCount`.

**Open.** The count is still lost, so the next recovery may get the thief's id. A router that was away for both that revocation and that recovery then spreads the thief's orders. So does a backup from before the revocation, at a router that has restarted since, for a phone that it has no later order for. `ARouterThatMissedARevocationByTheLastReleaseUndoesTheThiefsOrders` is expected to fail.
