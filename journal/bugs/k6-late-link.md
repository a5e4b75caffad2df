# K6: a first start over a slow link granted an address twice

**Found by** running `first-start-with-a-late-link` on other seeds: 5 of 30 had a duplicate.

**Cause.** Routers waited for the link to come up, and then for 2.5 s. Over that link the routes took longer, and growth counted only for the first 8 s.

**Fix.** A link that has been opening, or waiting for its routes, for 0.5 s is a sign too, and is passed on. After any such sign, growth counts for up to 3 minutes. A router with a slow link waits two of its round trips longer.

**Cost.** A first start with slow links serves later. With five links of 1.5 s in a line of twelve, routers are ready after 19 to 25 s, where they were after 4 to 14 s.

**Still so.** A link that is silent, or works one way, looks like no link. Those routers are two fragments, whose duplicates are settled at the merge.

**Test.** The same scenario now holds on 30 of 30 seeds, and `first-start-over-a-slower-link` has a duplicate on 12 of 20 without the fix, and on none with it.
