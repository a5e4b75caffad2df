# `history` was certain of one phone during a split

**Found by** the author of [the narrower doubt](history-never-certain.md) (a model). A second phone named the address beyond a cut and got it. Until the merge the keeper was certain of the first.

**Cause.** The keeper hears the same in two histories: a router has died, or it is cut off and has leased the address. It answered as if the first were true, and took that back at the merge.

**Fix.** A time at which a router was missing is certain only once the record has gone on for a day with no router coming back. Asking the phone's last router, and marking releases that came with a merge, became needless.

**Cost.** While any router is missing, every answer about the last day is `NOT CERTAIN`, with the name under `likely`. In a large district that is most of the time.

**What was rejected.** Staying certain of a lease that the lost router knew. A router that restarts beyond a cut may not have it.

**Later.** After a cut of over a day, the answer stayed certain even when the merge had shown a second phone. The record now says when any router is taken for dead. For such a time, or one with a router missing, the search follows the phone's
lease for up to a week, and a rival makes it uncertain (`LongCut.*`). It reads up to eight more files for a phone that stays so long. The rival's age is not used, since a lease need not tell when it was granted.

**Left.** While a cut of over a day lasts, the keeper hears the same as if the far routers were dead. `IsNotCertainOfOneOfTwoPhonesWhileACutOfOverADayLasts` expects that failure. The answer also stays certain if either phone
has gone by the merge, or that comes over a week later, or the keeper has restarted and forgotten routers that were not its neighbours.

**Tests.** `test_a_rival_that_names_the_address_beyond_a_cut_is_reckoned_with_before_the_merge` and `ALostRouterPutsAllInDoubtUntilItHasStayedAwayForADay`.
