# Merged packets undo the uplink's shares

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With GRO on, as on real cards, and `uplink_kbps` at 50 Mbit/s, one phone sent 34.5 Mbit/s and another 7.5. With GRO off each got 22.

**Cause,** by reading. HTB's quantum is one frame, and it ends a turn after one packet of any length. So a phone's share goes by how much its packets are merged. Mesh links have the same shaper.

**Test.** `test_a_phone_whose_segments_are_merged_gets_no_more_of_the_uplink` expects the failure. It merges one phone's segments by TSO, which gives about 8 to 1 each time.
