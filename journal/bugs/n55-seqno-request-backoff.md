# N55: a route stayed down for up to 8 s after its path had recovered

**Found by** the unit test `Flood/Overload.VersionsNeverFallAlongAPath`, on one of its seeds, when three more bytes in each batch moved its dice.

**How it showed.** After 40 s of overload, one router had no route to another for 16 s, though all links worked.

**Cause.** It had only unfeasible routes, and was asking for a new seqno. A session on the way was behind, and then started again, which loses the requests
in the batches that it skips. By then the router was asking only every 8 s.

**Wrong guess.** 16 s looked like the 15 s for which a router doubts a log of locations. No host route was being held.

**Fix.** Requests are repeated every 2 s at least, unless the path itself takes longer.

**Cost.** One entry in a batch every 2 s for each route that is starved for over 4 s.

**Test.** That one, unchanged.

## A test that was replaced

The same bytes failed `Flood.LocationsGoRoundALinkThatIsTooSlow`. Its link of 40 kbit/s could nearly carry the load, so the route often had no need to move: before the change it failed on
45 of 60 other seeds, always on the next hop and never on the locations. It now has a link of 25 kbit/s, the same assertions, and ten seeds. It passed on 160 of 160.
