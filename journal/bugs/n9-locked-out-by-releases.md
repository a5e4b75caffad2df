# N9: 64 releases locked a phone out

**Found by** the leases, promises and stress testers (each a model), apart.

**How it showed.** A phone that sent RELEASE whenever it left got no offer anywhere after 64 visits within one lease length.

**Cause.** Each ending stays until its lease would have run out, and endings counted toward the 64 records that one phone may have.

**Fix.** A RELEASE is not acted on once the phone has 32 records. The phone then keeps its lease and is given it again at its next
visit, which leaves no new record. RFC 2131 §4.4.6 says that nothing may depend on a RELEASE.

**Rejected.** Not counting endings leaves one station able to put thousands of records on one address. Letting a later grant
supersede earlier endings was written and taken out: to keep merges free of order, an ending must then supersede other grants by
their stamps, which is the mistake of [N2](n2-stamps-taken-for-time.md).

**Cost.** Such a phone's last address is not free until its lease ends.

**Test.** `Releases.APhoneThatReleasesAtEveryVisitIsAlwaysServed`. A first version with one router passed without the fix, since a lone
router's leases are tentative and soon gone.
