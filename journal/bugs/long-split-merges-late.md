# A split of 20 minutes merges late over one lossy link (open)

**Found by** a model, with `generate split --seed 9301` in the simulator, at 36c131dd. The run takes two hours of processor time.

**How it showed.** One link that loses a quarter of its frames healed first. The tables were in step after 16.2 s, where a merge has 10. `roam_reached` broke 124 times. The 30 of those that were read had ended by 14.2 s.
One new lease was known 23 ms late. No other promise broke.

**Likely cause.** Beside the 15,000 new leases, about 42,000 renewals and nearly every location must cross. Control traffic took 44% of that link, and [catch-up may take 45%](../conflicts-first.md#what-the-link-allows).

**Not tried.** A larger share while phones leave the link idle, or sending renewals last. 0.5.0 was not run on this seed.

**What failed.** A quicker run with the same phones on 60 routers says nothing, since one router never served all its residents.

**Test.** `AllThatALongSplitLeftCrossesOneLossyLinkInTime` is expected to fail. It has four routers, and leases alone.
