# A confirmed order was undone by an earlier one

**Found by** the records, updates, phones and suspects testers (models), on real daemons. `ban`, `admit` and `unadmit` exited 0 and were then undone: at a merge, at a router that was catching up, and with no fault when two orders came half a second apart.

**Cause.** Admissions were ranked by their ends. A second ban reused the first one's name, which an unban elsewhere had voided.

**Fix.** Each order has [a stamp](../../docs/records.md#which-order-is-the-later). An admission's version is the stamp's second, so 0.5.0 ranks it alike. Within one second, the winner's record is made to end after the loser's, which is what 0.5.0 goes by. Each ban has a new name, and an unban leaves a pardon.

**Rejected, by reasoning.** Reading the wall clock at every order lets one wrong clock win every race. Naming a ban by its phone and time needs no pardon, but every lifted ban would then take room for good. New names alone would let a second ban outlive a later unban.

**Cost.** By `bench_records 250000 1`, memory grows from 2.8 to 4.7 MB, writes from 4 to 7 MB a day, and a start with an empty disk from 25 to 49 s. The file, which 0.5.0 must read, grows from 2-4.5 to 6-11 MB. 0.5.0 knows no pardons, so in a signed district it keeps such a ban until it is updated.

**Test.** `TheLastOrderHolds` in `tests/unit/admin/later_order_test.cpp`, which passed seeds 1 to 200, and `Admissions.OfTwoOrdersAcrossASplitTheLaterWinsWhateverItsEnd` and `Bans.OfABanAndAnUnbanAcrossASplitTheLaterWins`.

## Long splits, and clocks that were set apart

The first fix left two ways to undo an `unadmit`, which its author listed.

**It was forgotten after a day.** One that ends or shortens an admission is now kept for the longest admission's length. A portal might end thousands a day, so only 32,768 are.

**Stamps of two eras were compared as one clock's.** An admission now names its era, and the latest orders of other eras that it had heard of. Each router notes how far apart two clocks were when they met. If that shows the lower stamp to be the later, it gives that order again with a stamp above the other's. If nothing shows it, an ending wins.
At first that let an ending from before a blackout beat a fresh admission at a router that was catching up. A router that held the ending before the admission was given now knows which is the later.

**Rejected, by reasoning.** Restamping a daemon's own orders at a jump, as before: an order from before the split could then beat one that had replaced it. Letting the shorter of two admissions win: one that had run out would then beat a confirmed one.

**Tests.** `CrossingOrders.*`. The property test had left out the orders that nothing can date, and never restarted its first router. `OrTheStricterWhereNothingCanOrderThem` has both, and old disks. It passed seeds 1 to 200, and without the rule for eras it fails on one of its twelve.

A ban also beat a later unban of another era. A router that has met both clocks now voids it (`OfABanAndAnUnbanOfTwoErasTheLaterWinsWhicheverClockIsAhead`).

**Open.** In a signed district that router cannot tell the others what it found, so the ban stands.

## An order of 0.5.0's broke the chain

**Found by** a tester (a model), on real daemons. An `unadmit` was followed by an `admit` at a router of 0.5.0, and that by one in a new era. When the first router came back, its ending beat both.

**Cause.** 0.5.0 keeps the version and drops the era, so nothing showed that the last order followed the first.

**Fix.** An order with no stamp beats all up to its version. One that follows it now notes that version for every era.

**Test.** `AnAdmissionFollowsAnEndingThroughAnOrderWithNoStamp`.

## Going back revived a pardoned ban

**Found by** the tools tester (a model), on real daemons. In a signed district only the pardon hides a ban from beyond a split, and 0.5.0 knows none. The file of lasting records now lists such bans as lifted, with a count that tells this release to skip those entries. After going back and updating again, `status` asks for `enrol`, which signs them.

**Test.** `test_a_ban_that_was_lifted_across_a_split_stays_lifted_under_the_last_release`.

## Across a router of 0.5.0

A tester (a model) split a line whose middle router ran 0.5.0. Endings at one end beat admissions that were given 20 s later at the other. With either release alone, the admissions win.
By reading, 0.5.0 passes on no clock, so the ends' eras cannot be compared. The first router's other orders then move `last_undated()`, and an ending wins.

**Fix.** Only [plain forms](admissions-outgrow-their-room.md) cross 0.5.0 now. They are ranked by their seconds, which also set a clock that is behind.

**Cost.** If a clock is set ahead during the split, its earlier admission now beats a later ending across 0.5.0, where the ending used to win.

**Tests.** `test_a_later_admission_beats_an_ending_beyond_a_router_of_the_last_release`, `TheySetTheClockOfARouterThatHearsNoOther`.

**Open.** An ending of 0.5.0's is the same bytes whenever it was given: the old record, a second longer. `AnEndingOfTheLastReleasesBeatsAnEarlierAdmissionThatItCrossed` is expected to fail.

## A power cut that is itself the split

A busy router saved others' admissions every ten minutes, or sooner if news stopped or their giver was out of reach. Neither helps if the power goes first.

**Fix.** It saves every 5 s, and both exceptions have gone.

**Cost.** 17,280 writes a day while admissions keep coming, or about 140 MB of flash. The copy of the lease table already takes up to 43,200.

**Test.** `APowerCutThatIsItselfTheSplitLosesNoAdmission`.

## Two blackouts with no wall clock

An admission from between them ended early at the merge, since nothing could date it. A fix had its giver move any admission of an unknown era by the whole jump, unless a time server stamped it.

**That was undone.** A tester of the fixes (a model) found that after any blackout, a reboot of the giver revived its ended admissions everywhere, and undid an `unadmit` of 0.5.0's. `test_its_givers_second_reboot_revives_no_admission` shows it.

**Open.** `AnAdmissionWithNoWallClockOutlastsARestartAndAMerge` is expected to fail.

## Three orders were undone in a soak of mixed releases

**Found by** the same tester, once, in a ring of four real daemons. A router came back after a blackout of the others, and three phones went back to the admissions that it had given.

**Cause.** It was the fix above. An order of 0.5.0's outranks the one before by a second of its record's end, and the giver moved those ends by 23 s. It needed the giver to hear a stamp with its first reading of the clock, so a neighbour of 0.5.0 must not be the first to speak.

**How it was traced.** The same seed held twice with that fix put back. With the giver's link to 0.5.0 cut for its first 4 s, it broke twice, with the same three phones and times. Without that fix it held twice.

**Wrong guess.** The log seemed to show stamped orders being undone too. Those were `unadmit`s of phones that were not admitted, which are refused.

**Test.** `AGiverThatWasOffUndoesNoOrderOfTheLastReleases`.

**Open.** An admission that was given while the clock was behind is rightly moved. If the router that moves it has missed 0.5.0's next order, it still undoes that one. `AnEndingOfTheLastReleasesBeatsAnAdmissionThatMovesWithTheClock` is expected to fail. A moved record would have to say where its end had been, and 0.5.0 would take it all the same.

## A jump that came from 0.5.0 moved nothing after a restart

**Found by** the desk tester (a model), on real daemons. A router was cut off and dark for a minute, confirmed an admission of 55 s, restarted its daemon and met one of 0.5.0. The admission ended at once.

**Cause.** With no stamp beside the jump, only a daemon's own orders were moved, and a restart forgets which those are. But its order clock had run on, so it knew the admission's age.

**Fix.** That age is used whenever the router knows the stamp's era.

**Cost.** More admissions are moved beside 0.5.0, so the open case above has more chances. It needs a missed order too.

**Test.** `TheLastReleasesClockMovesOnlyWhatWasGivenSinceAPowerCut`.

**Open.** After a second power cut the age is unknown, and the admission still ends early. `AnAdmissionOutlastsASecondPowerCutAndAMergeWithTheLastRelease` is expected to fail.
