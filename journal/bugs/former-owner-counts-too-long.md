# A lease was not promoted 10 to 12 s after a merge

**Found by** the explorer: seeds 734000801 and 720000974, and 732000125 with `--conflicts`.

**How it showed.** A phone named an address that had no running lease, in a settled fragment of ten or more, and got a tentative one.

**Cause.** A steward backs no address that has a [former owner](n10-router-added-in-a-split.md), until that has been back for 10 s. It looked only every 2 s for those whose time was over.

**Fix.** It also looks when it is asked for a loan. The rule is the same.

**Cost.** One pass over the former owners for each such request. There are usually none.

**Tests.** `named-address-once-a-former-owner-is-back` fails on 20 of 20 seeds without the fix, and `named-address-just-after-a-merge` on 13. With it neither fails on any.

**Still so.** The 10 s begin when the route is back, a little after the link or the router is. A phone that names an address until then is tentative up to its first renewal
(`named-address-while-a-former-owner-counts`, expected to fail).
Of 6,000 `--sleepers` seeds from 863000000, three missed a promotion before the fix, and two do with it. 863000213 asks 10.06 s after a link is mended. 863000452 asks 7 s after four routers start,
and the same request is granted firmly 3 s later.
