# A full router gave a living neighbour's place to another

**Found by** the paths tester (a model), on real daemons.

**How it showed.** At a border with 255 neighbours, a tunnel that came back with a new address sent another lamppost's packets into a loop that never ended. After 256 addresses in all, a working tunnel was no longer paced.

**Cause.** `NextHops` was never told that the core had forgotten a neighbour, and took the place of the one heard longest ago. Routes still named that place. Also, all the addresses that one link's far end has had share a key in `places`, and an old entry deleted it as it went.

**Fix.** The core releases each neighbour that it forgets, and only a released place is used again. The trails that still name it are ended first. Each key has one holder: the entry whose fresh packets are arriving.

**Other tables that evict.** The core's own table forgets only neighbours whose links are down. The list of strangers and the paces of lost links drop their oldest, but nothing refers to their entries.

**Cost.** Using a place again reads the 32 kB table of anchors once.

**Tests.** `test_a_trail_does_not_lead_to_the_next_neighbour_in_its_place` and `test_a_link_is_still_paced_when_its_old_address_loses_its_place`.
