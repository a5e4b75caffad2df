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

**Still open.** The right border now stays, but the tester's connection still breaks. A router has only a trail to a border that is restarting, and leaves it for any live route, so the larger side
uses the other border until its own is ready. Connections that send in those seconds are reset, and then the smaller side's are too, as at any merge. To prefer the trail would delay each real takeover.
`test_the_larger_side_keeps_its_border_through_a_restart_at_a_merge` is expected to fail.

**What failed.** A router was made to keep a new trail against another border's route, for 5 s and then for 20 s, if its own border had announced a stop. Then it was made to keep every trail for 20 s.
The test's connection broke in all twelve runs, and why was not found. By reading, keeping every trail would also hold up a planned takeover.
