# With /run full, an address's next holder gets the last one's data

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** Another program filled a border's `/run`. A phone's lease ended, and the next holder of its address received its TCP data in both families. Every daemon ran, and none listed a fault.

**Cause,** by reading. `control.tracked` is sparse, and is the only record that `Tracking::review` reads of an address's last holder. A failed write is only logged. The address then seems never to have had one, so no connection is forgotten.

**Test.** `test_a_next_holder_gets_nothing_of_the_last_ones_though_the_borders_run_is_full` expects the failure.
