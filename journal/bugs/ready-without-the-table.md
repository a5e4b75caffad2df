# A router was ready, and granted firm leases, without the table

**Found by** the testers of the table and of overload (each a model), in three ways.

**How it showed.** Two routers in a row lost power behind a slow link, and the second was ready with 5 of 19,936 leases. One fade of 1.5 s
during a catch-up did the same to a single router. After a blackout, routers granted before the disks of others in reach had been read. Each time, a
phone that sent a DISCOVER got another address.

**Cause.** `Readiness` went by silence: no neighbour had a higher mark, and nothing had been pulled for 700 ms. A neighbour that was itself behind, one whose link
was down, and one that had not begun to publish its disk all looked like that.

**Fix.** Each router gives [its word](../../docs/table.md#starting-and-waking), and readiness goes by words alone. The 700 ms are gone.

The word is a jump in the router's log of grants, since 0.5.0 already ended its disk that way. It then needs no message or repeat, reaches every router,
and cannot overtake the claims of that log. It is held back until all other marks have been sent. The new words lie *below* 0.5.0's jump, so an old router
reads as whole, which is the most that it can say, and nobody waits for it for ever.

**What lost.**

- A question to the neighbours. When all start together each says "not yet", and nothing tells that from a chain that ends at a router with the table.
- Sending every router back to waiting at a merge with a larger side. That would stop 500 routers from refusing losers just when conflicts must be settled.
- Waiting for routers that come into reach up to 5 s after the first look. When power returns street by street, the first router then missed its 5 s
  (`SlowReturnOfPower.TheFirstRouterDoesNotWaitForTheLast`).
- Waiting after a blackout until *every* router in reach was level. The tester of this fix (a model) showed that one leaf on a link of 128 kbit/s then held the whole district
  up for 16.6 s, against 9.0 (`WholeTable.OneSlowLeafDoesNotHoldUpADistrictsStart`).
- Counting the routers in reach by the mesh's routes. Those include a restarted router's last run for a moment, so a fade went unnoticed.

**Cost.** A router behind one that is catching up now waits as long as that one does. A router that dies during a district's start holds the others up for
4 s. Each start floods two more marks, and each pause of over 5 s three.

**Tests.** The first four of `WholeTable`, and `WholeTable.ALateDiskInReachIsWaitedFor`. `ADistrictThatWakesTogetherServesAgain` and `Word.*` guard the fix itself.
