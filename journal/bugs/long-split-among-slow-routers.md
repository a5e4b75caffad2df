# Among slow routers, the merge after a 20-minute split takes over 10 s (in part open)

**Found by** a model that ran `split --slow 40 --seed 1` in the simulator, at 2b0457b with the later fix for listed sleepers. The runs had a temporary log of each dropped probe and of each late roam.
The split heals over one link that loses a quarter of its attempts.

| Routers | Cut | Promises | Owners agree | Tables agree | Roams over 2 s | Route flaps at the merge |
|---|---|---|---|---|---|---|
| 200 | 20 minutes | held | 1.7 s | 4.1 s | 0 of 71,575 | 0 |
| 1,200 | 30 s | held | 4.6 s | 8.4 s | 42 of 23,398 | 0 |
| 1,200 | 20 minutes | **`roam_reached` 50 times, `lease_known` twice** | 5.2 s | 16.9 s | 97 of 429,519 | 0 |

The first two rows are at cd3bfa0.

**The roams over 2 s** are all the merge's. Each was probed from across the cut, and began between 0.3 s before the link healed and 2.1 s after, or 10.8 s after in the long split.
Their probes were dropped for want of a route, but for 13 of 1,542 that a pacer dropped. No neighbour was given up falsely in these runs, and no watched flow changed between healthy paths.

**What broke.** All 50 outages were of packets from across the cut, and the last ended 15 s after the merge. Two leases that were granted in its first 3 s reached a far router 11 and 13 s after it.

**Cause, in part.** The lab did not overfill a link: none carried over 60% of its rate in any second. No router was over 41% busy on average. A log is taken in order, so its new records wait behind its
backlog, which each router pulls from the one before. That was still going on inside one side 11 s after the merge. The run counted 222 pulls that timed out, and 165 times that a link was taken for congested,
which slows its catch-up by up to 16 times.

A line of 56 slow routers with 30,000 new leases shows the same on four of five seeds, with at most two such slowdowns. So those are not needed. With 50 routers and 20,000 leases, the slow processors alone take the merge from 3.7 to 8.1 s.

**Tried, and not kept.** A pulled backlog of locations was flooded, as one of grants is. On that line, with 36,000 leases, tables then agreed in 8.4 to 8.8 s in place of 9.9 to 11.0 s, and `roam_reached` broke on one of three seeds
in place of two. That is no cure, and a line cannot show what it costs where a multicast loads many links. The district's run takes 86 minutes of processor time, and was not repeated.

**The cause of the line's delay.** A log of every pull showed the locations crossing the healed link in 1.1 s, and taking 5.7 s to arrive at the far end. The processors were 8% busy.
A slow router needs 22 ms for a message of 450 locations, which is longer than the link does. So the messages of its three requests queued up, and it took them all in one turn.
The next router's request waited behind them, for up to 0.3 s. That router then got as large a bunch, and held up the one after it. The bunch moved by 0.2 s a hop, where a single log moved by 0.06 s.

**Fix.** A router takes one pulled message in a turn. The others wait in a queue, while it announces its marks and serves requests. To the protocol, that is only a delay on the link.

| `--slow 40`, simulated | Tables agree, before | After |
|---|---|---|
| The line, 6 seeds each | 10.5 to 11.0 s, with `roam_reached` broken on all | 7.8 to 8.3 s, and it holds on all |
| `split --routers 300 --phones 60000 --cut-seconds 30 --seed 1` | 7.1 s, with 25 roams over 2 s | 6.1 s, with 2 |
| The district's run, squeezed | 17.8 s; `roam_reached` broke 90 times, and `lease_known` 38 | **15.5 s; 18 times, and 37** |

The squeezed run has the cut and the lease ten times shorter, only each resident's last roam in the split, and slow routers from 5 s before the merge. So it has ten times the renewals in each second. The real one was not repeated.

**Cost.** Up to 75 kB for the queue, and one more turn for each message that waits.

**Test.** `merge-among-slow-routers`, that line, with the seed on which it was expected to fail. On seed 3, with or without the fix, one of the 36,000 new phones is reached only after 2.7 s, long before the merge.
Every router had its route after 1.6 s, and its later probes seem [only to have faded](faded-probes-lengthen-an-outage.md). Seeds 2 to 11 must hold.

**Still open.** The district's merge is shorter, and still too long. Each router must take some 110,000 records, which at the simulator's 48 µs is over 5 s of its processor. Grants, locations and renewals cross the healed link one after another,
and each then needs seconds to reach the far end. The line breaks the promise again with 56,000 leases, on six seeds of six: `larger-merge-among-slow-routers` is expected to fail.
