# A change of settings cut off phones that had been told otherwise

**Found by** the testers of the help desk and of the engineer's work (each a model).

| Change | How it showed | Cause | Fix | Tests |
|---|---|---|---|---|
| A lower `lease_s` | A phone that stood still got no packets from routers that had reloaded. | A location's life was the reader's setting. | It is at least the length of a lease on its address. A location that came before its lease is revived. | `ShorterLeases.*` |
| A wider pool | dhcpcd dropped its routes at its next renewal. | The mask followed the pool. | An address has the mask of the first pool that held it. | `WiderPool.*`, `test_dhcpcd_keeps_its_route_when_the_pool_grows` |
| Another `dns` | The old resolver was closed at once. | The guards knew only the present list. | The lease file keeps each resolver until its leases have ended. | `NewResolver.*`, `test_a_phone_reaches_the_resolver_of_its_lease_after_dns_changes` |

**Options that lost, by reasoning.**

- One fixed mask would itself be a new mask at the update from 0.5.0.
- The old mask only for old leases needs a field in every claim.
- A location that carries its own life costs bytes at every roam, and 0.5.0 would drop them.

**What is left.** New routers give the wide mask until they meet the district, and so do those that only routers of 0.5.0 join to it.
An empty `dns` closes at once, which leaves the operator a way to do so. A portal's old address is closed at once too: a captive phone is redirected to the new one.

**Cost.** An entry of 12 bytes in the lease file, one for each resolver, and a message a minute to each neighbour once a pool has grown.

## Spares bring their own former pool

A tester (a model) ran two spares with a /24, gave them a district's /22, and linked them to its three routers. All five then gave a resident a /24. Before 221e10ef only the spares did, and under 0.5.0 none.
Both sides counted as joining while each knew under ten routers, so the one with no former sizes took the other's. Ten or more new routers never counted so, and kept the wide mask.

**Fix.** No router guesses who is joining. Neighbours tell each other their sizes, with a weight: the records in the table times the routers in reach, or at a start those in the lease file. The heavier sizes spread.
A weight at most doubles in 5 s, since the merge itself gives both sides the same table.

| Weight | Why it lost, by reasoning |
|---|---|
| Whether a router has ever acknowledged a lease | One test phone on the bench makes a tie. |
| The number of routers | Eleven spares would beat a district of three. |
| A saved count of ACKs | A router that once started with a mistyped pool would weigh as much as its district. |

Phones of the lighter side do get another mask, as one side's must. `Spares.*` has two and eleven spares, each way round, and a first meeting after a blackout.
