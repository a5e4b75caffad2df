# Tours filled the links

Three workloads lost phones' way out for seconds, by the same means: a new flow's first datagram went much further than it needed to, and so did each retry.
All runs are of the simulator, one each, and count breaks of `roam_reached`.

## After a storm's cut

**Found by** a full-size `storm` on real daemons (seed 56001), which broke it 1,007 times. Phones whose own border was three hops away and working had no internet for 3 to 6 s.
The 500 routers round its terminal, from 8 s before the cut until 8 s after, show the same in the simulator in three minutes of CPU, with no slow router.

**Cause.** For 10 s after any border was lost, every phone that arrived anywhere was in doubt, and each of its new flows toured the five nearest borders. From the busiest router that was about 50 hops.

| Rule | Breaks | Bytes dropped at full links |
|---|---|---|
| As it was | 909 | 2.8 MB |
| No doubt at all, which is wrong | 0 | |
| Only the borders that can have a flow | 0 | 0.1 MB |

A list can lack a border for two reasons. If the last router lost the listed ones, it took its own nearest, which is at most twice the way to that router further than this one's nearest. If the phone was beyond a split, the border is one that has just come back.
The two narrowings were not measured apart. To ask the last router would be exact, but costs two letters a roam in the worst seconds, and that router may be dead.

**What is left.** A phone that has roamed far across the cut waits until its router learns that its old border is gone. That took 3 to 5 s at 20 hops from the cut.

**Work.** Each change of any border made every router plan anew for every phone, and read all its hints. It now does so for the phones that list that border, or for all if its best border has changed. The gain was not measured.

## When a crowd's border dies

**Found by** the release's benchmark: a valid full-size `storm` (seed 60301) broke the promise 11,863 times. The border that is three hops from its terminal dies 0.26 s after the cut.

**Cause.** Every phone there lists that border, so each roam in the next 10 s is doubtful. Five borders are within the doubt's reach, and the tours lose 16 MB at the links' paces. Each retry tours again.

These are simulated seconds 22 to 34, at 215cf77f.

| Rule | Breaks | p99 over every roam |
|---|---|---|
| As built | 6,911 | 3.2 s |
| A doubt adds one border at most, which is wrong | 4,758 | 3.0 s |
| A doubt allows for a walk of one hop, and not three | 3,908 | 1.8 s |
| A doubt adds no border, which is wrong | 64 | 1.0 s |

**It is still open.** No narrower doubt is enough, since one more stop already fills the links. The next router must know which border the last one took. A handover's answer could say so, and would leave a doubt only where that router is dead. That was not built.
The death of the nearest border showed nothing in nine ferries of 150 and 250 routers.

## After a burst of far roams

**Found by** the squeezed `split` of 60,000 phones on 150 routers (seed 9202), which has 66,000 far roams in 6 s. Its first 50 s are enough. 0.5.1 broke `roam_reached` about ten times, on another seed.

**Cause.** For 5 s after a far roam, the old border is the home of new datagram flows, and the near one is listed for connections. A first datagram went to the old border, back to the near one, and to the old one again, and its receipt crossed once more.

| Build | Breaks |
|---|---|
| As it was | 19,698 |
| Without NAT | 21,071 |
| With no doubtful arrivals | 19,147 |
| The tour begins at the near border and ends at the old one; idle borders are asked after 10 s and not 15 | 8,737 |
| The near border is left out until it can have datagram flows; the same asking (built) | 1,644, and 2,314 on a later base |
| New connections take the old border too, and idle borders are asked each second | 622 |
| Lists are forgotten at a roam, which is wrong | 240 |

The second-last would keep a phone's TCP on a far border for good, just when it reconnects.

**It is still open.** One crossing each way is what the design costs: a router cannot tell a new flow from one that the old border has. To avoid it, that border would have to send the phone's flows, or a filter of them, and forward tours to the near one until every router knew the new list.
