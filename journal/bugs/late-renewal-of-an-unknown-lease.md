# An iPhone lost its lease if it renewed at a paused router that did not know it

**Found by** the explorer: seed 950004527 with `--conflicts` and `--sleepers`. 0.3.0 does the same. It was not tried on real daemons.

**How it showed.** A phone with a tentative lease crossed a split, or its lone router lost its disk. The router paused for over 2 s just as the phone renewed, and never answered. The lease ran out a minute later.

**Cause.** A frame that has waited over 2 s is dropped. Renewals were spared, because an Apple phone repeats one only after 60 s, but only those of leases in the table.

**Fix.** A renewal of an address that has no lease here is passed on too, if it has waited under 16 s. An exchange waits as long for a router that is not ready, so the granter meets nothing new. It still asks the steward.

**Rejected.** No limit, as for a known lease. That one shows by its record that it is still running. An unknown one may have ended long ago.

**The fix caused a bug,** which a tester of the lease fixes (a model) showed on real daemons: a lease that was granted and released during the stall was unknown too, and the renewal brought it back.
One that has waited over 1 s is now held for 1 s, like that of a known lease, and dropped if an ending has come by then
(`ShortStall.NorDoesOneUndoTheReleaseOfALeaseThatCameAndWentInTheStall`).

**Cost.** The ACK is 1 s later. If the phone has meanwhile left, or released the lease at a router that did not know it either, its claim runs out by itself.

**Tests.** `unknown-lease-is-renewed-in-a-pause`, which failed without the fix, and `ShortStall.AnUnknownLeaseIsRenewedIfItWaitedNoLongerThanAnExchangeLasts` for the limit.
