# A feasibility distance was dropped for room

**Found by** a model, by reading. It was never seen to make a loop.

**Cause.** A prefix kept the distances of 32 origins, and dropped the oldest for a new one. A stale route from that origin was then feasible.

**Fix.** None is dropped. A prefix has room for 256, and another origin's route then waits until one expires.

**Cost.** With plain routes, a phone that visits over 256 routers in three minutes is unreachable at a further one for up to that long. Such a prefix takes 4 kB.

**Test.** `ADistanceStandsThoughItsPrefixHasManyOrigins`. `TheSourcesOfAPrefixAreBounded` asserted the eviction, and was [replaced](../replaced-cases.md).
