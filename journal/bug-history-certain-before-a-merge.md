# `history` was certain of one phone during a split

**Found by** the author of [the narrower doubt](bug-history-never-certain.md) (a model). A second phone named the address beyond a cut and got it. Until the merge the keeper was certain of the first.

**Cause.** The keeper hears the same in two histories: a router has died, or it is cut off and has leased the address. It answered as if the first were true, and took that back at the merge.

**Fix.** A time at which a router was missing is certain only once the record has gone on for a day with no router coming back. Asking the phone's last router, and marking releases that came with a merge, became needless.

**Cost.** While any router is missing, every answer about the last day is `NOT CERTAIN`, with the name under `likely`. In a large district that is most of the time.

**What was rejected.** Staying certain of a lease that the lost router knew. A router that restarts beyond a cut may not have it.

**Left.** A cut of over a day cannot be told from a death, and is taken for one. The answer stays certain even after the merge has shown a second phone.
`IsNotCertainOfOneOfTwoPhonesInACutOfOverADay` expects that failure.

**Tests.** `test_a_rival_that_names_the_address_beyond_a_cut_is_reckoned_with_before_the_merge` and `ALostRouterPutsAllInDoubtUntilItHasStayedAwayForADay`.
