# `trace` said "delivers" where packets were dropped

**Found by** the operator tester (a model), for a phone that had left and that its router had let go.

**Cause.** The last hop looked at the table's location, which stays where a phone was last seen.

**Fix.** It also asks whether the lease's holder is hosted there, and the access interface up. Otherwise the outcome is the new `phone_gone`, and `trace` exits 1.

**Test.** `test_a_trace_fails_at_a_router_that_cannot_deliver` in `tests/system/test_district_memory.py`.
