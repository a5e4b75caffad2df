# K25: a new phone waits over 10 s for an address (open)

**Found by** the explorer and the audit.

**How it shows.** Twenty phones join at one end of 16 routers, on links of 200 ms and 200 kbit/s, with 21 addresses free. The last waits about 28 s. The lab's own check nearly always passes, since it extends its deadlines on slow links.
The three explorer seeds that first showed it now hold.

**Cause,** by reading. A search asks one lender at a time, and throws away a yes that comes late.

**Also.** Since [K1's fix](k1-slow-link-taken-for-a-split.md), a side of a split hands out only its own routers' share for 3 minutes, and phones beyond that wait.

**Tests.** `last-addresses-behind-slow-links` and `side-of-a-split-uses-up-its-share`, both expected to fail.

## Three causes, measured

`found-last-addresses-beyond-slow-links` passed only by its dice. With two addresses fewer it failed on one seed in ten, and traces of every loan showed three waits.

1. **A stale confirmation.** It aged during the search, so the offer waited over 5 s for another. Each refusal now renews it.
2. **One refusal at a time.** The table shows addresses that are on loan as vacant, and each took a round trip of 2.5 s to rule out. After a lender has run out, the others are asked at once what they have left. That lends nothing.
3. **A late yes was thrown away,** and its address went round again. The question now stays open until the phone has a loan.

| Mended | Failing seeds of 200 | Slowest phone | Questions | Slowest in `last-addresses-behind-slow-links`, 20 seeds | Questions there |
|---|---|---|---|---|---|
| None | 21 | 17.5 s | 197 | 23.2 s | 224 |
| 1 | 4 | 15.9 s | 196 | 22.6 s | 224 |
| 2 | 4 | 17.0 s | 432 | 23.0 s | 277 |
| 3 | 17 | 17.3 s | 190 | 21.3 s, and one phone unserved on one seed | 169 |
| 1 and 3 | 3 | 15.8 s | 189 | 21.2 s | 169 |
| All | 0 | 15.5 s | 421 | 17.3 s | 197 |

Times and questions are means over the seeds. As built, a single remaining lender gets no enquiry, and 1 seed of 200 fails. Reading had found only the last two causes, and the first gains the most for two lines.
The second scenario still misses its 10 s: its farthest lender is a round trip of 6 s away.
