# A stock uplink that rebooted was refused for three minutes

**Found by** the tester of the client fixes (a model), with babeld on real daemons. 0.3.0 does the same.

**Cause.** babeld came back with its id and a seqno 20,000 behind, and rose by only about 16 a second when asked. Its route was unfeasible until the source expired, as RFC 8966 has it.

**Fix.** A source is dropped 15 s after it was last advertised, if its origin is on offer over 100 seqnos behind it. A late copy of the lost route would not be that far behind. The borders' shared origin jumps when asked, and is left as it was.

**Cost.** If an origin jumps forward by over 100 and is lost again at once, a copy from before the jump that is still about 15 s later could loop until it is retracted.

**Test.** `Stock.ItsDefaultRouteIsTakenSoonAfterARebootThatSetsItsSeqnoBack`.

**Incomplete at first.** The tester of the routing fixes (a model) showed that each further hop added about 2 s, which made 62 s at hop 24. A source was dropped only in the sweep, every 4 s,
and a router hears the route only once the one before it has taken it. It is now dropped as the update arrives, too: `Stock.ARouteThatIsFarBehindOneLongLostIsTakenAsItArrives`.
