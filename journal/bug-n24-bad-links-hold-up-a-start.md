# N24: bad links kept a router from finishing its start

**Found by** the stress and routing testers (models). A router with one link that lost frames of over 1,000 bytes was not ready after 60 s. One that faintly heard 16 others took up to 27 s.

**Cause.** A start waited for whatever any neighbour offered, and nothing noticed a link that could not bring it. The wait for opening links was bounded for each meeting, and faint neighbours are met again and again.

**Fix.** The wait for links ends 3.5 s after the start or the wake. Requests that keep being repeated make the router try the link with [padded packets](../docs/babel.md#long-frames), and a link that loses those is down until one arrives.
Merely ceasing to wait would have served from a table that is behind a router in reach.

**Guessed wrongly.** Counting timeouts of pulls is not enough, since the short last message of an answer arrives and ends the request.

**Cost.** One long packet in 5 s on a link that is catching up. A start beside a narrow link takes up to 5 s, and one among faint neighbours 3.5 s.

**Still so.** A start waits for as long as a slow link keeps bringing records that only it has.

**Tests.** `tests/unit/table/bad_links_test.cpp`.
