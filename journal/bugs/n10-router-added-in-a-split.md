# N10: a router that was added during a split handed out an absent router's addresses

**Found by** the leases tester (a model).

**Cause.** A new router owned its arc once the routers in reach had welcomed it, though the one that it took the arc from was across the split, and went on using it.

**Fix.** A welcome names the seat before the newcomer if that is out of reach. A new router treats its arc as that *former owner's*, like any absent router's addresses, until it has been back for 10 s
and the tables are in step. The lease file says whether the router is still new, so a restart changes nothing.

**Guessed wrongly.** The first version marked the whole pool as the former owner's, and the new router then borrowed from nobody either.

**The fix missed** a router that has power before it has links, as the tester of the lease fixes (a model) showed: alone, it soon counted itself welcomed. It now stays new until it has met another,
and introduces itself then. Staying new alone changed nothing. `router-powered-before-its-links` fails on 12 of 12 seeds without both.

**It also missed** two new routers that meet each other before the district, and take that for their welcome, as the second tester of the core's fixes (a model) showed. A router that knows fewer than ten
now introduces itself to strangers that come before it on the ring, and is new again if they name a former owner that it has never heard of. `two-new-routers-meet-each-other-first` fails on 20 of 20 seeds without that.
The first version did so for any number of routers, and was narrowed: where two districts meet, each with absent routers, hardly an arc is left.

**Still so.** Ten or more new routers that meet each other first count as a district, and their duplicates are settled at the merge.

The explorer's seeds 720001529, 720002366 (both `--slow`) and 7701760 are the price of this fix. A router that began alone meets a split district, learns that its arc is an absent router's, and may have no address to give for 3 minutes
(`lone-router-meets-a-split-district`, expected to fail). The lab's check of a side's share knew that rule only for routers that start late, and now knows it for these.
So is seed 901451, with `--most-routers 30` (`three-routers-whose-arcs-are-all-taken`, expected to fail). Two districts of three each lose routers, and what is left of them meets.
Each of the three then has an arc that an absent router of the other district takes for its own, and the phone is served after 3 minutes, or at once if one of those stays in reach.
The router of the seat just before the arc knew of it, so the lab's check does not excuse this.
Seeds 733002191, 734001311, 734002770, 862004838 and `--sleepers` 861003463 are of that kind too: a few routers that had never met do so while others are out of reach, and a phone gets no address until
a former owner has been back for 10 s, or away for 3 minutes, or a lease runs out. Shrunk, the first four pass if their routers have met before. In the last, the phone is served 10 s after the absent router starts.
Seed 720000974 is another: a former owner counted until 10 to 12 s after a merge, so an address that a phone named then was tentative until its first renewal. [The last 2 s are gone](former-owner-counts-too-long.md).
With 7 s in place of 10 the seed passed too, but a merge may take 10 s to bring a rival.
A router that is new again takes every absent router that a welcome names for a former owner, even one that knew it. Its addresses then stay in doubt until that one is back too
(`former-owner-that-knew-its-heir`, expected to fail, from seed 950000171 with `--delays`). That was left: a welcome names only the nearest absent seat, which may hide a stranger's.

**Cost.** A router that has lost its disk cannot tell that it is not new, and does the same. The lease file has one more entry, which 0.3.0 skips.

**Test.** `router-added-during-a-split`, which makes duplicates on 19 of 20 seeds without the fix.

## A former owner behind a router that it never met

One tentative lease after a first meeting was listed as a missed promotion, and taken for the fault above. A trace showed that the routers were right. The lease had run out, so the phone named a free address.
The seats before it were those of routers 10, 11 and 15, its owner. Both 10 and 11 were cut off. Router 11 knew 15, but 10 had heard of neither, and still took the address for its own.

The lab's check stopped at the first absent seat. It now goes past one that the router before it has never heard of, and no other.
`former-owner-behind-a-router-it-never-met` demands the tentative lease. It failed the old check on 40 seeds of 40.
