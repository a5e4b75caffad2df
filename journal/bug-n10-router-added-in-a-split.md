# N10: a router that was added during a split handed out an absent router's addresses

**Found by** the leases tester (a model).

**Cause.** A new router owned its arc once the routers in reach had welcomed it, though the one that it took the arc from was across the split, and went on using it.

**Fix.** A welcome names the seat before the newcomer if that is out of reach. A new router treats its arc as that *former owner's*, like any absent router's addresses, until it has been back for 10 s
and the tables are in step. The lease file says whether the router is still new, so a restart changes nothing.

**Guessed wrongly.** The first version marked the whole pool as the former owner's, and the new router then borrowed from nobody either.

**The fix missed** a router that has power before it has links, as the tester of the lease fixes (a model) showed: alone, it soon counted itself welcomed. It now stays new until it has met another,
and introduces itself then. Staying new alone changed nothing. `router-powered-before-its-links` fails on 12 of 12 seeds without both.

**Still open.** Two new routers that meet each other before the district take that for their welcome, as the second tester of the core's fixes (a model) showed (`two-new-routers-meet-each-other-first`).

**Cost.** A router that has lost its disk cannot tell that it is not new, and does the same. The lease file has one more entry, which 0.3.0 skips.

**Test.** `router-added-during-a-split`, which makes duplicates on 19 of 20 seeds without the fix.
