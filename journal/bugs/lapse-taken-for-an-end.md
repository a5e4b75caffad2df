# A steward took silence for a lease's end

**Found by** the explorer: `explore --delays --first 20037805 --seeds 1` had 13 duplicates in one fragment. A model traced it.

**Cause.** A router renews a lease though the address's owner is unheard. The owner saw the lease run out, rested the address for 10 s, and lent it before the renewal's news came. Every other rule allows news 3 minutes.
The lab hid this. It excused any tentative ACK of a named address within 10 s of a link's change, which includes plain renewals, and one slow link loosened every deadline of that run by 220 s.

**Fix.** An address whose lease ran out rests for 3 minutes, unless every router is in reach, none has come in the last 10 s, and no neighbour has news to pull (`ownership/lapses`).
Every router keeps these lapses, so that borrowers do not ask each steward in vain. The lease file keeps spent entries for as long, in its old format, and a Welcome passes them to a router that starts.
A phone that names such an address still gets it, since it may have had it across a split, but with no generation. So the unheard lease beats it.

| Option | Result |
|---|---|
| Always rest for 3 minutes | Not built. It would also cover news that is slow while every router stays in reach, but a whole and quiet district would lose its addresses for nothing. |
| Rest only if the absent router left during that lease | Sketched, and the seed held. By reading it misses a router that left one lease earlier, since that can still renew the record that it has. |
| Keep spent records in the table | Not built. Logs, the audit and each phone's share of records would all have had to know of them. |
| Make each lapse a loan | Not built. A lone router stands in for the whole pool, and would pass the bound of 4,096. |
| Rest while any router is unheard (chosen) | The seed has no duplicate. `renewals-behind-a-slow-link` broke on 8 seeds of 10 without the rule, and on none with it. |

**Tests.** That scenario, `LapsedLease.*`, `Store.ALapseOutlastsRestartsForAsLongAsItsAddressRests`, and the model without `long_rest` or `kept_lapse`.

**Cost.** A dead router keeps its seat for a day, so a large district nearly always rests addresses for 3 minutes. That is 5% of a full pool with leases of an hour. With leases of 20 s it is most of it: the seed above reused 33 addresses before, and reuses none now.
Each router remembers the lapses of 3 minutes, about 3,000 among 60,000 phones.

**Still open, by reading.** News that takes over 10 s while every router stays in reach, and no neighbour is ahead, can still lose that race. The lab would now report it.

**The checks.** Only a phone's first ACK of an address that it named is excused now, and only if the steward really came or went. Slow links lengthen deadlines from 10 s before they turn slow until their backlog and a merge's 10 s have passed.
They still lengthen those of all routers, wherever the links are.

**A pool that is not full.** Routers called the pool full whenever no steward would lend. They now look for a free address first, and name what it waits for. The lab judges "is full" against the whole pool, with no arcs.
It still works the arcs out to excuse a wait in a split, since without them it would have to excuse every such wait, or none.
