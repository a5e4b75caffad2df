# With no targets, no alert rings

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** No alert rings if Prometheus starts while the daemon that gives it `/targets` is not running.

**Cause,** by reading. Every rule needs a series, and `/targets` is the only source of them. The test expects a rule `TidemeshNoTargets`, on `absent(up)`.

**Test.** `test_an_alert_rings_if_prometheus_has_no_targets` expects the failure.
