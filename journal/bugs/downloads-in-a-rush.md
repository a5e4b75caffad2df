# When many downloads began at once, one stalled, or a phone got nothing

**Found by** the second reader of the changed tests (a model), who ran two scenarios on other seeds.

| How it showed | Cause | Fix | Before | After |
|---|---|---|---|---|
| One of 16 downloads all but stopped for 20 s | Drops are random, and one segment was lost five times running. Each loss doubled TCP's timeout. | A flow that has paused since its last packet was dropped is spared, unless the queue is at its longest. | 2 of 400 seeds | None; the slowest gets 73 kbit/s |
| A phone behind a link at half its configured rate got nothing for 1 to 2 s | The first echo met a queue of 55 to 80 ms, which was taken for the link's delay. A full queue then looked short, and the pace fell by 2% for each echo that was not lost. | A lost echo cuts the pace if the next one's round trip, against Babel's least, shows 50 ms more queue than its wait. | 17 of 240 seeds | 1 of 240, for 1.1 s |

**Cost.** A full queue on the way back can cut the pace of a busy link that did not need it. That was not measured.

**Tests.** `FairDrop.ASenderThatPausesAfterALossIsSparedTheNext` and `Pacer.FindsALinkSlowerThanConfiguredThatIsFullFromItsFirstPacket`. The scenarios `no-download-stalls-in-a-rush` and
`phones-reached-as-downloads-start` keep the seeds that showed the faults.

**What failed.** Taking any lost echo with a wait over 10 ms for a full queue cost a quarter of the goodput on a link that loses half of its frames. It also missed a queue that was full at the first echo.
