# One search and one retraction for each failure

**The problem.** At a storm's cut, each of about 630 lost routers was sought across the whole fragment, by urgent unicast. Wake-ups rose from 90,000 to 680,000 a second, and
1,200 real daemons on 32 cores collapsed. The wide search met stale routes everywhere, and answered each with wishes and discounts. The retraction that followed moved each route from
one doomed neighbour to the next, and every move was told to all.

**Decision:** first find out whether there is a way at all, with a flood that changes no route, and only then ask for discounts along that one way.
[The manual](../docs/mesh.md#repair) has the rules, and the argument against loops.

## What each change gained

Simulated: `storm --seed 88102`, with 1,200 routers, cut down by `bench/cut 19 32`. The cut is at 6 s, and routers die from 5 to 7 s. Each row is one run, and adds to the one above.
Entries are in millions from 6 to 8 s, and each route counts once, though like ones share their bytes.

| | Wake-ups at 5, 6 and 7 s, thousands | Searches, wishes, discounts | Onward links | Retractions | Names hailed |
|---|---|---|---|---|---|
| Before* | 221, 682, 607 | 11.2 | 7.7 | 4.7 | 0 |
| Hails, all at once; an urgent batch wakes only those it is for* | 163, 292, 382 | 4.1 | 3.5 | 6.0 | 9.7 |
| The same, with the flood's hurrying switched off from here on | 155, 190, 186 | 2.5 | 2.3 | 4.0 | 5.3 |
| The nearest eight first; no moves once a silent router is retracted | 150, 173, 145 | 2.2 | 0.7 | 4.2 | 4.4 |
| A great retraction wakes the neighbours | 154, 201, 146 | 2.2 | 0.6 | 4.1 | 4.2 |
| A hail for a few is urgent only nearby, and wakes nobody who heard the sender | 116, 201, 143 | 2.2 | 0.6 | 4.2 | 4.2 |
| Stale offers are ignored for 1 s, not 0.2 | 115, 188, 126 | 2.1 | 0.7 | 4.1 | 4.2 |
| A smaller allowance; only a border's retraction wakes anyone | 120, 183, 134 | 2.1 | 0.7 | 4.1 | 4.3 |

\* Counted as they were sent, with repeats, which adds about a third.

Before the faults there were 89,000 wake-ups a second. Reroutes took 120 ms at p99 in the first row and the last, and 110 to 150 between.

Seed 7311 was not tuned to. Its later rows include stamps and the other changes of their commits.

| | Worst second's wake-ups | Breaks of `roam_reached` | Every roam, p99 | Hard handover, p99 | Reroute, p99; slowest |
|---|---|---|---|---|---|
| 454b8996 | Not counted | 5,812 | 2.57 s | 5.36 s | 130; 190 ms |
| ff8b18b3 | 370,000 | 0 | 129 ms | 267 ms | 140; 220 ms |
| fab6b0c1, with no hurrying of roams off lost routers | 178,000 | 0 | 132 ms | 322 ms | 140 ms |

A version between the first two had a reroute p99 of 180 ms on this seed, and on another.

`bench_detour` cuts a ring. These are its medians and worst cases, in ms:

| Ring | Before | Hails, near and then far | Far at once | And searches follow chains |
|---|---|---|---|---|
| 65 long, 10% loss | 1,200, 1,200 | 1,500, 2,860 | 1,380, 1,420 | 960, 1,000 |
| 60 long, 30% loss | 1,320, 1,800 | 1,760, 3,420 | 1,780, 3,140 | 1,080, 1,220 |
| 40 long and 3 wide, 10% loss | 1,240, 2,320 | 1,400, 2,620 | 1,020, 1,220 | 980, 1,280 |
| 65 long and 3 wide, 10% loss | 1,280, 1,540 | 1,700, 3,860 | 1,420, 1,480 | 1,340, 1,500 |

A hail costs a round trip that the wide search did not. Starting 140 ms sooner pays for that, up to about 60 hops.

## What failed

- **Hailing every name at once.** One failure at a bottleneck, which had a way round, brought 4 million names and as many answers. Eight names find the same way.
- **Hailing only a sample** was not built. A router on the near side whose route crossed the cut and came back would wait for a new seqno.
- **Knowing an echo by its time.** A hail that had been answered could be repeated after 300 ms, so a late neighbour's copy passed for a new one. The first full-size run on real daemons, whose host
  stole two or three cores, sent 124 MB of route entries against 73. A unit test shows the echo, and hails are now numbered. That this caused the 124 MB is a guess: `--slow 60` on 500 routers showed only 9.9 MB against 9.4.
- **A second look after 0.2 s.** Retractions that nobody hurries take longer, so routes to dead routers came back 8,000 to 40,000 times.
- **An allowance of two urgent hails,** where it is five. The worst wide rings took 2.3 and 3.5 s.
- **Giving up at any neighbour's retraction** would make the wave whole, and was not built. Where answers are only late, it would take working routes away.

## What is left

- **Both targets are missed:** 150,000 wake-ups in the worst second, and 4 million entries. One retraction of each lost route on each link is 4.1 million by itself. A name takes two bits, and in a profile of the cut no function
  of `src/mesh` took 1% of the simulator's time. Of the cut's 95,000 extra wake-ups, half are urgent batches: the near searches and hails of some 45 routers, and what they bring. Probes add 14,000.
- **A merge after a short split** now costs more than the cut: 247,000 wake-ups and 17 million entries, when that cut heals after 4 s. Routes come back with their old seqnos, are not feasible, and every router is asked for a new one.
- **Retractions that nobody hurries have a long tail.** On an idle grid 20 hops deep, nine in ten are done 1.3 s after a cut, and the last took over 3 s on 1 seed of 15. Stale offers are therefore ignored for 2 s, where the tables above had 1 s.
- **A ring of 70 that loses 30%** takes over 1.8 s on 3 seeds of 40, and up to 3.1 s.

## The bounds of a hail in 0.6

When the next hop retracts a router that has not answered, the other
neighbours' routes are about to go too, so for 2 s only a new offer, a new seqno or an answer brings the route back.

A hail wakes the routers within four hops. It wakes further ones only if over four routes are missing, and each router does that five times
at once, and then once a second. A retraction goes with the news, unless it is of a border.

Each router raises its seqno every minute or two, which restores the true metrics. Each end of a mended link asks for that after 5 s, for
the 16 nearest routers beyond it. A router that is stopping has its neighbours search while it still forwards.

The asking ends too. Searches and wishes follow routes, one down and one up. A lead points to a neighbour that had the same answer sooner, or has a later
one, so pleas make no circle. Hails go 127 hops at most, and leads last 2 s.
