# A border that rebooted beside babeld was refused for three minutes

**Found by** the clients tester (a model), on real daemons.

**Cause.** The border began again at seqno 0. babeld asks for no newer seqno from a source that is over 100 behind, and the routers beyond it had no route to ask along.

**Fix.** A border keeps the default routes' seqnos in the file `seqnos`, and starts from them.

**Cost.** One small write for each 64 seqnos.

**Tests.** `Uplink.StartsFromTheSeqnoThatItsDiskHasKept`, `SeqnoFileTest.*` and `test_a_border_starts_from_the_seqno_on_its_disk_and_keeps_it_there`. The tester's case, with babeld, passed once by hand.

**Still open.** A border that has lost its disk waits for babeld to forget the old seqno: `test_a_border_that_has_lost_its_disk_is_used_again_by_babeld`. By reading, so does one that is
over 100 behind another that has just died.

**Weighed and not built.** The border could ask a stock neighbour for its default route, and raise its seqno by a quarter turn while the answer is a retraction. But a neighbour that filters the route gives the same answer,
and all uplinks share that seqno: two such steps leave it in no order with that of a border across a split. A second origin for stock neighbours would bring back the [loop](../default-route.md) that one origin ended.
