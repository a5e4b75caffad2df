# A lease stayed tentative beside a released claim

**Found by** the short audit, once: a renewal 10.2 s after a merge was tentative among 21 routers.

**Cause.** Another phone had left two claims on the address. One had run out, so the address was resting. The other had been released, and still ran.
With leases of under 3 minutes, a steward in a settled district asks every router whether it may end such a rest. The released claim made that canvass fail, and the steward then refused the
address, though the renewing phone won it. With longer leases, or just after a merge, there is no canvass, and the same phone is lent the address.

**Fix.** A canvass that fails refuses only a phone that does not win the address. Leases of 3 minutes or more never reach this rule. The test is `promotion-beside-a-lapsed-and-a-released-claim`.

**A wrong guess.** Other phones got resting addresses 0.2 s later, so we first took the steward's 10 s after a merge to be running still, and gave the audit another second.
A second reader (a model) rejected that: a steward that may not canvass promotes the lease. The check is unchanged.
