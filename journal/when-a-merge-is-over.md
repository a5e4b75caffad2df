# When a merge is over

**The problem.** A router took "no neighbour has a higher mark" for "I have my fragment's table", and filled the gaps with timers of 10 s. A tester (a model) broke that in
[three ways](bugs/in-step-is-not-caught-up.md). What a router needs to know is whether it has all that each router in reach had.

| Option | Cost at 1,200 routers | Outcome |
|---|---|---|
| Ask each newcomer for its marks | A merge of halves is 720,000 round trips over the healed link. At 20 bytes each way, that is two minutes of 2 Mbit/s. | Reasoned through. A router's own marks would not cover the logs of routers that have died, either. |
| Ask one newcomer for all its marks | 7 kB for each of 600 askers in each direction, or 17 s of that link | Reasoned through |
| Flood "somebody is behind" | Small | Reasoned through. One slow leaf would keep the whole district tentative, and only a timer could end the rumour. |
| One bit for each link: "I await nothing from elsewhere" | Smallest | Reasoned through. Two healed links make a ring of routers that wait for each other. |
| **Pass each router's word back along its routes** | A byte for each router in a row, one in each batch, and up to three for each router that goes and comes: under 2 kB a link for a merge of halves | Chosen |

Routes have no loops, so no router waits for itself. Each hop vouches for *all* its logs of claims, so those of dead routers are covered.

**Choices within it.**

- *A starting router is not awaited.* Some router of 1,200 is nearly always starting, and when power returns street by street twenty may start in a second. It does not count
  toward ten until its word has come, and it passes on no word for the routers beyond it until it has their leases. So a backlog that crosses it is awaited all the same.
- *A side that already had ten goes on making leases firm.* It could have done so a moment before the merge, and the promise of firm leases in a settled fragment has no exception for a far one.
- *A loser is refused at once if both claims are known and the winner's is firm.* Conflicts cross first so that they are settled in 10 s, and a whole merge can take twice that.
- *Only the next hop's word counts.* Any other neighbour may still have the word that it took from this router.
- *A word that falls at the next hop is void here too.* A router with no link writes no batch, so one whose two links heal together may never retract its routes.

**Timers that stay.** Promotions, former owners, canvasses and the crossing of conflicts first now go by state. The flood still takes a link for a merge's during its first 10 s, and `Absences` and `LocalRoams` keep their 20 s and 10 s.
Those choose only the form in which records travel. The waits of `src/roaming`, `src/exits` and the history for a merge were not moved over.

**Guessed wrongly.** At first a start was held for 4 s after any awaited router was lost, in case that was a fade. In a large district that would have held most starts. It now counts only if the neighbour lacked that router's leases too, and the side that was lost is the larger.
And a start anywhere served no new phone while any far merge crossed a bad link. It is still not ready then, but serves after 7.5 s if it has the larger side's leases (`FarMerge.*`).

## What it costs

One simulated run of each, on 150 routers with 7,500 phones. The district was split in halves for two minutes.

| | Before | After |
|---|---|---|
| Bytes sent in the run | 112.9 MB | 113.4 MB |
| Bytes in the merge's worst second | 8.35 MB | 8.46 MB |
| The merge | 795 ms | 795 ms |
| Tables in sync | 977 ms | 984 ms |

Then all 150 lost power. These are the times from a router's start until it was ready.

| Power returned | Before | After |
|---|---|---|
| At once: median, slowest | 3.5 s, 3.5 s | 3.5 s, 3.7 s |
| To a router every 50 ms: median, 90%, slowest | 5.0 s, 7.0 s, 9.2 s | 5.1 s, 7.5 s, 9.2 s |
| The same, after an earlier blackout: slowest | 8.1 s | 10.1 s |

A word needs one batch at each hop after the last claims, and follows them closely. So at 1,200 routers a side of under ten stays tentative for as long as its merge takes, which has been up to 19.6 s, and not for a fixed 10 s.
A start waits longer than before while some merge in its fragment is still under way. A tester (a model) restarted routers on real daemons while 12,000 renewals crossed a far link of 48 kbit/s.
They were ready after 90 s, against 5 s in 0.6.0. A new phone there waited 85 s before such a router could serve, and 4 s after.
