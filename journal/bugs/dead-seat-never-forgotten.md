# A dead router's seat was never forgotten where routers restart daily

**Found by** the leases and stress testers (each a model), as a lead.

**Cause.** A seat is kept for a day after its router was last in reach, and that day began again at each start. Its arc then went out only as a last resort, at generation 0.

**Fix.** The lease file has the whole hours for which each seat has been absent, and a start goes on from them. The 3 minutes for which an absent router's addresses are left alone still begin again.

**Cost.** The file is rewritten hourly while some router has been absent for 1 to 24 hours. It has one more kind of entry, which 0.3.0 skips. A router that never runs for an hour still forgets nothing.

**The fix had a bug,** which the tester of the lease fixes (a model) saw by reading. A router's return reached the disks only at the next hourly write. After a power cut in a split, one that had been absent for 23 hours
lost its seat within an hour. A return is now saved within a second.

**Tests.** `Street.ADeadRoutersSeatIsForgottenThoughTheOthersRestartTwiceADay` and `Street.ARouterThatHasJustComeBackKeepsItsSeatThroughAPowerCutInASplit`.

**And on a cramped disk,** as a model saw by reading and a unit test confirmed. A disk with no room for a second copy has the ring appended, and a router that was back kept the absence of the earlier entry.
An entry that lists a router now clears its absence, and those that still last follow it. A torn append can only make an absence shorter. The test is `Cramped.ARouterThatIsBackIsNoLongerAbsent`.
