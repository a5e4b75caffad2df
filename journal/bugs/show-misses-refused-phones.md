# `show` misses refused phones

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `show` and the map find nothing amiss while a full pool refuses new phones. The alert does ring.

**Cause,** by reading. A refusal is no fault, and `cause_in` reads no counter.

**Test.** `test_show_has_a_cause_while_a_full_pool_refuses_phones` expects the failure.
