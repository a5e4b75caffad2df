# N71: BIRD missed routes on a link with a small MTU

**Found by** the clients tester (a model). At an MTU of 1,280, BIRD had 1 of 36 routes after 40 s.

**Cause.** Two batches shared a packet of up to 1,500 bytes, and BIRD reads no more than the MTU. They were sent again together.

**Fix.** A packet for a stock neighbour takes 1,280 bytes at most.

**Cost.** Batches for a stock neighbour are 15% shorter.

**Still so.** Multicasts to tidemesh neighbours on the same interface may be longer, and BIRD then misses their Hellos.

**Test.** `Stock.GetsNoPacketThatTheLeastMtuWouldCut`.
