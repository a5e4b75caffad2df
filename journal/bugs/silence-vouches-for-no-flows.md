# A second of silence vouched that a phone had no more flows

**Found by** three testers (models), on real daemons. A call was reset after half a second at a cut-off router. A quiet flow moved 14 s after a merge. When 120 busy phones left a dead router, 20 calls moved.

**Cause.** A set that was complete by a deadline was handed on as certain. A border told of one or two phones in each 50 ms, and the router did not wait for the rest.

**Fix.** A set keeps its doubt for a datagram flow's life, with a digest of the borders that have answered, and a handover carries both. A router that reaches other borders asks them.
A list of borders would not fit beside a full page. A border sends its next message at each receipt, and says when more follow.

A flow that began with no border in reach was given the best one a second after a merge, before the border that it had used could answer. It now waits up to 3 s for those in reach.

**Tests.** The scenarios `cut-off-router-vouches-for-no-flows` and `flow-with-no-exit-gets-another`, and `Silence.*`.

**Cost.** More questions after a router's death or a merge. New datagram flows of the phones in doubt are held until the answers come, for a second at most.
