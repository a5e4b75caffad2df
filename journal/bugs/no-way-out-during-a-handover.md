# `status` showed no way out while one border handed over to another

**Found by** CI. `test_a_lasting_doubt_of_a_living_uplink_ends_no_idle_connection` failed once: a lamppost said `none`, though the spare border worked throughout. 0.5.0 has the same code.

**Cause.** A doubtful border retracts its default route, and the spare announces its own only when it hears of the doubt. `status` read that route alone, so it said `none` for a round trip between the two. Phones lost nothing, since among several borders their packets are wrapped for the best one. An update's trial reads the same field.

**Fix.** With no default route and several borders, the way out is the state of the best border in reach. The system test is unchanged.

**Test.** `TwoBorders.NoRouterReportsNoWayOutWhileOneHandsOverToTheOther` looks at every router each millisecond, and failed at its first handover.
