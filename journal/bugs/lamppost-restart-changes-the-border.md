# A lamppost's slow restart changes the border

**Found by** the clients tester (a model), on real daemons. 0.3.0 has it too. **Open.**

**How it showed.** The only router between the main border and the standby was killed, and started 4 s later. Its kernel forwarded all along. The standby took over, and every internet connection was reset. Up to 3 s away, nothing moved.

**Cause.** A standby waits 5 s for a route to the active border, and that must cover the catch-up too. A trail does not count.

**What failed.** The standby was made to wait 12 s while a trail led to the active border. The tester's case then held. But a dead border leaves the same trail, so every takeover took 12 s and not the promised 5,
and `Borders.TheStandbyTakesOverAndStaysUntilItIsTold` failed. It was undone.

To wait longer only when other routers were lost too would do the same to every split, and was not built. Only a probe along the trail could tell a restart from those, and the daemon has none.

**Test.** `test_a_slow_restart_between_the_borders_moves_no_traffic` is expected to fail.
