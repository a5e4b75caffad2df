# N60: a staged router with a read-only disk restarts for ever at a switch

**Found by** the second operator tester (a model), on real daemons.

**How it showed.** It counted as ready, exited with 1 at the switch, heard the order again at each start, and did the same.

**Cause.** The daemon left its loop first, and then failed to remove the held copy.

**Fix.** A router that cannot write in its hold's folder is not ready, so `switch` is refused. The daemon stops only once the hold has ended; otherwise it logs why and goes on.

**Cost.** None.

**Test.** `test_a_router_that_cannot_end_its_hold_is_not_ready_and_keeps_running`.

The tester's script still reports a fault, since it demands one exit with 75, and now there is no switch and no exit. A router that cannot record a switch would be back on its copies at its next start.

**Broken again.** The tester of the border fixes (a model) let ext4 stop itself, as it does after an error. The mount stays `rw` and `access` passes, so the router counted as ready, and `switch` split the district. The router now also
opens `held/staged` for writing, which such a file system refuses; it writes nothing. A disk that fails only at the switch's own write is still not foreseen.
The test is `test_a_router_whose_file_system_has_stopped_itself_is_not_ready`.
