# N67: after a restart beside babeld, the default route was refused for minutes

**Found by** the clients tester (a model). There was no internet for 176 s.

**Cause.** A restarted uplink begins at seqno 0, and relies on a request to jump. babeld drops a request that is over 100 ahead of its route.

**Fix.** A request that is sent or passed on to a stock neighbour asks for 100 more at most, and the next follows its answer.

**Cost.** One round trip for each 100.

**Test.** `Stock.IsAskedForASeqnoInStepsThatBabeldPassesOn`.
