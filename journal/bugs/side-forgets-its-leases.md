# A side of a split forgot leases in a power cut

**Found by** recordings of real daemons under faults: 305 of 15,187 looks. The table's tester (a model) showed ten routers granting such an address again.

**Cause.** A lease was on the disks of its granter, witness, owner and host. Power could come back to none of those.

**Fix.** Every router keeps a copy of the whole table in a second file, at most 2 s behind. When it is ready, it takes from that whatever the lease files in reach lacked.

**Tests.** `LitSide.*` and `TenRouters.*`.

| Option | Why it lost, by reasoning |
|---|---|
| Put the copy in the lease file | Phones would wait while a megabyte is replaced, and a small disk could not drop it. |
| Publish it as the lease file is | After a blackout, 1,200 routers would each flood 60,000 records. So the records count at once where they are, and enter the logs slowly. |
| Write at most every 5 s, and let renewals take turns | It was built first. A side then forgot leases that it had to know, and ended renewed ones early. |
| Write four times a second, without end | That is 1.4 GB of flash a day, and only narrows the last window. |
| Give the copy a clock of its own | A forgotten copy would bring back a whole table of dead leases. The lease file's eras date it, or it is not used. |

**What else failed.** The first lease of an era was lost for 2 s, since the lease file had yet to name the era that dates the copy. And a renewal of what a lease file holds counts only once it is
published, which at 64 a second left 290 of 800 waiting. Those now go first, and a small side publishes faster.

**A router with no fresh copy** was ready with 64 of 23,919 leases, as the record's tester (a model) showed: its neighbours' word covers only their logs. It now fetches the rest by the audit first
(`LitSideWithOneSoundCopy.*`). To wait in case any neighbour had a copy made `SlowReturnOfPower` miss its 5 s by 0.7 s, so it waits only on their word.

That left three ways to be ready early, which a model found by reading and then showed in those tests.

| Case | Cause | Fix |
|---|---|---|
| A copy that is a little stale | Nothing at the router shows that. | Each copy names its latest stamp, and word of the newest spreads. |
| Several routers in a row with no copy | Those that waited fell silent, so as not to wait for each other. | Each asks only its next hop toward the newest copy, which cannot loop. |
| A fade during the fetch | 0.6 s of silence ended it. | It ends when the tables agree, or on word that the logs have all. Silence must last 4.5 s. |

Word that expires by itself lost by reasoning: each hop's delay lengthens it, so it can circle for ever. The cost is 14 bytes in each write, and a start that is up to 4.5 s later if the newest copy's router dies during it.

**The seventeenth power cut** in one lease's length lost the whole copy, as the record's tester (a model) showed. Each adds an era, the clock keeps 16, and the oldest was the one that dated the copy.
An era now moves to the back of that queue whenever the copy is read, the further the more records it dates (`RemembersALeaseThatOnlyItsCopiesHaveThroughTwentyPowerCuts`). With running leases from over 16 eras, the copy still loses those of the least used.

**Leads that were not followed,** from the same tester's reading. A router that was off until its era is forgotten, and has no clock, could publish a table of dead leases. A late disk's copy is dropped if it is read before the lease file.

**What is left, and two histories for it.** A side forgets what it heard since its last write: 0.25 s, or 2 s under steady change. In one history the flood reaches the side, and the power goes before the sync ends. In the other the link failed a moment
sooner, and the address is free for all that the side can know. The disks are the same, and no wait closes the window. The promise gives a lease 5 s to be known, and by then it is on every disk, if the flood and the sync take under 3 s together.
Its granter's and witness's disks have it throughout. To hide a lease until it is synced would pass the test, and help no phone.

**A second reader (a model)** accepts that only for the time of one sync. For the rest of the 2 s the router has the lease and puts off the write, to spare the flash. So it stays a known issue.
The first change after a quiet spell is now written at once, which costs no more pages. To do so under steady change would take a page for each batch of the flood: by arithmetic, 3.5 GB a day at ten a second.

**It loses no lease.** The side is left as it would be if the link had failed before those leases came, which the promise allows for 5 s. Its own routers' loans are on their disks.
In `side-loses-power-at-the-cut` it forgets five leases, their phones walk over and get their addresses, and the merge brings the leases back. That held on 10 seeds at each of six moments.

**Cost.** By arithmetic, a page every 2 s while leases change is 180 MB of flash a day. A district of 60,000 phones writes about 300 MB a day, or 1 GB if each renews at every roam, and needs about 4 MB of room.
