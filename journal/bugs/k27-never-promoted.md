# K27 and K17: a tentative lease was not promoted while its owner was away

**Found by** the lab, whose checks then excused it, and by the audit (K17). The promises tester (a model) showed K27 on real daemons.

**Cause.** Promotion needed a generation, which only the owner gives. One "later" from an owner in reach also put it off for a whole renewal, which is the likely cause of K17.

**Fix.** A confirmed renewal is firm at generation 0 too, unless the owner refuses. It takes a generation at a later renewal, once the owner is back.

**Cost.** Such a lease loses to every firm one that an owner has backed, but may now beat a tentative one across a split.

**Test.** `Absence.ALeaseThatNoOwnerBacksIsPromotedAtItsRenewal`. The lab now demands the promotion of any known, uncontested lease. K17's audit run does not repeat, so it was not shown again.
