# K29: a list in `Contests` never shrank

**Found by** reading.

**Cause.** `Contests` kept the latest id of every router that had ever been in reach, to know whom to ask about a location of an earlier run.

**Fix.** It keeps the ids that are in reach now, so the list is bounded by the anchors.

**Cost.** None.

**Test.** None shows the growth, which was one small entry for each router ever met. `OnePhone.ARestartedRouterThatListsItTakesTheRouteFromOneThatItLeft` and the
other tests of sleepers cover the search.
