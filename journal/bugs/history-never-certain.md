# `history` was hardly ever certain in a large district

**Found by** the author of [the fix that caused it](n41-history.md) (a model). For a day after any router was lost, every answer was "not certain". Among 1,200 routers, one nearly always is.

**Cause.** A dead router cannot be told from one that serves phones beyond a cut, and the doubt covered every address.

**Fix.** It covers the addresses that the far side may give to a phone: those that are free, those in a lost router's arc, and those last seen at one. In a tight pool, or with half of the routers
gone, it still covers all. A phone can also walk across the cut and release its address there. So while its lease runs, its last router must say that it is still there; and a rival, release or
late lease that comes with a merge puts the day before in doubt.

**Cost.** The keeper looks over the pool again when a router is lost or is back. A question about such a time reads a day more of the record.

**What lost.** Proof that no other phone had the address needs every lost router to have known the lease, which ends one lease length after the loss. Asking for a later sign of the phone on this side
leaves the end of every visit in doubt, and all of a short one.

**Later.** This left a certain answer about an address that the far side had given to a second phone. The narrow doubt now applies only [once the routers have stayed away for a day](history-certain-before-a-merge.md).

**Tests.** The two `ADeadRouterLeavesInDoubt...` and `NewsOfTheAddressFromBeyondACut...` in `history_test.cpp`.
