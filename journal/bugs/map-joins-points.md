# The map joins points into a street

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** The map draws a GeoJSON `MultiPoint` as a street.

**Cause,** by reading. `linesIn` goes by the nesting of the arrays, and not by `type`.

**Test.** `test_points_are_not_joined_into_a_street` expects the failure.
