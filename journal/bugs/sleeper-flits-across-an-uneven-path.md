# A sleeper that flitted to another router and back was thrown off

**Mended since,** as [silent-phones.md](../silent-phones.md) says. **Found by** the explorer, `--sleepers`, seed 863005664 (`address_kept`).

**How it shows.** A sleeping phone associates with another router, and is back 31 ms later. The way between the two takes about 10 ms in one direction and 70 ms in the other.
They take the route from each other every 0.4 s, and after 4.5 s the phone's own router deauthenticates it.

**Cause, by reading.** A contest dates the other router's answer at the middle of the round trip. Here that is wrong by about as much as the two sightings are apart, so each router finds its own the later.
No fix was tried.

**Test.** `tests/known/sleeper-flits-across-an-uneven-path`, which breaks on 7 of its 20 seeds.
