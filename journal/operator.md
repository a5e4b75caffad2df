# Running a district from one desk

## The problem

A district built from the docs came up, and then could not be run. Lampposts could not be reached, had no names, and vanished from the one list when they died.
The cure must work from any router, with no server, and must cost nothing while nobody asks.

## One view

The aim was every router's row within 5 s and 1% of any link, which at 2 Mbit/s is 12.5 kB: ten bytes a router.

| Option | Cost on the busiest link at 1,200 routers | |
|---|---|---|
| Flood each router's row, as the table is flooded | Every change of every row, all day; and 40 kB more in each catch-up | Not built |
| Flood the question, and each router answers by routed message | About 60 kB of letters, and as much again in frame headers (reckoned) | Not built |
| **Echo: answers gather up the tree that the question made, and are compressed together** | 15 kB for `routers`, 45 kB for `topology`, in 0.9 to 1.7 s (`bench_survey 1200`) | Chosen |

That missed the aim over a survey's own 5 s, at 1.2% and 3.6%. What holds is the long run: a result is used again until it has been paid for at 1%.

### A second try

The benchmark had flattered it, since all its routers started together. With a different uptime for each, `routers` took 20.7 kB and `topology` 51 kB.
Three designs were then tried on the links of `generate day --seed 7`, first in a throwaway model of the pages and the tree.

| Design | `routers` | `topology` | |
|---|---|---|---|
| Rows one after another, deflated (56cec4c) | 20.7 kB | 51 kB | zlib spends most of each row on matches for the parts that never differ. |
| Spread the rows over every neighbour that is nearer the asker | 0 to 36% less, and mostly under 10% (model) | the same | The district's canals have two bridges each, and its western end has one link. No spreading gets round a cut. |
| Columns by field, with a link's far end as an index into the page | 13.4 kB (model) | 36 kB (model) | Every relay must then know the row's format, so a later release could not add a field. |
| **Columns by byte, sorted by id, with a Huffman code for each** | 14.1 kB; 9.1 with equal uptimes | 48 kB | Chosen. Rows stay opaque to relays. |

We had guessed that a coding by hand would gain nothing on zlib. It gains a third, and zlib can still do the work if it is handed columns.

`topology` cannot meet the aim from a router with one link. Its 1,200 ids, names, uptimes and positions, and 3,600 links with two qualities each, hold about 18 kB
of information (reckoned), against 12.5. The last tenth of `routers` would go if uptimes were rounded to minutes. `SINCE` would then jump between surveys and no longer
match the logs, which is worse for an operator than 1.6 kB at the lowest priority. Sending only what has changed since the asker's last survey would halve a repeated `routers`, and do
nothing for the first.

The tree is that of first arrival, not the routing tree, so that no router needs to know who its children are.

## Who remembers the dead

With nothing flooded, a router that died before anybody asked would have no name. Its neighbours are the natural witnesses, and the log needed neighbours' names anyway. So two
routers exchange names once in their lives, about 30 bytes each way. That is the one cost that nobody asked for. The asker's own disk covers a whole fragment that is cut off.

## Traces

Reports first went back as routed messages, which nothing repeats but the radio. On 80 real daemons in a strip, with 2% loss and no retries, a trace of 59 hops ran out its 4 s with holes in it, and a hole
reads as a router that fails. They now go back through the same acknowledged parcels as the probe.

## Management addresses

Announcing 1,200 prefixes in Babel would add about 36 kB to every link that comes up. The mesh has a route to every router already, so an address is made from the router's id, and each
router installs its own routes. That costs a netlink call for each change of next hop, and so it is on only when `management` is set. A BPF map from id to anchor would make
even that free, but the netlink back end would need a second way.

## The standby border

A metric for the standby, as for a doubted uplink, gives failover but cannot stop the flap back, and two active borders never see each other's default routes. So borders post their standing as notices.

The first version let a relieved border wait 1.5 s before standing by, as two that meet after a split do. The system test caught it: the main uplink came back within that time, announced again,
won on preference, and reset the connections a second time. Now the border that takes over says so, and the other stands by at once.

A border that knew of no better one also used to start at once. On a busy machine the standby was sometimes ready first, and then rightly kept the traffic. Now only a border that was active before its restart skips the wait.

After a split, preference alone would hand the district to a preferred border that had been cut off by itself. The count of routers served is the lesser of two samples 4 s apart, so that it is from before the merge.

## Counters from zero

Counters are made at their first use, by name, in ten folders. A hand-kept list would fall behind, and a self-registering name needs a global, which the core may not have. The build lists the names from the sources.

## History

One file a day, beginning with every holder, costs 2.7 MB a day for that opening at 60,000 phones (reckoned). In return one file answers any question, and retention is a matter of removing files. The file
says up to when it is whole, because "nobody had it" must never be the answer for a time when the router was off.

## The switch

Growing the pool router by router cut phones off for 38 to 51 s among 12 routers, since each new router stays apart from the old.

| Option | |
|---|---|
| Install in place, and only restart together | Any lamppost that reboots meanwhile jumps early, and is cut off until the switch. |
| Stage the new files beside the old, and have the daemon move them in | The daemon may write only its state folder, and the package manager would be wrong about what is installed. |
| Flood the new configuration as a notice | Whoever has the mesh key could then reconfigure the district, and programs are too large. |
| **Hold a copy of the old, install the new in place, and switch by removing the copy** | Chosen. A reboot is harmless, and afterwards the router is in no special state. |

The daemon exits rather than running the new program itself, because it has dropped the capabilities that a start needs. The kernel forwards meanwhile, so the service manager's second costs nothing.

A router that missed the order could guess from hearing a neighbour with another pool. But one new lamppost with the new configuration would then set off a district that was only staged. So the order itself crosses, in a TLV of its own.

The first runs on a ring of 12 real daemons gave a longest silence of 1.6 s, and that was luck: the phone had happened to send a frame. When every router restarts at once, no table is left to say where a phone
was, and with no hostapd a silent one waited 10 to 15 s for its own ARP timer (8 runs of 8). The test now times a phone that only answers. Once a daemon left its phones and routes to the next, that gave 0.17 to 0.29 s in 6 runs.

## Real maps

Three community meshes were imported with `generate WORKLOAD --topology FILE --phones 3000`, and simulated: `day`, `ferry` and `storm`, on seeds 1 to 3.
The maps are their communities' own. Ninux Roma's is an example in OpenWISP's netjsongraph.js, and the two of Freifunk are from Moritz Warning's meshnet-lab. A model
copied the Freifunk links into NetJSON, with qualities rounded to a percent, and of Bielefeld only the tunnels. None is kept here.

Each cell counts the runs of 9 that broke a promise: at 3918294, and then at 22c8f32.

| Map | Routers | As imported | Without the links above ETX 8 |
|---|---|---|---|
| Ninux Roma | 147 | 8, then 4: leases come late to the one router behind a link of ETX 17 | 0, then 0 |
| Freifunk Leipzig | 235 | 3, then 4: outages of phones, and in one run a location that was wrong at the end | 0, then 1 |
| Freifunk Bielefeld | 246 | Refused: its tunnel server has 244 links, and a router keeps 64 | |

They found two faults that no generated district had.

**Loss was taken for congestion.** Behind Ninux's bad link, leases came up to 20 s late. That link loses a third of its unicast frames after retries, and the sender
took the lost repairs for a full queue, so it slowed to a sixteenth. It now does so only if the round trip has grown too (72a8423, b97cef4).

**A hub starved itself.** Leipzig's tunnel server has exactly 64 neighbours. Once one-way traffic was checked every 45 ms, not 95, its probes overdrew their budget.
A probe that waited looked like a silent neighbour, eight of those cut the budget, and so more waited: 896 cuts in a run, against 7. A neighbour that restarted had not caught
up 50 s later, and all three `day` runs broke even without the bad links. Such a check is now skipped unless the budget has room (22c8f32). One of the three still has four outages of up to 3.5 s.

## The map at full size

Until then the map had drawn 1,200 routers only from made-up rows. On 1,200 real daemons it showed a fault that those could not. The far side of a split had never been asked for its
positions, so 550 routers stood in one row, three times as wide as the district. They now wrap within its width. `docs/images/live-map.png` at 81da8e1 is from a later run.

## What a survey costs

| At 1,200 routers | Time | Median link | Busiest link | Of that link's 5 s (target 1%) |
|---|---|---|---|---|
| `routers`, after all have started together | 0.4 to 0.7 s | 0.2 kB | 8.2 to 9.4 kB | 0.7% |
| `routers`, when no two have the same uptime | 0.6 to 1.3 s | 0.2 kB | 12.5 to 14.2 kB | **1.0 to 1.1%** |
| `topology` | 1.0 to 2.3 s | 0.2 kB | 45 to 51 kB | **3.6 to 4.1%** |

The figures are from `build/bench_survey 1200 7 0`, `1200 7` and `1200 8`, which ask from a generated district's western
end and from a random router, in virtual time. They count whole frames, without the radio's retries, on 2 Mbit/s links.
The names there are like `lamp-417`; longer and less alike ones cost more. So do links that carry phones' traffic, which those did not.

On 1,200 real daemons with idle phones, on one busy 32-core machine, `routers` took 0.8 s, `topology` 2.2 s, and a trace of 24 hops 0.3 s.
The asking daemon grew by 0.9 MB.

## When a router's id changes

| Case | How it is known |
|---|---|
| Its disk is in another machine | Every mesh interface is there, and no recorded MAC address is. Besides, each interface that had a maker's address has another maker's address, or no mesh interface has a recorded name. A change in a locally administered address shows nothing. |
| Another running router has its id | That router sends it a *namesake* message (topic 72, with one number: its title). The higher title keeps the id, and then the higher router-id. The machine on which `identity` was written has the best title, and next a router that has run before. |

## Surveys that overlap

A link that fails meanwhile loses the rows behind it, and the survey then runs once more.

When so many routers ask at once that the rows would crowd a link, the first to finish lends its rows to the others.
The census before a `switch` takes no lent rows.
