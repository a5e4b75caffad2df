# Phones waited beside an empty pool, or got a tentative lease among ten

**Found by** the explorer, and traced by a model.

| How it showed | Cause | Fix | Scenarios |
|---|---|---|---|
| A lone router called an empty pool full. | Its whole arc counted as that of a former owner, which it had never met. | With nothing else free, and fewer than ten in reach, it lends its own addresses to itself, with no generation. | `former-owner-holds-the-arc`, `three-routers-whose-arcs-are-all-taken` |
| A lease was tentative 2 s after the tenth router resumed. | A merge counts for 2 s from the route's return, which is a little later. | Each request waits up to 0.5 s for the merge to end. | `tenth-router-resumes` |
| A lease was tentative as ten routers became ready. | The first to be ready gave up as soon as another said that it was not. | It asks again for 0.3 s. | `cut-while-ten-routers-start` |

Each holds on 40 seeds. So does `lone-router-meets-a-split-district`, which failed on 15 of 20: a stale route made the former owner count as having been in reach. A route that lasts under 2 s no longer does.

A DISCOVER in the last 2 s of a firm lease got a tentative one in a small fragment. [It no longer does](firm-just-after-its-end.md#the-opposite-fault) (`discover-just-before-a-firm-lease-ends`).

**Why this does not bring [two stand-ins](two-stand-ins-for-one-arc.md) back.** There, routers that had been in reach seemed absent behind slow links. Here the other router has never been in reach in this run, and only the arc's owner draws.

**Cost.** The former owner may grant the same address beyond the split. The tentative lease then loses at the merge.

**What is left, with hints.**

- `side-of-a-split-uses-up-its-share` waits for the 3 minutes that keep one fragment from granting twice.
- In `loans-lost-on-a-one-way-link`, by reading, the last addresses are on loan to a router beyond the cut, which may have used them.
- In `named-address-while-a-former-owner-counts`, the router's 10 s begin at the route's return, and the check's at the start.
