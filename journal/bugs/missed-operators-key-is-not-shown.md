# A router that had missed the new operator's key looked sound

**Found by** a tester (a model), on real daemons.

**How it showed.** It was off while the others were reloaded, and afterwards ignored every ban and setting. `routers` showed it as enrolled and with no fault, `enrol` exited 0, and `set` counted it. `revoke` then exited 0 with no `--force`, and shut it out.

**Cause.** A router says that it is enrolled by the records that it has, and its row names no operator's key. An order that it refuses is only logged and counted.

**Fix.** A row has the fingerprint of its operator's key, which costs about five bytes. The router that is asked lists a fault for one that differs from its own, and counts it as not enrolled. `set` names it as unconfirmed.

**Test.** `test_revoke_refuses_to_shut_out_a_router_with_the_last_operators_key`, which was expected to fail.
