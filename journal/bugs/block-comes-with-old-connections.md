# A block comes with its last holders' connections

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** With `port_blocks`, a phone cannot connect to a host to which its block's earlier holders have left 64 connections open.

**Cause,** by reading. A block is free after five quiet minutes, but its connections are tracked for hours, and nothing ends them when it is dealt.

**Test.** `test_a_phone_connects_though_its_blocks_last_holders_left_connections_open` expects the failure.
