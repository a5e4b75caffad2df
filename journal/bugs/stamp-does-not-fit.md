# Packets with no room for their stamp

**Found by** two testers (models), on real daemons.

| How it showed | Cause |
|---|---|
| Over a link of MTU 1,280, an IPv4 download from a server that ignores ICMP got no byte. | The clamp had IPv6's floor of 1,280, so it left no room. |
| Full-sized IPv6 looped between an heir and its neighbour, at 6,100 frames a second for 20 sent. | A folded packet kept only the version. The rules also need the router, the turns and the flag for an heir. |
| It was dropped for 6 s after a local roam. | The same: each router took itself for the one that was named. |
| A border's copy of a stray answer of 1,280 bytes was lost at a link of that MTU. | It could not be folded at all. |

**Fix.** Every IPv6 packet for the pool has its whole wrapping, whatever its length. The first 32 bits of its destination are the same throughout the pool, so a fold puts the wrapping's word there. No rule now has a case for a packet with half a stamp.
The clamp leaves the full room in both families, so TCP through a border is never folded. The MTU that phones are told keeps its floor, below which they would turn IPv6 off.

| Not chosen | Why |
|---|---|
| A folded packet takes no turn and no heir | It would be lost in each roam and restart. |
| "Packet too big" | IPv6 forbids it at 1,280, and many servers ignore it. |
| Routers split IPv6 | That is forbidden too, and doubles the frames. |
| Splitting IPv4 in spite of DF | A sender that probes for the path's MTU would then stay with fragments. |

**Cost.** On links under 1,312, segments are up to 32 bytes shorter. A folded packet passes the hub at each router, as before, and has no room for a detour.

**What is left.** An IPv4 datagram with DF that is within 8 bytes of a link's MTU draws an error, and is lost if its sender ignores that.

**Tests.** `Stamps` now has packets of 1,500 bytes in every combination, and of every length in one. That shows the loop, which no scenario did. `long-packets-follow-local-roams` uses the lab's `long_probes`. On real daemons there are `test_tcp_needs_no_error_on_the_narrowest_link` and `test_an_answer_finds_the_border_that_knows_it`.
