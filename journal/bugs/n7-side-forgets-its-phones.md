# N7: a side that lost power in a split forgot the phones that stood in it

**Found by** the promises tester (a model). It was the largest source of violations in its record.

**How it showed.** Phones had roamed away from their granters. The district split, their side lost power, and they got other addresses.

**Cause.** A lease was on the disks of its granter, witness and owner only, and all three could be across the split.

**Fix.** The router that a phone comes to writes its lease too, within 0.25 s. The first fix waited 5 s, and so forgot the phones of a side's last 5 s.

**Rejected, by reckoning.** A copy of the whole table on every disk would write about 120 MB a day in renewals alone.

**What is left.** A phone that crosses into a side after that side's power cut, or arrives in its last 0.25 s and one sync, is still unknown there.

**Cost.** In `day --routers 100 --seed 5` in the simulator, a router's flash writes rose from 36 to 49 MB a day with the wait of 5 s, and to 91 MB with 0.25 s. The lab's target is 50.

**Tests.** `SideOfASplit.RemembersThePhonesThatStandInItAfterAPowerCut` and `SideOfASplit.RemembersThePhonesThatCameJustBeforeItsPowerCut`.

**Later,** [spare copies](../spare-copies.md) took the cost back to 49 MB.
