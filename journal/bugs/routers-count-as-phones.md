# A border counted routers as phones

**Found by** a tester (a model) of 0.5.0, and again by the one who reran the old cases. With no lease anywhere, a lamppost fetched a page, and its border said that it carried one phone.

**Cause.** A border keeps a set of flows for each router's outbound address too, and its sweep counted every set.

**Fix.** It counts only addresses of the pool. So routers' own connections are in no figure, though their bytes are.

**Test.** `test_a_border_counts_no_router_among_its_phones`.
