# A sender that changed router could take the whole pool

**Found by** the author of the rations (a model), by reading; it was a known issue.

**Cause.** A renewal was never refused, so one router kept any number of leases running while another, or a restart, gave out more. A firm lease that was renewed under a tentative ration was also counted for only two minutes.

**Fix.** A ration lasts as long as the lease that was granted. Leases from elsewhere have a ration of their own. Beyond it, a station must have been listed for a quarter of a lease, which a phone can afford between its first try and its lease's end.

**What failed.** Leases from elsewhere first used up the new phones' rations, and none was returned. The record's tester (a model) showed an empty router that answered no new phone after 8,192 visitors, and no visitor after 12,288.
They now have only their own ration, which returns when another router renews the lease. Beyond it a phone gets an ACK for what is left, which gains a hoarder nothing. A sender's bound rose from 14,600 to 24,000 addresses.
The tests are `Hoarder.ACrowdThatHasWalkedPast…` and `Hoarder.ARationIsReturned…`.

**Not chosen.** Charging a lease to the router that granted it, for good, would starve a ferry's pier.

**What is left.** A sender that visits several routers within one lease's length cannot be told from several senders, and has the rations of each. Where all are taken and there is no hostapd, a phone that walks in cannot lengthen its lease.

**Why that is a limit,** as a second reader (a model) agrees. In one history, a sender associates under 8,192 made-up MAC addresses at each of several routers in turn, and leaves. In the other, as many phones come off a ferry at each, and switch their Wi-Fi off.
A sender can repeat any frames, so every router sees the same in both. The phones' leases are saved and must stand, so the sender's do too. Only a smaller ration would lessen it, and that refuses a real crowd.

**Test.** `Hoarder.LeasesFromOtherRoutersOrFromBeforeARestartAreBoundedToo`.
