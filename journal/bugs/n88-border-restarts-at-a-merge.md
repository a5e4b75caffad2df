# N88: a border that is restarting at a merge loses to the smaller side

**Found by** the tester of the border fixes (a model), on real daemons. 0.3.0 has it too.

**How it showed.** A split was mended while the larger side's border was restarting. The smaller side's border stayed active, and the larger side's connections were reset.

**Cause.** A restarted border took any active rival for one that had relieved it.

**Fix.** It compares the rival's count of routers with the one that it had before the restart. A rival that relieved it counts the same routers again. If the two counts fit side by side in the
fragment, and its own is the larger, it resumes with that count, and the merge is settled as any other.

**Cost.** None.

**Tests.** `Borders.TheOneWithTheLargerSideStaysThoughItIsRestartingAtTheMerge`. `Borders.OneThatReturnsWithPartOfTheDistrictStandsBy` guards the other direction.

**Limits.** If it has no routes yet to much of the rival's side when it is ready, it stands by as before. Counts may be an eighth out, so it also resumes against a rival that relieved it for less than a
seventh of the district.

**Incomplete at first.** The right border stayed, but the tester's connection still broke. A router has only a trail to a border that is restarting, and left it for any live route, so the larger side
used the other border until its own was ready.

A router now keeps to that trail for 5 s against another border's route, if the lost route had the metric of a clean stop. A standby waits as long, so no takeover is later.
It costs up to 5 s without internet if the border is then switched off, and a merge or a `takeover` offers another in that time.
The tests are `Borders.RoutersAwaitOneThatStopsAtAMergeForAsLongAsAStandbyWould` and `test_the_larger_side_keeps_its_border_through_a_restart_at_a_merge`. `Borders.AStopHoldsUpNoTakeover` guards the other direction.

**What failed.** An earlier try at the same rule broke the test's connection in all twelve runs, and why was not found. The second did at first too: it asked whether to wait
after it had made the route a trail, so the wait never began.

**Still open.** After a crash, or a restart of over 5 s, the connections are reset as before. A far router sees the same retraction from a border that has crashed and from one that stands by, so to keep every trail would hold up
each planned takeover and the losing side of each merge. That test's `kill` case is expected to fail.
