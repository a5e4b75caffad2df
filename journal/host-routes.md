# Ordered host routes, and express handover

## The problem

Every roam changes the origin of a route, which Babel's feasibility condition does not cover (RFC 8966 §2.7). The
rule that closes the gap is to install a version only once the next hop has it. The questions were how a router
learns what its next hop has, for 60,000 addresses, and whether the rule is worth its delay.

## How a router knows what its next hop has

| Option | Why not |
|---|---|
| A bit for each neighbour in each location | 8 more bytes an address, a scan of the table at each change of next hop, and a second message ("now installed") for every roam that is passed on before it is installed |
| Flood on arrival, and send each router's *installed* mark later | 13 bytes a roam in place of 9, and a table of what is known but not installed |
| **Take a router's locations only from the next hop toward it** | Chosen |

The first two were weighed on paper only. With the third, knowing and installing are one thing, and a neighbour's
mark in a log says all there is to say. Five of the six copies of a roam that a router hears are skipped without
touching the table. A change of next hop compares two numbers.

The starting design said that a record which cannot be installed yet must still spread. That turned out not to be
needed: the next hop's own chain brings it, unless there is no route at all, and then a location forwards nothing and
is taken from anyone.

## What ordering costs, and what express handover gains

`generate ferry --routers 300 --seed 11` and `--seed 12` in the simulator, about 9,400 roams each. Probes slowed to
50 ms once they were arriving, which lowers p99 by a few milliseconds in every row.

| Rule | Commit | Gap p50 | Gap p99 | Far roams, worst | Loops | Longest | Busiest link |
|---|---|---|---|---|---|---|---|
| On arrival, express | `b3018d6` | 12.5, 11.2 ms | 27.8, 30.3 ms | 122, 199 ms | 435, 368 | 110 ms | 3.8, 4.5% |
| Ordered, no express | `2ed5e96` | 35.5, 32.5 ms | 140, 131 ms | 478, 372 ms | 0 | | 3.3% |
| **Ordered, express** | | 12.4, 11.2 ms | 30.4, 32.2 ms | 139, 256 ms | 0 | | 3.7, 4.4% |

Link delays alone would give a p99 of 12 to 13 ms. Ordering costs 2 ms at p99, and without it one roam in 25 loops.
Express handover is worth 100 ms, for under 1% of a link.

Each router on the way holds the notice until it has installed it, asking its own next hop where the paths differ.
The alternative was to rush the notice to the old router and install on a second and third pass. Holding needs one
pass when paths are symmetric: on a 100-router ferry, 2,338 roams needed 162 questions.

## Wrong guesses

- **A location can be installed ahead of its log.** The first version did so, and kept a list of such locations. The
  explorer cut the new router off 22 ms after a roam. The routers on the express path had a location that no log would
  ever carry, and the tables stayed unequal. Now the notice carries the tail of the log, usually one record. The list
  went, and the flood gets a start from every router on the path.
- **A version is a count of moves.** A counter needs the last value, and a router that is behind, or has restarted, or
  reuses an address, does not have it. Versions are now readings of the logical clock. They take one byte relative to
  the batch's own reading, and after a merge the later move wins, not the phone's longer walk.
- **Only a fresh frame may justify a route.** A phone that spoke to a paused or starting router and then slept had no
  route until it woke. Since a version says when the phone was seen, an old sighting can safely beat an older location.

## A mark did not mean "installed"

Far past the roam limit, two loops lasted nearly 2 s. A run that is over 4 s late skips superseded locations, and the newer
location is in another router's log, which may be later still. Its taker then has a high mark and an old route. That is
harmless while next hops stay put, since those behind it get only what it got. But a router that had the skipped location
by another path could take it as its next hop, on the strength of its mark.

Loops are too rare to test for, so `Overload.VersionsNeverFallAlongAPath` checks the rule itself: 12 routers, 60 kbit/s
links, 1,000 roams a second and a link failure every 2 s, with every hop of every address examined ten times a second.
Eight seeds:

| | Hops where the version falls | Host routes held | Recovery after the load |
|---|---|---|---|
| Marks alone (acf87a9) | 33 to 598 | 1,300 to 3,800 | 6 to 8 s |
| Never skip (`Table::needed` true for every known address) | 0 | 1,500 to 5,000 | 15 to 35 s |
| **Vouch only up to the first skip (3aa3e82)** | 0 | 4,900 to 7,400 | 6 to 8 s |

The second row proved the cause, and is no cure: skipping is how the flood sheds load, and a 20-minute split would send every
phone's whole trail. With the third, a router that is forced onto a next hop in doubt pulls that stretch of the log from it
again, and releases what it finds there. Without that, the restart of a router in a line would cut off all beyond it for 15 s.

The doubt ends after 15 s with no skip in any log. That is a timeout, not a proof. An exact end needs a consistent cut of all
the logs, since the newer location may have been skipped too; a wave that would find one was designed and not built. What
remains takes two neighbours that both still lack the newer location 15 s after the last skip, and then a change of next hop.

### Showing was too slow

`day --seconds 40 --seed 412 --shape sparse` broke `roam_reached` with a plain cut and a way round of two hops. The router on that way had
restarted 13 s before, so it vouched for nothing. The cut's end held 46,501 host routes, and pulling them again took 1.7 s after the 0.4 s of
detection. With few phones the same faults gave 0.4 s, which is why no small test had seen it.

Pulling the nearest routers' logs first would only have moved the wait to other phones, and a shorter doubt only makes it rarer. But the two tables are
nearly always the same, so each request now carries a sum for each log. In the same run 99% of the routes were back in 0.3 s. With every sum
taken as matching, `Overload.VersionsNeverFallAlongAPath` fails on 6 seeds of 30.

## A next hop that is too slow

Leases come from any neighbour, and so go round a bad link. Locations cannot. The runs are
`generate arrivals --routers 100 --phones 15000 --seed 5 --seconds 30`, with a fifth of the links made worse at 2 s.
Leases were known everywhere within 0.6 s in all of them.

| Links | Before | After (c3a5e33) |
|---|---|---|
| 48 kbit/s, with a spanning tree left healthy | Tables still unequal 12 s after the end; 22 roams over 2 s | Equal; 2 roams over 2 s |
| 65% loss each way | 16 sessions broke | None broke |

- A neighbour whose batches are 0.7 s late now costs as much as a link can, so routes leave it where they feasibly may.
  Such links still drop phones' packets, and `roam_reached` is broken about as often as before (184 times against 201).
- Lost repairs were read as congestion, and slowed further repairs sixteenfold, so a merely lossy link fell behind for good.
  Telling noise from a full queue by Babel's loss figure hardly helped: 13 sessions broke. Slowing repairs by half at most
  let a slow neighbour hold back the news for a good one. A quarter does neither.

## An old location beside a new grant

The audit found a loop of 3 s. A granter was killed as it sent its ACK, so its claim spread with no location. Routers that had freed the address's last
location forwarded toward the granter. One still followed that location, which led back through them.

Our first idea was to free a location at a new grant if the router had learnt it two minutes before. That would have missed this very case: the router had
restarted 54 s earlier, and learnt it again. So the location's version gives its age, which is the same on every router. A location at the granter itself
stays, since the phone may never have left, and it leads the same way. A unit test covers the rule. The audit's run was not repeated.

## A limit that remains

The logical clock ticks every 250 ms. If a phone associates at two routers within one tick and then ignores ARP,
nothing can tell which came second, and it may have no route until it next sends a frame.
