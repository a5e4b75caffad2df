# K25: a new phone waits over 10 s for an address (open)

**Found by** the explorer and the audit.

**How it shows.** Twenty phones join at one end of 16 routers, on links of 200 ms and 200 kbit/s, with 21 addresses free. The last waits about 28 s. The lab's own check nearly always passes, since it extends its deadlines on slow links.
The three explorer seeds that first showed it now hold.

**Cause,** by reading. A search asks one lender at a time, and throws away a yes that comes late.

**Also.** Since [K1's fix](bug-k1-slow-link-taken-for-a-split.md), a side of a split hands out only its own routers' share for 3 minutes, and phones beyond that wait.

**Tests.** `last-addresses-behind-slow-links` and `side-of-a-split-uses-up-its-share`, both expected to fail.
