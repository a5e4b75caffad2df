# The record of ports is kept for ever

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** Once `port_blocks` is turned off, the record of ports stays on the disk beyond `history_days`, for good.

**Cause,** by reading. Only `PortHistory` removes its old files, and it is not made without `port_blocks`.

**Test.** `test_the_record_of_ports_ages_after_port_blocks_is_turned_off` expects the failure.
