# Among slowed routers, a new phone's route took 2.4 s to cross the district

**Open. Found by** the audit, once, in the act `crawl` of a full run on seed 710 (`roam_reached.probe`), on a machine that other work kept busy.

**How it showed.** Router 12 acknowledged a new phone at t=100.60. Its neighbour 9 logged the location 1.2 s later, and router 10 and those beyond it 2.0 s later. Router 10 had been behind for 1.1 s, and
had changed its next hop toward router 12 meanwhile. Two packets were dropped where they set out, at t=102.80 and 102.97, which is past the 2 s that are promised. Every router ran for only a sixth of the time.

**Cause.** Not found. Location batches lost on a lossy link, and repaired by routers that are mostly stopped, would fit. That does not explain why routers 6 and 0 dropped a packet after they had logged the location.

**Test.** None. No run repeats, and the simulator has not been tried.
