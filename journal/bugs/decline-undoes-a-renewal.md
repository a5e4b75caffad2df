# A DECLINE undid a later renewal

**Found by** the model search, and shown on real daemons by the table's tester (a model). Across a split, a lease ended before its last ACK said.

**Cause.** A decline ended its claim's renewals up to 5 s after it, in case they had waited in a stalled router. That was called a limit, but the two histories do differ: the stalled router knows how long the request waited.

**Fix.** A renewal or DECLINE that has waited is stamped by when it came, and a decline ends only renewals with lower stamps. The merge rule is still that of 0.5.0, so that the tables agree. The decline's own stamp is set back instead.

**Tests.** `Declines.UndoNoLaterRenewalAcrossASplit` and `model.renewal_crosses_a_decline`. `ShortStall.*` still holds. The fix dropped the search with `--rebooted` and two with a late RELEASE. They are back, and the first holds in 11.8 million states.

**What is left.** Two routers' clocks differ by the delay between them, and a waiting request is dated up to 0.75 s early. A phone would have to decline, get the address again and renew it, at three routers, within that.
A waiting renewal that needs its steward, or that a router of 0.5.0 grants, now outlasts the decline. The address stays in quarantine.

**An option that lost, by reasoning.** If a DECLINE ended no claim, the phone that really uses the address could not keep it.
