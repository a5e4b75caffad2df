# N77: a link that lost long frames kept its traffic

**Found by** the core tester (a model). With a bit error rate of 1 in 4,000, about 100 of 590 full-size packets arrived, beside a clean way round.

**Cause.** Only Hellos and probes measured a link, and they are short.

**Fix.** A link that carries phones' packets is tried with a [padded packet](../../docs/mesh.md#long-and-wrapped-frames) every 10 s, and becomes dear if it loses most of those.

**Cost.** 160 bytes a second on each link in use. With the other fixes to links, control traffic in three storms of 200 routers rose from 5.5-5.9% to 6.0-6.2%.

**A quarter lost still looked clean** (K63), since a padded frame that arrived made up for a lost one. Now it takes eight. A padded frame with no bare one makes up for a whole one, so plain loss and reordering cancel out.
Each loss now costs eight more pairs, and not three. With other changes, control's share of the busiest link in three storms of 200 routers went from 6.8-8.0% to 7.7-8.4%. `PoorLinks.OneThatLosesAQuarterOfItsLongFramesIsLeft` shows it. Ending a doubt by a run of good pairs failed, since reordering breaks the run.
A tester (a model) then saw links with 35% of plain loss blamed, by chance. So the more Hellos a link loses, the more an arrival makes up for, up to one at a third. `PoorLinks.PlainLossIsNotTakenForThatOfLongFrames` shows that.

**Test.** `PoorLinks.OneThatLosesPhonesLongestPacketsIsLeftUntilItMends`.

**Broken again** by the tester of the link fixes (a model). The receiver reported such a link as delivering 10%, so the sender also paced tables and phones as if it did, and a merge of 30,000 leases took 15 s.
Now the report is a mark beside the true delivery, and changes only the link's cost. The merge takes 5 s. `LongFrames.LosingOnlyTheLongestDoesNotSlowAMerge` shows it.
