# `history` named a phone for the wrong time

**Found by** two desk testers and the tester of suspicions from reading (all models), on real daemons.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Asked by MAC address, a lease from beyond a split was `after`. | Its age is in the line before the first that names the phone. | That line is kept. | `KnowsTheAgeOfALateLeaseWhenAskedByPhone` |
| A phone was `then`, 14 s after its lease. | An end was dated by when a paused router noticed it. | Such a stay breaks off where the pause began. | `DoesNotCarryALeaseThroughAPauseInWhichItEnded` |
| A phone that named its old address beyond a split was `after`. | Such a claim has only its last renewal. | It may be as old as the split. | `AnUndatedLeaseFromBeyondASplitMayBeAsOldAsTheSplit` |
| A backup's ended lease was `then`. | Any location of the address counted as a sighting. | One that names another phone does not. | `test_a_backups_lease_is_not_vouched_for_by_another_phones_location` |

**Cost.** While a router stays dead, the split is counted from its death, so `perhaps` reaches further back than it need.

## Leases from a disk

The operator tester (a model) saw the first and the third. The other two were found by reading (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart, a lease was listed 2 s too long. | The table keeps a recalled lease up to 3 s past its deadline, since clocks lag. | The history goes by the deadline. | `test_a_lease_is_listed_no_longer_by_a_router_that_recalled_it_from_its_disk` |
| Any lease was listed up to 1 s too long. | Its end waited for the next look. | The recorder wakes for it. | `EndsALeaseAtItsEndAndNotAtTheNextLook` |
| A backup's lease that lost was `then`. | Only a winner could be marked as from a disk. | So can losers, in a way that 0.5.0 reads past. | `ASavedLeaseThatLosesIsNoSurerThanOneThatWins` |
| A firm lease's location vouched for a backup's lease. | It names no phone. | It counts only if it was announced after the lease came, or the running clock dates the lease. | `OnlyALocationFromAfterASavedLeaseCameVouchesForIt` |

**Cost.** After a blackout, a phone that was seen before the keeper started or joined its fragment is `perhaps` until it renews or roams.
