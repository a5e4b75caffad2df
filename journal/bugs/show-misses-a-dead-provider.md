# `show` misses one border's dead provider

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `show` finds nothing amiss at a border whose provider is dead, while another border works.

**Cause,** by reading. `cause_in` reads `way_out`, which the other border keeps working, and never `uplink_state`.

**Test.** `test_show_has_a_cause_at_a_border_whose_provider_is_dead` expects the failure.
