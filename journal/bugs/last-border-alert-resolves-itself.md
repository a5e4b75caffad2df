# The last border's alert resolves itself

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `TidemeshLastBorder` is resolved about 12 minutes after the other border has died, or after a blackout, though that border is still dead.

**Cause,** by reading. `known_borders` counts a lost border for ten minutes, in memory, and does not count the enrolled ones.

**Test.** `test_the_alert_of_the_last_border_outlasts_a_blackout` expects the failure.
