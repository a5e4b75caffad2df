# Three phones with one MAC address do not settle

**Found by** the explorer, seed 970045148, with plain routes. **Mended since,** as [silent-phones.md](../silent-phones.md) says. It has not been shown on real daemons.

**How it showed.** Two of their routers took the route from each other about once a second, to the end of the run. Both reported the clone.

**Cause.** Not traced. A router that gives way watches one other router, and both of these named the third.

**Not fixed, and not tried.** Only those three phones are affected.

**Test.** `three-clones` is expected to fail.
