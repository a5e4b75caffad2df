# A router stayed ready though the link to its program had moved

**Found by** the operator tester (a model), on real daemons. `switch` counted it as ready, and it came up alone on a program that had not been checked.

**Cause.** `--stage` recorded only the file to which the link then led.

**Fix.** It also records the path by which it was started, which is followed anew at each look.

**Cost.** A router that was staged through a link is no longer ready once that link is removed. A held daemon of 0.3.0 does not read that record.

**Test.** `test_a_router_is_no_longer_ready_once_the_link_to_its_program_has_moved`.

**Two regressions,** found by the tester of this fix (a model). A relative path from a folder that was then removed counted as a moved link. The path is now normalised: `test_but_it_stays_ready_without_the_folder_from_which_it_was_staged`.
A link that the daemon cannot see, as under `/root`, still counts so, and the router never becomes ready. That stays, since `switch` then refuses, where the old fault split the district.
`test_or_if_it_was_staged_through_a_link_that_the_daemon_cannot_see` is expected to fail.

**Left,** found by the same tester. A link to the key file's folder is still followed only once. `test_a_router_is_no_longer_ready_once_the_link_to_its_keys_folder_has_moved` is expected to fail.
