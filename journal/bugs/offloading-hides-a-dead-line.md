# Flow offloading hides a dead line

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With software flow offloading, as OpenWrt offers, a border's connections hang for over 75 s if its line dies behind a modem that still answers, though another border works.

**Cause,** by reading. Linux lists an offloaded entry with no TCP state, so `read_servers` takes it for closed. The list of far hosts is then not conclusive, and the uplink stays doubtful.

**Test.** `test_offloaded_connections_are_ended_when_the_line_dies_behind_its_modem` expects the failure.
