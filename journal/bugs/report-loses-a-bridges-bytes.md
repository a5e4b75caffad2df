# `report` loses bytes with the access bridge

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `report` loses up to a minute's bytes when the access bridge is made anew, and does not say so.

**Cause,** by reading. `Bookkeeper` reads the interface's counters once a minute, and they end with it.

**Test.** `test_report_keeps_the_bytes_of_an_access_bridge_that_is_made_anew` expects the failure.
