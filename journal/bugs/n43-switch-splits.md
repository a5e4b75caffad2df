# N43: `switch` splits the district with no `--force`

**Found by** the operator tester (a model), on real daemons.

**How it showed.** On a router that had just started and had no links yet, `switch` said "Left behind: 0", and half of the district then switched. It said the same of a router
whose file had been edited just after `routers`.

**Cause.** Routers that were unknown or out of reach were not counted, though the order reaches them later. The count came from a survey that was used again.

**Fix.** `switch` always surveys afresh. Without `--force` it is refused while the router is catching up, and unless more than half of the routers that it knows, from its roster
or its lease file, are up. It answers once the order is synced, or after a second, since the switch itself then records it.

**Cost.** One survey for each `switch`. A district of which half is dead for good needs `--force`.

**Tests.** `test_switch_asks_again_however_fresh_the_last_survey` and `test_switch_is_refused_where_most_of_the_district_is_out_of_reach`, in `tests/system/test_hold.py`.

**Not done.** An order cannot be withdrawn. A smaller part that is cut off, running and not staged is left behind; the answer counts it as down.
