# A router stayed ready though the link to its program had moved

**Found by** the operator tester (a model), on real daemons. `switch` counted it as ready, and it came up alone on a program that had not been checked.

**Cause.** `--stage` recorded only the file to which the link then led.

**Fix.** It also records the path by which it was started, which is followed anew at each look.

**Cost.** A router that was staged through a link is no longer ready once that link is removed. A held daemon of 0.3.0 does not read that record.

**Test.** `test_a_router_is_no_longer_ready_once_the_link_to_its_program_has_moved`.
