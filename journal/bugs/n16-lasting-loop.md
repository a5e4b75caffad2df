# N16: packets looped for as long as a lease lasted

**Found by** the promises tester (a model), on real daemons, with no fault.

**How it showed.** An address was granted again at another router just after its last claim had gone, and the phone left before the ACK.
Each packet for the address then crossed one link 126 times each way, for as long as watched.

**Cause.** A router that heard a fresh grant dropped the address's old location, and routed toward the granter with no location at all.
It dropped the location only if its own sweep had already removed the spent claim. A router that had swept sent packets to one that had
not, which sent them back by the old location. No new location followed, and the new claim kept the old one from being freed.

**Fix.**
- Every host route is a location. The route presumed from a claim is gone, and a claim drops no location.
- A granter publishes a location with its claim even if the phone has left, so the last holder's does not stand for the new lease.
- A location with no claim is freed only when it is also a lease length old. Before, two minutes were enough, so one whose claim was held
  up by a split was lost until the next renewal.
- A router that rejects a location for one that is old enough to be freed tells the loser's router, since the flood may no longer carry the winner.

**Cost.** A new phone's first packets wait for its location, and no longer only for its claim. Locations of released addresses are kept for
up to a lease length.

**What remains.** Each router still frees such a dead location by its own sweep. That drops packets, and makes no loop by itself. A floor that
kept each freed version was considered, and left out: it would cost memory for the whole pool, and refuse true locations from a side whose clock lags.

**Tests.** `Locations.*` in `tests/unit/roaming/locations_test.cpp`; `Table.ANewGrantDropsNoLocation` and `Table.ALocationWaitsALeaseLengthForItsClaim`.

**Guessed wrongly.** The granter's location was first published at the ACK. A phone that leaves while its claim is being saved gets no ACK, though
the claim stands.
