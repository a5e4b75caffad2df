# `history` dated a grant too late after a blackout

**Found by** the tools tester (a model), on real daemons. 0.5.0 has it too.

**How it showed.** All routers were off for 35 s, the phone renewed, and the history's keeper restarted. A note then put the grant 49 s after a line that showed the same lease.

**Cause.** A start dates each lease by its stamps, which stand still while every router is off.

**Fix.** A search states no such date if the history had that phone at that address at that time or later. The files are unchanged, and so are `then` and `perhaps`.

**Cost.** A lease that was given up and granted anew just before such a start may lose its note.

**Test.** `HistoryTest.DatesNoGrantByStampsThatStoodStillInABlackout`. Its first form left out the saved lease after the blackout, and so could not be told from a new grant while the keeper was off.
