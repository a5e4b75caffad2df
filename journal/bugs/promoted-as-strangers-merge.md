# A firm lease was lost to one that was promoted as strangers merged

**Found by** a model, by reading, and then shown in the simulator.

**How it showed.** Three routers that had never met the district joined it over a link of 300 kbit/s. Twelve of their phones had tentative leases on addresses that were firm in the district,
and reconnected during the merge. All twelve were promoted. The firm holder that we traced was refused its address. Where the routers had met before, none was promoted.

**Cause.** [The wait before a promotion](n8-promoted-in-a-merge.md) counted only routers that were back from an absence. A stranger counted as one that had always been there.

**Fix.** A router that is first met after this one became ready counts as just back. Those met earlier do not, since a router takes all their leases before it is ready.
The time that is used survives a loss of the route for under 2 s, which used to end the wait too.

**Cost.** As after any merge: leases that the small side grants in those seconds stay tentative until their next renewal.

**Test.** `no-promotion-as-strangers-merge` promotes three to six leases on each of 8 seeds without the fix, and none with it.
