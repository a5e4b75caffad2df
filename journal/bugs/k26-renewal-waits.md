# K26: a renewal waited for ever on one distant router

**Found by** the explorer, whose checks then excused it. The promises and leases testers (each a model) showed it on real daemons.

**How it showed.** A phone woke in the last third of its lease. The address's owner was in reach but hung, full, stopping or in a crash loop, so nobody stood in for it, and the
lease ran out. A DISCOVER that wished for an address in that arc got no offer.

**Cause.** The exchange had no end to its wait for a steward.

**Fix.** If the steward has said neither yes nor no for 2 s, a phone that wins its address is renewed without it, as it would be with a stand-in. A refusal starts the wait again. A wish is
dropped after 4 s. The wait carries over when a phone starts a new transaction, and a named address is asked for at least once a second.

**Cost.** Those 2 to 3 s. Such a renewal can become a duplicate, if the steward is silent and news of the renewal, or of a release before it, also takes over 10 s. Resting every
ended address for 3 minutes would close that, and was not tried, since a tight pool cannot wait so long.

**Still so.** A request for a lease that is unknown here waits for its steward, since an ACK could share the address. An address on loan to a router that is cut off is kept for it.
The asker sees the same silence in two histories. In one the steward has hung, and the phone's lease runs beyond a cut: a NAK would lose it. In the other the steward is only slow, and has just lent the address
to another phone: an ACK would grant it twice in one fragment. With no answer the phone keeps its packets, on credit.

**Tests.** `owner-keeps-crashing`, `Loans.AWinnerIsRenewedThoughItsStewardIsNeverReady`, `Loans.AWinnerThatAsksOnceIsRenewedThoughItsStewardIsSilent` and
`Loans.AWishIsDroppedIfItsStewardIsSilent`. The lab no longer excuses a known lease or a DISCOVER.

**Expected to fail.** `ExpectedToFail.AnUnknownLeaseIsAnsweredThoughItsStewardIsSilent`.
