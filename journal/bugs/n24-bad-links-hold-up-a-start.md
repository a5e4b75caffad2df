# N24: bad links kept a router from finishing its start

**Found by** the stress and routing testers (models). A router with one link that lost frames of over 1,000 bytes was not ready after 60 s. One that faintly heard 16 others took up to 27 s.

**Cause.** A start waited for whatever any neighbour offered, and nothing noticed a link that could not bring it. The wait for opening links was bounded for each meeting, and faint neighbours are met again and again.

**Fix.** The wait for links ends 3.5 s after the start or the wake. Requests that keep being repeated make the router try the link with [padded packets](../../docs/mesh.md#long-and-wrapped-frames), and a link that loses those is down until one arrives.
Merely ceasing to wait would have served from a table that is behind a router in reach.

**Guessed wrongly.** Counting timeouts of pulls is not enough, since the short last message of an answer arrives and ends the request.

**Cost.** One long packet in 5 s on a link that is catching up. A start beside a narrow link takes up to 5 s, and one among faint neighbours 3.5 s.

**Still so.** A start waits for as long as a slow link keeps bringing records that only it has.

**Tried for that, and undone.** After 9 s, a router went on if it had all that any one neighbour has. `AStartIsNotHeldUpByAVerySlowLink` then passed. But a neighbour that is itself starting behind this router never has more,
so two that start together would give up any long catch-up. With two empty disks behind a link of 40 kbit/s, the first ACK came when 848 of 6,000 leases were known there, against 2,839. No promise broke in that run.
A safe rule needs to know that the neighbour is ready, which no message says.

**Tests.** `tests/unit/table/bad_links_test.cpp`.

**Broken again** by the tester of the link fixes (a model). The padded packet had 1,324 bytes, and real ones up to 1,500. So a start still stuck at an MTU of 1,400,
and a link with an MTU of 1,300 was taken down for good although tables crossed it. Now no control packet is longer than the padded one, which fits the 1,280 bytes that IPv6 guarantees.
That makes the longest message 1,160 bytes, where it was 1,200. The median of `Session.StartsAgainWhenItFallsOutOfTheRing` is 11.6 s, where it was 11.4 s.
A noisy link that carried calls was also taken down after eight losses. Now it takes 80. A router that has just started or woken cannot wait for those, so it asks for each as the last one fails, and gives up after 1.5 s if it has lost ten. `LongFrames.ANewLinkIsKeptIfAFewCrossIt` shows that.
With [more keys](second-key-overfills-a-packet.md), packets still exceeded 1,280 bytes. The tests are in `tests/unit/table/long_frames_test.cpp`.

A message of 1,128 bytes was tried first. With loads of that size, `Neighbours.AFullQueueOrASuddenDelayIsNoFailure` loses its link on 1 of 16 seeds, with or without this change. It is chance: both queues are
always full, and 50 probes in a row go unanswered while the neighbour is heard. Over 40 seeds with no such limit, 328 checks took 10 to 19 probes, 61 took 20 to 29, nine took more, and two of those 50 or more.
