# N59: an interface kept the filter of its old role

**Found by** the operator tester (a model). A border's `access` and `uplink` were mixed up and put right, and the uplink then dropped everything.

**Cause.** Only `--clean` undid what an earlier run had set up.

**Fix.** Once a daemon has taken over, it undoes each entry of `control.undo` that it does not want. See [N22](n22-kernel-drift.md).

**Cost.** An interface that loses its role loses its guard too. After a graceful restart the old filter stays until the take-over.

**Tests.** `test_interfaces_that_swap_roles_keep_nothing_of_their_old_ones` and `test_what_an_earlier_run_set_up_goes_unless_this_one_wants_it`, in `tests/system/test_kernel_drift.py`.
