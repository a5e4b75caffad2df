# A sleeping phone got its lease, and no packets, after a squatter had taken its route

**Found by** the explorer: seed 960014147 with `--sleepers`. It was not tried on real daemons.

**How it showed.** A phone crossed a split, asked for its lease, and fell asleep while the router waited for a steward. A station at the next router began to use the address, and took the route.
The lease was then granted and the squatter barred, but the phone got nothing until it woke.

**Cause.** Its router had asked the other, and heard that another station had the address on credit. It took that for a lost contest, which means that the phone has been heard elsewhere, and so never sought the route again.

**Fix.** An answer from a router that has not heard the phone ends that contest, and leaves the phone displaced. The next review opens another, and a grant brings one at once.

**Cost.** While a silent phone and another station share an address on credit, its router asks about every 10 s. Before, it probed the phone for 2 minutes.

**Test.** `sleeper-is-granted-a-squatters-address` fails on 20 of 20 seeds without the fix, and on none with it.
