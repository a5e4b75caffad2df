# A stock router's default route takes phones from the only border

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A phone walked toward a babeld that announces a default route. With anchored routes it then had no internet, since babeld has no route back. With plain routes its connection hung. A second border cured both.

**Cause,** by reading. With one border, `straight_to` leaves packets to the default route, which is chosen by its metric, whoever announced it.

**Test.** `test_the_only_border_is_used_beside_a_stock_routers_default_route` expects the failure.
