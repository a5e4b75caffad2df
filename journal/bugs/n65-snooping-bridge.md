# N65: a snooping access bridge hid IPv6 solicitations

**Found by** the clients tester (a model). With a querier on the access side, new IPv6-only phones got no prefix after 260 s.

**Cause.** The guard drops multicast queries, so the router's memberships on the bridge ran out. The rig always had snooping off.

**Fix.** The daemon turns the access bridge's snooping off, and `--clean` turns it on again.

**Cost.** None that is known: phones' multicast is not forwarded anyway.

**Test.** `test_an_access_bridge_that_snoops_hides_no_solicitation` in `tests/system/test_kernel_drift.py`. Its first form passed without the fix. It fails there since it bounces the bridge and waits for the memberships to run out.
