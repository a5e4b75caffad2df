# A call moved after its phone sent DISCOVER to a starting router

**Found by** the tester who kept the record (a model), on real daemons. One side of a split lost power. Its phones sent DISCOVER before their router had caught up, and got their own addresses back.
All eight calls changed their public address, though their border was back after 13 s.

**Cause.** `Presence::on_request` marked a phone as new if the table had no claim of its, and the table was still empty. The mark stayed, and a new phone has no flows.

**Fix.** The mark goes when the router has caught up and the phone has a claim, or when another router's claim for it arrives.

**Test.** `Newcomers.OneThatAskedBeforeItsOldLeaseWasKnownMayHaveFlows`. A scenario was tried first, and held on the old code: the lab's phone gives up its connections at a DISCOVER.
