# `unban` fails until the switch

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** While routers still run 0.5.1, a newer `tidemeshctl` cannot lift a ban, and its advice to `enrol` does not help. 0.5.1's own tool can.

**Cause,** by reading. `was_asked_for` wants a pardon by the signer's clock, which 0.5.1 ignores.

**Test.** `test_the_new_tool_lifts_a_ban_before_the_switch` expects the failure.
