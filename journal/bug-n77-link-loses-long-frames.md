# N77: a link that lost long frames kept its traffic

**Found by** the core tester (a model). With a bit error rate of 1 in 4,000, about 100 of 590 full-size packets arrived, beside a clean way round.

**Cause.** Only Hellos and probes measured a link, and they are short.

**Fix.** A link that carries phones' packets is tried with a [padded packet](../docs/babel.md#long-frames) every 10 s, and becomes dear if it loses most of those.

**Cost.** 160 bytes a second on each link in use. With the other fixes to links, control traffic in three storms of 200 routers rose from 5.5-5.9% to 6.0-6.2%.

**Still so.** A link that loses under half of its long frames, after retries, looks clean.

**Test.** `PoorLinks.OneThatLosesPhonesLongestPacketsIsLeftUntilItMends`.

**Broken again** by the tester of the link fixes (a model). The receiver reported such a link as delivering 10%, so the sender also paced tables and phones as if it did, and a merge of 30,000 leases took 15 s.
Now the report is a mark beside the true delivery, and changes only the link's cost. The merge takes 5 s. `LongFrames.LosingOnlyTheLongestDoesNotSlowAMerge` shows it.
