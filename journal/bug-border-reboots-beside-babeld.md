# A border that rebooted beside babeld was refused for three minutes

**Found by** the clients tester (a model), on real daemons.

**Cause.** The border began again at seqno 0. babeld asks for no newer seqno from a source that is over 100 behind, and the routers beyond it had no route to ask along.

**Fix.** A border keeps the default routes' seqnos in the file `seqnos`, and starts from them.

**Cost.** One small write for each 64 seqnos.

**Tests.** `Uplink.StartsFromTheSeqnoThatItsDiskHasKept`, `SeqnoFileTest.*` and `test_a_border_starts_from_the_seqno_on_its_disk_and_keeps_it_there`. The tester's case, with babeld, passed once by hand.

**Still open.** A border that has lost its disk waits for babeld to forget the old seqno: `test_a_border_that_has_lost_its_disk_is_used_again_by_babeld`. By reading, so does one that is
over 100 behind another that has just died.
