# N35: a border that returns resets connections, though it then stands by

**Found by** the clients tester (a model), on real daemons.

**How it showed.** The main border was cut off, the standby took over, and the link was mended. The standby stayed active, but a phone that stood nearer to the
main border had its connection reset.

**Cause.** At a merge both borders announce the default route for a second or two, as one origin, and each router took the nearer.

**Fix.** A default route says which border it leads to, and a router keeps to its border for as long as it has a feasible route there. So nobody moves until one
border stands by and retracts, and then only its own side does. No timer is involved. A border also yields only to a rival whose standing says that it has seen the
contest, since after a slow merge any other standing may be from before the split.

**Cost.** None on the wire: the name is in the low bits of the uplinks' router id, and stock neighbours get the plain id. The side that loses its border is without a route
for one seqno request, as before.

**Test.** `Borders.AtAMergeNoRouterLeavesTheOneThatStays`, which fails when routes name no border.

**Considered and left.** Holding back the default route of a link that has just come up needs a timer, and races with the notices. Dropping TCP packets that begin no connection,
in `border.nft`, would turn the prompt reset after a real takeover into a hang.

**Still open.** A router that loses every route to its border during those seconds takes the other. Two borders with the same id and the same preference look like one.
