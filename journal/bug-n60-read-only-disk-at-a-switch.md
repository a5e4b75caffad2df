# N60: a staged router with a read-only disk restarts for ever at a switch

**Found by** the second operator tester (a model), on real daemons.

**How it showed.** It counted as ready, exited with 1 at the switch, heard the order again at each start, and did the same.

**Cause.** The daemon left its loop first, and then failed to remove the held copy.

**Fix.** A router that cannot write in its hold's folder is not ready, so `switch` is refused. The daemon stops only once the hold has ended; otherwise it logs why and goes on.

**Cost.** None.

**Test.** `test_a_router_that_cannot_end_its_hold_is_not_ready_and_keeps_running`.

The tester's script still reports a fault, since it demands one exit with 75, and now there is no switch and no exit. A router that cannot record a switch would be back on its copies at its next start.
