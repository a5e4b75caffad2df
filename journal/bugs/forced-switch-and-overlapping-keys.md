# A forced switch can cut off a router that it counts as switching

**Found by** the tester of the fixes (a model), on real daemons. Most routers staged two keys. One staged only the first, and the router behind it only the second. 0.3.0 does the same.

**Cause.** A router follows if it shares a key with the majority, which does not show that it shares one with its neighbours.

**Not fixed.** To demand a key that is in use now would strand routers that are half-way through a change of key, which is [the bug that the rule mended](unlike-change-switched.md#a-forced-switch-left-most-routers-behind). Without `--force`, `switch` refuses.

**Test.** `test_nor_does_one_that_would_share_none_with_its_only_neighbour_leave_the_mesh` is expected to fail.
