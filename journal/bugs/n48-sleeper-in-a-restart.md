# N48: a sleeper's packets went for minutes to the router that it had left

**Found by** the promises and routing testers (models), on real daemons.

**How it showed.** A phone walked to a router whose daemon was restarting, and slept. Both access points listed it, and the old router kept its route until its own dropped it.

**Cause.** A station that was only listed had no time of sighting, so it never won against a router that had once heard it.

**Fix.** hostapd's list says how long ago each station associated. That counts as a sighting if it is later than the address's location. An earlier one stays a mere entry, which
takes no route in a split. The simulator's access points give that time too. Where hostapd gives none, a graceful restart dates a station that the last daemon did not serve
by the moment when that daemon last ran.

**Cost.** The restart file is touched every second, and not every five. The association must come about 2 s or more after the old router's last location. The first fix also let an undated entry
that the last daemon had failed to clear pass for a new one: see [that bug](stale-entry-after-a-restart.md).

**Tests.** `tests/system/test_listed_sleeper.py`, `OnePhone.ARouterThatItCameToInARestartTakesTheRouteThoughItSleeps` and `AccessPointsTest.AListedStationIsDatedByItsAssociation`.

**A regression,** found by the tester of the routing fixes (a model). A list's time can be up to 1 s early, so the old router's sighting could win. The new router then stopped asking, and the sleeper had no route once
the old access point dropped it. A router whose only evidence is its list now goes on asking: `OnePhone.ARouterThatListsItAsksUntilTheOldAccessPointDropsIt`.
