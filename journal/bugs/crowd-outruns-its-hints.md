# A crowd outruns its hints

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** If a crowd with thousands of idle connections walks to the next router about when its border dies, many of them hang for minutes.

**Cause,** by reading. `Waits::review` sends all its parcels at once every 3 s, and the courier drops all but one burst. So about 90 hints a second cross an idle link of 2 Mbit/s.

**Test.** `test_the_connections_of_a_crowd_that_walks_as_its_border_dies_are_ended_in_time` expects the failure.
