# How the lab decides that a promise held

## The problem

The promises have deadlines, and faults extend them. In `day` a link changes three times a second, so a rule such as
"excuse everything for 2 s after any fault" would excuse the whole run. A rule with no allowances would fail every
correct router. The checks also had to be quick at 60,000 phones, and must not borrow the router's own reasoning.

## What was chosen

**Judge afterwards, from a record.** Many questions look forward: did the phone move on, did the two routers stay
together, was the conflict reported later? A record makes them plain look-ups, serves both engines, and lets a unit test
stand 10 ms inside a deadline with no router at all. Checking during the run was not built.

**One predicate for allowances.** `Timeline::bound(a, b, t)` says whether the promises hold between two routers at a
moment, from the scenario alone. Every check uses it, so a merge at one end of the district extends nothing at the other.

**Work out who must know, not who does.** "No router grants an address whose lease it should hold" cannot rest on the
router's word. `duties()` follows each ACK through kills, lost disks and splits. Events are used only to see whether the
duty was met, and on a large run only for a sample of addresses.

**Look for excuses only after a failure.** Whether a fault was on a path takes several searches of the graph, so it is
asked only of an outage that has already passed its deadline. Times for all the checks, on made-up records of the
full-size workloads with one address in 64 sampled, on one core of a busy machine:

| Record | Table events | Checks |
|---|---|---|
| `ferry` | 1.9 million | 0.9 s |
| `day` | 1.9 million | 1.4 s |
| `split` | 9.6 million | 3.6 s |
| `day` with every probe lost | 1.9 million | 27 s |

The last row also shows how much the fault rule hides: of 78,994 total outages of 3 s, it excused 9,105, and 69,889 were
violations.

**How wide a path is.** The lab does not know the path of every probe, so it takes all paths near the shortest. The
first width was two hops or a fifth, for fear of blaming a correct router; the table above used it. It was too wide. On
`day` at 150 routers it called 408 of 2,000 roams hard, and their median was 12.4 ms against 11.6 ms for the rest, so
most were ordinary. An audit of the checks found that at full size it excused 58% of all moments for a random source, and
11% for an uplink. It is now one hop or a tenth.

The same audit showed that "has been in a conflict" excused the winner for ever, and that a fix for one rare case had
stopped "both were refused" from firing after any merge. Each exemption now names the loser, or a stretch of time.

## Where the first version was wrong

The explorer found these. Each blamed a router for something that no router could do.

| Case | Change |
|---|---|
| A phone crosses a split onto a taken address. The conflict has 10 s, but its packets were due in 2. | The conflict's deadline governs |
| The same, where the rival left before its ACK, so no phone ever saw a duplicate | A reported rival counts if its exchange was left unfinished |
| A renewal is unanswered because the only neighbour's disk is read-only | Excused, as for a new lease |
| A phone crosses a split asleep, so no frame names its address | Not owed packets |
| A phone reconnects at a router with a full disk and never gets its ACK | Not owed packets before the ACK |
| A third clone arrives and the route moves | Any clone's move restarts the 10 s |
| A router learns of a firm lease between a phone's first REQUEST and its retry | It must have known at both |
| A sleeping phone associates at two far routers 43 ms apart. With no common clock and no answer, nobody can order them. | Not owed packets |
| Two phones each walk into the other's fragment and lose there | Both may be refused, if by fragments that were apart |

One was kept strict: a live lease against one known only from a disk, after a power cut. The router stayed silent by
design. Two phones did share the address, so the router was changed to report it.

## Whose path a fault hit

At first a fault excused an outage if it lay near a shortest path by hops. That was wrong both ways. With one hop or a
tenth of slack it covered 34% of all moments in `day`, for a random source. And routers choose by cost, so on a ring it
missed a killed router that the packets really crossed.

Now a few probes of each series are traced, and the fault must be on one of their paths, or lengthen the shortest.
Leaving out each series' first probe, to save memory, failed: it is often the only one to try the dead link before the
route is withdrawn. So all series are traced, but only in scenarios with faults. One seed in 20,000 then showed a probe
that reached the dead link just after the withdrawal, so being dropped in front of it counts too.

## Breaking the router

A build flag in the router would have put wrong code in the shipped source. A patched build for each fault would have
cost a link each. Instead `tests/broken/breaks.py` writes copies of a few files with every fault behind a run-time switch,
and one extra lab is linked from them. A fault whose anchor text has moved fails its own test, not the build.

Three faults went uncaught in the scenarios first chosen for them, and rightly, since the promise still held:

- **A winner by arrival order**, in two large fragments. The sides disagreed for 4 s, then one revoked first, and a
  revocation is final. The fault shows only in a small fragment, where nobody may revoke.
- **ACK before a neighbour saves**, with the granter killed at once. The flood usually reached the neighbours anyway.
  It shows reliably when the district loses power and the granter loses its disk.
- **Granting a taken address**, when all phones joined at once in the warm-up. Those duplicates were races, which belong
  to `conflict_settled`. The scenario now fills the pool first.

## Scenarios that must meet their subject

A scenario named for a conflict passes just as well if no conflict happens, so each file states figures that the run must
reach. They force duplicates by counting, such as 16 phones on two sides for 13 addresses, and not by luck. This has
paid twice. When routers began to ask an address's lender, the race scenario stopped producing a duplicate and said
so. And `expiry-and-reuse` found a fault that broke none of the seven promises: a router adopted the expired address of a
phone that had left, so the pool stayed full.

## What fails each check

| Check | It fails if |
|---|---|
| `lease_saved` | A lease is missing after its granter was killed. A router acknowledges an address on which it knows another phone's lease, and the asker is not the winner. Two routers of one fragment hand out one address, however close together. A claim appears that no request asked for. |
| `lease_known` | A router has not taken it by then, or its final table ends it over 3 s before the phone does. |
| `address_kept` | A phone is refused, renumbered, revoked or deauthenticated, or another station gets its packets, and no claim exists that may beat its own, or its router had named it the winner. A claim that ended before the lease was granted may not, at a router that knows the lease. A lease is lost because a request for it went unanswered for 4 s. |
| `roam_reached` | An outage goes on past that. Every association is probed both ways, and again at random later times. A phone in a conflict must have its packets, or be deauthenticated, within 10 s. |
| `no_long_loop` | A packet crosses one link twice in the same direction (three times if its stamp's version rose), or the simulator finds a loop in the tables, for that long. |
| `conflict_settled` | A router that must hold both leases names no winner, or another than the rest. A loser uses the address for 1 s more, or its request is not refused in 3 s. A final table misplaces a phone that has stood still for 10 s. Two phones with one MAC address are not reported, or the route keeps moving between them. |
| `small_fragment` | An ACK is of the wrong kind, or a new firm lease is written 5 s after its fragment became small. A small fragment refuses a firm lease, known there or not. A phone that asks three times has no ACK after 10 s of the router's running time, unless the pool may be full and the router has said so. |
| `connection_kept` | In a scenario with [`nat`](../docs/lab.md), a connection is reset or ended for any other reason, a new one is late, or one hangs for 40 s and is not ended. A visit of under 2 s across a split does not count as reach. The last border in reach may keep its connections while its provider is dead. |

Three more checks fail a run:

| Name | Meaning |
|---|---|
| `tables_equal` | At the end, the routers of a fragment have the same live claims, renewals, winners and locations. Claims within 10 s of their end by either table, and news under 5 s old, are left out. |
| `routers_ran` | No router crashed, and the warm-up served every resident |
| `expectations` | The scenario's own `expect` lines |

## The reason for each allowance

| What is allowed | Why |
|---|---|
| A claim from a disk lasts for up to its whole length after a router starts with a disk that was in use while it ran. It may fill the pool, and beat a lease whose granter never knew it. Without IPv6, that ends 10 s after the claim does at a router that has run since it was made, in the same fragment then. | No router has a clock that runs while it is off. |
| A phone that reconnects by DISCOVER gets another address, where its lease is unknown or it has two. | A DISCOVER names no address. |
| A phone that names an address where its lease is unknown gets no answer, if another phone there left a DISCOVER unfinished in the last 18 s. | That phone's ACK may be on its way. |
| A request for a lease that is unknown there waits, if its steward is parted from that router or is starting. | Silence is not consent. |
| Two routers of one fragment acknowledge one address within 5 s, if one phone named it and got it tentatively within 10 s of its steward's coming or going, or of a change in a link's qualities. | The phone already uses the address, and routers may differ on who stands in for its owner. |
| A small fragment refuses a REQUEST for another router's offer of a firm lease that it does not know. | A phone that takes up an offer does not say that it has a lease. |
| A pool counts as full when the arcs of the routers in the fragment are, unless the others have been gone for 3 minutes. The arc of a router that an absent one has never heard of counts as the absent one's. A router of which no word can have reached the fragment has no arc. | A router that seems absent may be behind a slow link, and handing out its own. |
| An address that a phone names, or has had before, is tentative until its first renewal while its owner, a former owner or a router that may have borrowed it is out of reach, or the fragment has just had a fault or a merge. It stays so if it is contested. No lease need be firm within 2 s of a fault among the nearest ten. | The absent router may have given that address to another phone, and a fault may have left fewer than ten. |
| A phone whose lease is unknown where it stands loses packets for 10 s to another station in its fragment with that address. | Neither has shown a lease. |
| A phone that has sent nothing since it arrived gets no packets, if its lease is unknown there or the access point still listed it. An IPv6 packet from an earlier lease's prefix does not count. | Its router sees the same as if it were elsewhere, or had another address. |
| A phone that has sent nothing since its router's daemon restarted gets no packets, if its lease is unknown there and it arrived during the restart, or routes are plain. | Nothing is left that names its address. |
| A sleeping phone is deauthenticated, once and then at gaps that double from 3 s to 24 s, if another claim of its own has lost a conflict. | Nothing shows which of its addresses it uses. |
| A sleeping phone is deauthenticated once, within 10 s of one of these: it came within 2 s of an association or ACK at another router, or its router has started since it did so; a split that it crossed has healed; a router that missed its visit has started; another phone used its address before its last router could know that it had left. | Routers have no common clock, so only the phone can say [where it is](../docs/roaming.md). `seen.recalls` counts these. |
| A phone is deauthenticated by an access point that still listed it when it came back, until 0.2 s after its first frame. | The router heard nothing of its return, and clearing the entry is what makes a silent phone show itself. |
| A daemon that is restarting cleanly still counts toward ten. | The old daemon works on until it exits, and the lab does not know when that is. |
| A phone whose MAC address is cloned has no promise but the one about clones. Two clones are not judged while a third shares an access point with one. | To a router they are one station. |
| A phone is refused or ignored, and not reached, at a router with another pool. | Its address is not that router's to give or route. |
| A request goes unanswered while the router's disk fails, or all its neighbours' do. | An ACK would break `lease_saved`. |
| An address counts toward a full pool for 4 minutes after a DISCOVER that took over 1 s, or was never answered, at a router that is now out of reach. | It may be lent to that router, which alone can say that it was not used. |
| A claim whose ACK took over 2 s lasts that much longer. | The claim must still cover the lease when a slow save is over. |
| In a dual-stack district a claim lasts for as long as its phone is present, and a conflict's loser may get a new one without DHCP. | IPv6 has no renewal or NAK, so neighbour discovery stands for a request. |
| A pool that may be full is not reported within 5 s of a fault. | The last addresses may be with a router that is coming or going. |
| A duplicate goes unreported if its loser had started again from DISCOVER before the two met. | The router sees only a REQUEST for an offer. |
| A phone that declines more than three addresses may go unserved. | It could otherwise empty the pool. |
| After a merge a renewal may come later than 10 s, if the lease never lapses meanwhile. `merge_sync_ms` measures it. | One 2 Mbit/s link cannot carry every renewal of a long split and the new leases too in that time. |
| A lease's last second is not protected, and in its last 3 s it need not be in the tables. | Routers and phones count it from different moments, in whole seconds. |
| An outage needs five probes in a row lost otherwise than by chance on a link, over 1 s if delivery had begun. While some link is half full, or links share a channel, it also needs a second in which none of that router's other probes reach the phone. | Links and queues lose frames by themselves, and a link that is the only way may be offered more than it carries. |

## Bounds

| What | Bound | Why no better |
|---|---|---|
| A squatter or tentative rival takes a firm lease's packets at a merge | Never where the lease is known, with anchored routes, if the firm phone's router answers within 3 s of the merge. Otherwise until that router hears of it, within the merge's 10 s. | [Rivals](../docs/roaming.md) |
| The winner of a duplicate walks across the split to its rival's side | Both phones may get new addresses, once each, within the conflict's 10 s (`both-phones-renumbered`). | A claim does not say whether its phone still uses it, and every router must name the same winner from the claims alone. |
| A silent phone is at a cut-off router that has no record of its lease | It gets nothing until it sends a packet, or the split heals (`silent-phone-at-a-router-without-its-lease`). | Nothing in reach says which address it has. |

## What is sampled

Phones' own sights, probes, conflicts and revocations are complete. In a large run, routers' other events and final
tables cover one address in `address_sample`. So there `lease_known`, `tables_equal`, the survival half of `lease_saved`,
and the merge times rest on a sample. `--sample 1` covers every address. babeld and BIRD report no events, so checks that
need them show nothing checked.

## Which scenario shows what

These are in `tests/scenarios/`. Each states figures that its run must reach, so it cannot pass without meeting its subject. All run on both
engines, but for those marked `.sim`. The `found-*` files beside them are the [explorer's](../docs/lab.md) shrunk failures.

| Fault | Scenarios |
|---|---|
| A station brings another phone's address | `intruder-*`, `expired-lease-on-a-disk`, `stray-packet`, `static-address` |
| Slow links and routers | `crowd-over-slow-hops`, `crowd-over-thin-links`, `slow-link-looks-like-a-split`, `owner-keeps-crashing`, `stalling-router`, `pause` |
| Small fragments | `nine-and-ten`, `join-just-after-cut`, `lone-router`, `promotion`, `promoted-beyond-a-small-fragment`, `firm-loser-gets-a-second-address`, `firm-lease-walks-into-a-small-fragment` |
| Duplicate addresses | `duplicate-after-merge`, `firm-beats-tentative`, `race-for-the-last-addresses`, `absent-loser`, `apple-loser`, `crossing-to-a-taken-address`, `firm-clash-in-small-fragment`, `reboot-while-split`, `router-added-during-a-split`. Real DHCP clients are renumbered in `tests/system/test_dhcp_clients.py`. |
| Location conflicts and clones | `location-conflict`, `crossing-a-split`, `there-and-back`, `late-disconnect`, `cloned-mac`, `three-clones`, `sleeper-flits-across-an-uneven-path`, `*-takes-no-firm-route` |
| Restarts, disks and power cuts | `restart-*-disk`, `daemon-crash`, `restarts-without-a-gap`, `credit-through-a-restart`, `start-before-neighbours-notice`, `granter-lost-after-ack`, `disk-*`, `power-cut*`, `rival-known-only-from-disk` |
| Clocks and links | `wrong-clocks`, `long-uptime`, `one-way-link`, `reordering`, `interface-bounce` |
| The pool | `full-pool`, `expiry-and-reuse`, `reconnect-by-discover`, `another-pool`, `another-key` |

## The checks can fail

`ctest --test-dir build -R ^broken` runs the router with one deliberate fault at a time, from `tests/broken/breaks.py`, and every
check has at least one. Each test passes only if its scenario holds without the fault, and the right check catches it with the fault.
`tests/unit/lab_checks/` tries deadlines and allowances from both sides with hand-made records.

## Looking for more failures

The [explorer](../docs/lab.md) looks for more, with seeds that have not been run before. `--first SEED --seeds 1` runs one seed. Another commit may draw another district or other losses from it, so keep a failure as its shrunk file.

The [independent audit](../tests/audit/promises.md) runs 21 real daemons through 13 minutes of faults. `sudo tests/audit/run --seed SEED` repeats a run's
faults, but not its timing. [The journal](independent-check.md#runs) has its past runs.
