# Signed bans took room for good

**Found by** a reviewer of 0.5.1 (a model), by reading. On real daemons, each repeated `ban` by 0.5.0's `tidemeshctl` then added 127 bytes to every router's file, and at 8,192 records all bans would be refused. With the new tool each lifted or repeated ban left a span, so after 16,384 an old disk could revive a ban.

**Cause.** Each ban takes a new name, and voids older ones. The old tool signs no span for `ban`, so those were left out. Routers cannot join signed spans.

**Fix.** With the old tool, a phone's fifth ban takes the fourth one's name, as every repeat did in 0.5.0. That tool warns of what follows. The new tool signs joined spans, for all but the latest 1,024. It joins only aligned halves, so two sides of a split never make spans that overlap in part.

**Rejected, by reasoning.** Dropping older bans by a rule, with no span: routers of 0.5.0 would keep them, and no unban could name them.

**Cost.** A signed `unban` reads the router's lasting records, and so waits up to 8 s for its catch-up.

On real daemons, with one of 0.5.0 between them, the file grew by 462 bytes from the 1,100th lifted ban to the 1,400th, and no record was refused.

**Tests.** `test_repeated_bans_by_the_last_releases_tool_take_bounded_room` and `BanRecords.SignedSpansAreJoinedAndKeepTheirSignatures`. Spans of different runs cannot be joined, which is [a limit](../limits-of-orders.md).
