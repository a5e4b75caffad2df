# Stamps and heirs

## The problem

Anchored routes were free of loops because a router installed a location only after its next hop had. That one rule needed
vouching, held routes, rechecks, a question to the next hop for each notice that came by another way, and care at each restart.
It also made every router take every roam. When a phone's old router was dead, its packets followed a trail, which often ended at a second
failure. They waited there for the flood, or for followers to build their branches. Those roams decided a storm's p99.

## The design

A packet carries its location's router and version, and a lost router's packets and notices go to its heir. [Roaming](../docs/roaming.md#stamps) has the rules.

| Option | Why not |
|---|---|
| Stamp only while a location is young, and send the rest bare | It is the cheapest for a packet. But "young" is a guess at what the neighbours know, and a slow merge would make loops. |
| Carry the router alone, and let only that one turn the packet | It cannot loop either. But no router on the notice's way could turn a packet early, so a far roam would cross the district twice. Packets that name their phone do work so. |
| All 32 bits of the version | IPv6 would need 16 bytes, and a full packet then has no room for a detour. Sixteen bits do, once old locations count as version 0. |
| Heirs only among the routers that know the links nearby | A trail may end at any distance from the dead router. |
| The notice crosses only kernels | Not built. It would spare a long notice each daemon's wait for a core, and lose the early turns. Most roams are of one or two hops. |

An earlier trial looped for 4.5 s among restarts, with heirs and not without. Its last leg followed the route to the location's *run*, and its other legs the route to
the *box*, under one stamp. Routes to two runs of a box need not agree, which would explain that, though the trial's seeds were not replayed. Here every leg follows the route to the box, and a count of turns backs that up.

## What it cost

- Every packet for a phone has 8 bytes more on the mesh. A phone that ignores its MTU must discover the path's, even to another phone. Two system tests now expect 1,392 and not 1,400.
- A GRE or SIT tunnel reports its own narrow path, and counts the stamp. At a border that error leaves by the uplink, past the programs, so downloads stalled. A long packet
  that enters by a tunnel therefore gets its stamp at the far end.
- `hub_out` ran out of stack. A next hop is now a place in a table and no copy, which did not help. The cause was a tour's loop, whose terms the compiler kept all at once.
- Linux 6.1 verifies `hub_out` in 113,000 steps, from 105,000.
- In two pairs of runs of `bench/packet_cost.py` on a busy machine, a router that stamps a packet took about 0.3 µs more, of 2. A border's 6 to 8 µs changed by less than the noise, so its packet is no cheaper.

## Figures

These are `generate storm --phones 6000 --seconds 40` on 1,200 simulated routers, one run each. Both columns have stamps and local roams.

| Seed | Gap's p99 over every roam, ms: with followers; with heirs | Near roams' p99 | Hard handovers' p99 |
|---|---|---|---|
| 5701 | 293; 168 | 293; 80 | 1,080; 1,050 |
| 5702 | 39.5; 28.0 | 30.1; 23.1 | 178; 182 |
| 5703 | not run; 48.6 | not run; 33.9 | not run; 174 |

On two fresh seeds, with all later changes, the p99 over every roam was 42.8 and 26.8 ms, and that of hard handovers 169 and 120.

Where a second failure has broken the trail ten hops short, in `handover_test.cpp`, heirs alone take the median gap from 230 ms to 4.

Before stamps, seed 5701 had 194 ms and 1,060 ms. With stamps alone it once had 92 and 155, so one seed says little.

## What stands in the way

- In seed 5701, every roam to three routers that hang on one link waits until the same instant, up to 1.3 s later. That looks like their routes and not the handover, and was not traced.
- One roam in 100 jumps anywhere, and those take up to 214 ms at p99. They use most of the 20 places that a p99 allows.
- Of 3,000 fresh explorer seeds, one broke `no_long_loop`: 577963, with `--most-routers 40 --routes anchored`, in a rolling restart. For 1.2 s each probe crossed two links twice, and the tables had no loop.
  By the trace, a stopped daemon's kernel sends it to an heir, a router further on has a later version and turns it back, and that kernel sends it to the heir again. The stamp rose, but the check does not read versions.
  In a replay two probes that were followed reached the phone's router after 13 hops, and no probe crossed a link twice with one version. `packet-passes-an-heir-twice-in-a-rolling-restart` is a shorter form, which broke on 13 seeds of 300.
  The check was wrong: each probe came back once, since a later location turned it, which is what stamps are for. It now passes over one second crossing with a later version, and no seed of 300 breaks.
  Making the version part of a crossing's key was simpler, but would have missed a router that raises the version on every lap.

## Wrong guesses

- An heir dropped a packet whose version it lacked, as any named router does. An heir whose daemon was restarting then lost 420 ms of packets for a neighbour that was alive. It now passes them on by what it has.
- A notice counted as installed if the table had its version. With two locations of one version, and the winner held back, the old router told the winner that it had lost.

## Corners of the rule in 0.6

A stamp has the last 16 bits of a version. A location of over 68 minutes counts as version 0, so that the others can be compared.
A packet that names its phone has no room for a version, and only the router that it names turns it.
A packet for the pool that finds no location at its first router is dropped. It never takes the default route.

The count is only a backstop. The router that a location names published it, and so has it or a later one. Each turn therefore leads to a later
location, and the last is the phone's. Only a router that has restarted can lack its own, and until it has caught up it drops those packets.
The test `Stamps` runs the real programs with every combination of stale, missing and wrong locations and heirs at three routers.

Until [the whole stamp was folded](bugs/stamp-does-not-fit.md), IPv6 that had no room for the wrapping carried only the version, and each router then acted as the one that it named. Only the hop
limit ended a loop between tables that differ.

A router writes its first will 2 s after it has a neighbour, and another only for a neighbour that the last one lacks. With no heir in reach, packets follow the trail, and a roam waits for the flood.
