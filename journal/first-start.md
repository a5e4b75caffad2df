# A first start, with links that come up late

## The problem

In one run of 1,200 real daemons, unicast did not work for the first half minute ([the-routing-lock.md](the-routing-lock.md)). Routers heard each
other's Hellos, and no handshake finished. Each gave up waiting after 2 s, was ready at 3.5 s, and took the few routers in reach for the whole ring.
2,175 addresses went out twice.

Only a first start can do this. A router whose disk names the others leaves their addresses alone, whether or not it reaches them.

## What no router can avoid

Routers that know nothing of each other draw from the same pool, so *n* phones and *N* addresses give about *n*² / 2*N* duplicates. We looked for
a way of drawing that does better, such as from the start of a router's own arc. There is none: whatever one router draws, the others have covered
the same share of the pool. Seats spread by consecutive MAC addresses would have helped only in the lab.

So the only tool is to wait. But a lone router must serve a phone within 10 s, and a silent link looks like no link. A router can wait only while it has a sign.

## The signs

| Sign | Why it is bounded as it is |
|---|---|
| A link is opening, or more routers are in reach than before | Nothing says that more will come, so the promise of an address wins: 8 s. |
| Two routers hear each other, and have no link | They are one fragment, which never grants an address twice: 3 minutes, like every time that safety rests on. |

Hearing alone cannot have the long bound, since a one-way link would then keep a router from serving. An IHU cannot say "I hear you" either: before the
challenge its cost is infinite, and so is that of a neighbour which has stopped hearing. Hence the Heard TLV.

The second sign is passed on, because one late bridge leaves two halves that each look complete from inside. It travels as an age. A stamp would not do,
since routers with no news have not yet agreed on a clock.

## Figures

The district of `generate ferry --routers 200 --seed 1`, in the simulator, with a /17 pool. Every router starts at once with an empty disk, and 10,000 phones join
between 1 and 10 s. Each link is faulty until a random moment. Cells are duplicates, from one run each.

| Until then a link | The last works at | Before | With both signs (1abf108) |
|---|---|---|---|
| Takes 1.5 s each way | 10 s | 646 | 0 |
| Works one way | 10 s | 396 | 26 |
| Is silent | 10 s | 516 | 22 |
| Takes 1.5 s each way | 20 s | 1,186 | 429 |
| Is silent | 20 s | 1,125 | 845 |

The median router was ready after 8 to 10 s in the first four rows. With healthy links it is still 3.5 s. In the fourth row the links are up at 7 s, but routes
then take 1.5 s a hop, and the 8 s run out. In the last, a third of the routers have heard nothing by 3.5 s. Every duplicate was settled as a conflict.

The simulator has no link that loses only unicast, so the real fault is a unit test: eight routers wait a minute for the link in their middle.

## Wrong guesses

- The first Heard went with every IHU of a link that was not up. Each ordinary handshake then held the whole district for 2.5 s more. It now goes only after 0.5 s.
- That made it arrive too late over the slowest links, just after the 2 s for an opening link had ended, and the fourth row read 658. An opening link is now a sign too.
- Any router with no route was waited for. The explorer then found one that stalled every 3 s, lost its links each time, and was never ready. Only a router that has never been in reach counts now.
- A waiting router confirmed no leases, so one that had lost its disk left its neighbours short of their ten. Confirming needs no ring, and no longer waits.
- Slow processors alone hardly cause this. With 60 routers, each 3,000 times slower, there was one duplicate.

## The exact rules of readiness in 0.6

Each router gives its *word* on its own table, by a jump of the mark in its log of grants. So the word comes after all that it covers.

| Word | Marks | Meaning |
|---|---|---|
| Reading | From 0 | Its disk is still to be published. |
| Behind | From 114,688 | Its disk is published, but it is still catching up. |
| Level | From 118,784 | It has had all that its neighbours had. |
| Whole | From 131,072 | It has the table. After a pause it says "behind" and "level" again, by the last two marks of every 32,768. |

- If any router in reach is whole, a router is ready only once it has all that a whole neighbour has. That wait has no deadline.
- If none is, as after a blackout, it waits until each router that was in reach at 3.5 s has published its disk, and no neighbour is behind. Among too few routers, none may be behind. It gives up after 3 minutes, and counts
  that in `starts_cut_short`. If routers leave its reach meanwhile, it waits 4 s for their return, unless it was serving before they came.
- Routers that began from their own disks do not call themselves whole while they are fewer than they once reached, or than ten of
  those that their disks name. They serve. From when a whole router comes into reach until they have its table, they lend no address and refuse no phone. They go on renewing, and
  give new phones tentative leases of other routers' addresses.

A router that has caught up, but is not ready 7.5 s after its start, renews the leases that it knows. A recalled lease
stays recalled then, since its rival may be on a disk that is still to be heard.

After a blackout, what the table's copies add is at first in no log, so the starting routers pass on word of the newest copy. A router whose own
is older, or lacks over an eighth of what the logs brought, first fetches the rest by the audit. It asks its next hop toward that copy, which answers
once it has done the same. A hop that stays silent for 4.5 s is given up. A copy whose router starts over 1.5 s later may come as in a merge.
