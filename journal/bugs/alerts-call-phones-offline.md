# Alerts called phones offline when only IPv6 was lost

**Found by** the tester who played an engineer (a model), on real daemons.

**How it showed.** The provider with IPv6 died, phones browsed by another, and two critical alerts said that they had no internet.

**Cause.** The gauges gave the worse of the two families.

**Fix.** They have a `family` label. The critical alerts go by IPv4, and `TidemeshNoIPv6` is a warning.

**Cost.** The new `alerts.yml` must be loaded. The old one still rings, but counts a router once for each family.

**Test.** `test_the_loss_of_ipv6_alone_rings_no_alert_that_calls_phones_offline`.
