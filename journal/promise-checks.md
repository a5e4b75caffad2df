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
