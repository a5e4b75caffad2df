# A steward took silence for a lease's end

**Found by** the explorer: `explore --delays --first 20037805 --seeds 1` had 13 duplicates in one fragment. A model traced it.

**Cause.** A router renews a lease though the address's owner is unheard. The owner saw the lease run out, rested the address for 10 s, and lent it before the renewal's news came. Every other rule allows news 3 minutes.
The lab hid this. It excused any tentative ACK of a named address within 10 s of a link's change, which includes plain renewals, and one slow link loosened every deadline of that run by 220 s.

**Fix.** An address whose lease ran out rests for 3 minutes (`ownership/lapses`). If `lease_s` is shorter than that, it rests for only 10 s while every router is in reach, none has come in the last 10 s, and no neighbour has news to pull.
Every router keeps these lapses, so that borrowers do not ask each steward in vain. The lease file keeps spent entries for as long, in its old format, and a Welcome passes them to a router that starts.
A phone that names such an address still gets it, since it may have had it across a split, but with no generation. So the unheard lease beats it.

| Option | Result |
|---|---|
| Always rest for 3 minutes | Chosen for leases of 3 minutes or more. With leases of 20 s it would keep nine tenths of a busy pool at rest. |
| Rest only if the absent router left during that lease | Sketched, and the seed held. By reading it misses a router that left one lease earlier, since that can still renew the record that it has. |
| Keep spent records in the table | Not built. Logs, the audit and each phone's share of records would all have had to know of them. |
| Make each lapse a loan | Not built. A lone router stands in for the whole pool, and would pass the bound of 4,096. |
| Rest while any router is unheard | Chosen for shorter leases. The seed has no duplicate. `renewals-behind-a-slow-link` broke on 8 seeds of 10 without the rule, and on none with it. |

**Tests.** That scenario, `LapsedLease.*`, `Store.ALapseOutlastsRestartsForAsLongAsItsAddressRests`, and the model without `long_rest` or `kept_lapse`.

**Cost.** The rest takes 5% of a full pool with leases of an hour, and a made-up MAC address ties its address up for 5 minutes in place of 2. With leases of 20 s and a router away it takes most of the pool: the seed above reused 33 addresses before, and reuses none now.
Each router remembers the lapses of 3 minutes, about 3,000 among 60,000 phones.

**A wrong guess.** The first fix used the last rule for every lease, on the idea that a link which is slow enough goes down. But 38 links that each slow down gently to 1 s keep every router in reach, and that gave a duplicate on one seed of three.
For shorter leases [a canvass](brief-rest-trusts-silence.md) has since replaced that rule.

**The checks.** Only a phone's first ACK of an address that it named is excused now, and only if the steward really came or went. Slow links lengthen deadlines from 10 s before they turn slow until their backlog and a merge's 10 s have passed.
They still lengthen those of all routers, wherever the links are.

**A pool that is not full.** Routers called the pool full whenever no steward would lend. They now look for a free address first, and name what it waits for. The lab judges "is full" against the whole pool, with no arcs.
It still works the arcs out to excuse a wait in a split, since without them it would have to excuse every such wait, or none.
