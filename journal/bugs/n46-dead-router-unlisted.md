# A dead router was on no list

**Found by** the operator tester (a model). A router did not come back from a power cut, and `routers` had no line for it.

**Cause.** Its neighbours remembered it only in memory, and the list on disk grows only where `routers` is asked.

**Fix.** Each router keeps its neighbours in `state_dir/neighbours`, and speaks for them after a start. `routers` also lists every router in the lease file.

**Cost.** A write when a new neighbour is met, and at most one an hour for links that have come or gone. So after a neighbour's restart, `SINCE` may be the time of that restart.

**Test.** `test_a_router_that_does_not_come_back_from_a_power_cut_is_listed` in `tests/system/test_district_memory.py`.
