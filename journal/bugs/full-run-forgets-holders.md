# With /run full, an address's next holder got the last one's data

**Found by** a tester (a model), on real daemons.

**How it showed.** Another program filled a border's `/run`. A phone's lease ended, and the next holder of its address received its TCP data in both families. Every daemon ran, and none listed a fault.

**Cause,** by reading. `control.tracked` was sparse, and is the only record of an address's last holder. A failed write was only logged, so the address seemed never to have had one.

**Fix.** A border takes the file's whole room as it starts, and does not start without it.

**Cost.** Eight bytes of `/run` for each address from the start, which is 2 MB for a /14.

**Test.** `test_a_next_holder_gets_nothing_of_the_last_ones_though_the_borders_run_is_full`.
