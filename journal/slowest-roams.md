# The slowest roams in a storm

The p99 gap over every roam in `storm` should be 50 ms. A run samples 2,050 roams, so 20 may be slower. At c1d09e1e, 34 to 38 were.
All figures are simulated, with NAT, unless they say otherwise. Each cell is one run.

## Which roams are slow

A throwaway patch logged each probe's hops and each router's installing of the location, for every sampled roam. These are `storm --phones 6000 --seconds 40`, seeds 7101 to 7103 together.

| Roams | Sampled | Over 50 ms | Cause | Bound |
|---|---|---|---|---|
| Old router dead or cut off | 733 | 69 | The flood took 15 to 30 ms a hop. Its 30 urgent batches a second were used up. | A round trip to where the packets end, mostly 20 to 35 ms |
| Old router over four hops away | 32 | 19 | Distance, and routers that ask one after another | About 7 ms a hop, so over 50 ms from eight hops on |
| Others, as the routers die | 484 | 14 | Reroutes. A silence of 200 ms in the next second counts as the gap. | Detection |
| The rest | 4,899 | 4 | | |

## What was tried

| Small storms | p99, ms | Over 50 ms | Worst control share, % |
|---|---|---|---|
| Before | 91, 64, 74 | 38, 34, 34 | 9.3, 9.3, 9.7 |
| Followers alone | 60, 53, not run | 27, 21 | 9.7, 11.6 |
| And notices to the border, ahead, and along the trail, with no common budget | 45, 60, 51 | 16, 22, 21 | 9.4, 11.9, 12.0 |
| The same, with no urgent batches where followers are known | 52, 77, not run | 22, 24 | 9.5, not read |
| **Kept: no notice along the trail, and all extras within a link's slack** | **47, 42, 49** | Not counted | 9.4, 10.1, 11.1 |

The design was tuned on these seeds, and later rows include other changes to exits and queues. Hard roams' p99 stayed at 588, 488 and 289 ms, from 612, 451 and 595: those are reroutes.

**On one fresh seed, 7105, p99 fell from 144 to 89 ms, which misses the target.** Control rose from 8.7% to 9.9%.
On 80 real daemons (`storm --routers 80 --phones 2000 --seconds 40 --seed 7106`, on an overloaded machine) it was 60 ms, and every promise held.

**Followers.** The plan was only to tell the border. But a fifth of the probes come from anywhere, and a crowd's notices would fill its border's links. Packets end at each of the dead router's last neighbours, and only those know that.
So they ask, by their own next hops, and the location comes back by the very path on which it must be installed. Not built: an heir that takes over the dead router's route, which changes what "in reach" means everywhere.

**Far roams.** Here every roam of `day --routers 200 --phones 1500 --seconds 30` goes to a random router, with no faults, on seeds 7131 to 7133. Cells are hard roams' median and p99 in ms, of about 160.

| | NAT at each uplink | `--wired` |
|---|---|---|
| Before | 83/161, 92/239, 89/234 | 43/101, 36/101, 39/100 |
| Border alone | 79/166, 91/223, 87/217 | 38/91, 33/82, 34/100 |
| Sending ahead alone | 73/152, 88/205, 81/180 | 41/99, 35/89, 40/114 |
| Kept | 77/158, 90/206, 77/185 | 38/83, 34/72, 35/112 |

With many borders the new router's best is seldom a far phone's exit, so telling it gains little there.

**A first retry after 14 ms** in place of 30 was not kept. In `rush --routers 100 --seed 7121`, 19 roams took over 35 ms with it and 17 without.

## Small storms hid a collapse

| 60,000 phones: p99; worst control share | Seed 7104 | Seed 5306 |
|---|---|---|
| Before | 110 ms; 18% | 2.4 s; 21%; 7 violations |
| No common budget | 72 ms; 25% | Over 9 s; 41%; 2,698 violations |
| Kept | 81 ms; 17% | 2.3 s; 23%; 3 violations |

In 5306 the cut leaves a crowd behind one link that loses a fifth of its frames. Calls and probes overfill it. A series that loses probes sends 100 a second, so the overload feeds itself.
Notices along trails and to the border crossed that link too, and each that was sent ahead made every later router ask: 68,860 questions, against 3,259.
So all of these now use only what control leaves of 13% of a link. The questions that they cause do not, and 20,895 are left.

**Both seeds still miss both targets, and 5306 breaks `roam_reached` and `connection_kept`.** In 7104 without the budget, far roams were 13 of the 27 over 50 ms.

Extra room in the sparse lane for a flow that had lost its last packet did not help (8.7 s). It was tried only without the budget, which may have hidden a gain.

## What real daemons add

`rush --routers 100 --seed 7121` gave a median of 8.5 ms and a p99 of 36 simulated. On real daemons it gave 12 and 44, and a p99 of 45 in a second run, on 32 cores with a load of over 100.
A daemon's turn took 0.08 ms, and its wait for a core 0.44. So the daemon's own work is under 3% of a hop's 3 ms.
Asking the scheduler for slices of 0.1 ms left the wait at 0.42 ms, in a run that was void. Nothing in the daemon was changed.

In `rush` and `crowd`, the slow near roams have three causes, none of which is mended. A toll sends a roam of two hops round by five to eight, often by another way in each direction.
A notice waits behind a download's frame and its retries. Or it is lost, and repeated after 30 ms. Far roams alone use 11 to 13 of the 20 places in `crowd --routers 300`.

## The limits on early word

The new router also sends a notice to its best border if the old router is out of reach, is over five hops away, or has not answered in 30 ms.
It does that once a second at most, after a burst of four. The counter is `borders_told`.

A follower wishes again if the flood brings a location first. It follows none to a router that is over 12 hops away. A link carries 50 frames of such locations a second, and beyond that they wait and share one. `lost_routers_followed` counts the following.

Nothing for a follower, for a border or sent ahead crosses a link on which control already takes 13%. The flood then brings the location.
