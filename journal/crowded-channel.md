# A channel that never recovered

## The problem

36 daemons on one 2 Mbit/s channel, with no phones, offered it 15 Mbit/s for as long as we watched, after one second in
which multicast was lost. Each of 1,260 links fell silent at once and was probed every 40 ms. The probes filled the
channel, so the links were given up, and each new session needed a handshake and a page. Every budget was for one link,
and so was wrong by the number of neighbours.

A fixed share of the channel would have been simplest. But a router cannot tell whether its neighbours share its air, and
a catch-up uses 45% of six links at once: at a seventh of one link it would take over 20 s. So the budget must adapt.

## What tells a router that the channel is full

Each row is a cold start in virtual time, with the mesh layer alone, on the channel of `tests/unit/mesh/crowd.hpp` at
2 Mbit/s. "Offered" is the air asked for, where 1 is all of it. The first two rows had a queue of 10 ms, the others 100 ms.

| Signal | 36 routers, no loss | 64 routers, 5% loss and news |
|---|---|---|
| Over half of the links, or eight, in doubt at once | Offered 2.3 after 120 s; 18% of sessions had their pages | 9.3, and 1% |
| Timeouts from five neighbours (commit 879d02f) | 0.39 after 80 s; 22% | 0.38, and 2% |
| Loss in a window of 64 fresh Hellos, with recovery by the clock | 4.3 after 50 s; 53% | 7.0, and 3% |
| **A running test on all authentic Hellos, with recovery by their arrival** (c086fa0) | **All in 20 s, then 0.13** | **0.93 after 50 s; 67%** |

- Doubts were too brief to pile up, since any Hello that gets through ends one. The rule stays for total silence only.
- Timeouts were our first guess, by analogy with TCP. But an answer also waits for its sender's budget, so a cut made more
  timeouts, and the budget stayed on its floor with the channel half empty.
- Every router sees the loss of Hellos alike, and for nothing. The window failed because a router that is still being challenged
  counted no Hellos, the fullest channel gave the fewest samples, and the usual loss learnt the overload.

Raising the budget only as Hellos arrive means that no news is never taken for good news.

## Making the work smaller

No budget can recover in 10 s from work that takes 40. A cold start of 64 routers is 4,032 handshakes, and takes a minute.

- **Sessions outlive their link**, in Babel and in the mesh. One Hello with an IHU brings a link back.
- **Repairs and pages go by multicast** in a crowd, after a random wait, as in Scalable Reliable Multicast.
- **New batches wait for repairs and requests.** Without that, 64 routers broke 45 sessions a second in a steady state. The
  requests, not the repairs, were what starved.
- **The pacer's echoes** went to every neighbour 20 times a second until one was answered. They were 10,000 frames a second.

## What went wrong on the way

- **A replayed batch lengthened leases.** Lifetimes are relative, and a batch could now wait a minute. The explorer found
  tables that disagreed at the end. A repair now carries its age.
- **A real cut looked like a full channel.** A router that lost nine links of ten spent 2.5 s probing them at its fair share.
  Silence now cuts the budget by the square of the crowd, which leaves a small router nearly all of it.
- **Waiting for a link that is opening** held a router unready for over 5 s beside a one-way link. The wait is now 2 s at most, and
  only before it has caught up.

## The budget as built

Neighbours may share the air, so each mesh interface has one budget for the control traffic that can wait. Its **fair
share** is the part of `link_kbps` below, divided by the number of routers that it has heard in the last minute, itself
included. A frame counts as 180 µs and its bytes.

| Traffic | Part |
|---|---|
| Probes and challenges, with their answers | 15% |
| Batches | 10% |
| Requests | 15% |
| Repairs, and prefix routes | 20% |
| Pages and catch-up | 20% |

The budget starts at 64 times the fair share, which holds nothing back on a radio with a few neighbours. While it is that high, pages
and catch-up are limited only by the budgets of the links.

| Sign | The budget |
|---|---|
| The loss of Hellos, over four or more neighbours, is over 15 points above its usual level | falls to the fair share, and by half again after each 0.7 s that this lasts, down to a quarter |
| Eight links are in doubt at once | falls to 2,000 / *n*² times the fair share, for *n* routers, but not below it |
| Hellos arrive | rises: it doubles in 50 ms with 7 routers, and in 4 s with 64 |

## What is left

After 5 s in which nothing gets through, 64 routers with 5% loss have their links back in 4 s, and reach each other in 8 s at 6 Mbit/s and
10 s at 2. That took 12 s until batches stopped while nearly everyone is quiet. The default route goes to each neighbour by unicast, with an
acknowledgement, and passing it round keeps the channel busier than usual for some seconds more.
