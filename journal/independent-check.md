# An independent check of the promises

## The problem

The lab's checks grew up beside the router. They read the router's own events, and whenever the explorer found a case
that no router could meet, they gained an exemption. A mistake shared by both, or an exemption cut too wide, would pass
unseen. `tests/audit/` is a second opinion, written from the promises and the manual, with no code from `lab/`.
[Its list](../tests/audit/promises.md) gives every promise with its check, and the commands.

## What it does

21 daemons stand on a 3 by 7 grid of veth links, with two uplinks, a /24 pool and 40 s leases. 170 residents, replaced as
they go, and 48 visitors at each split speak raw DHCP, ARP and neighbour discovery through TAP devices. They roam, reconnect,
renew, release and vanish. A quarter are dual-stack, 8% speak only IPv6, 11% sleep and 1% decline. Every 15 s one gets a twin,
every 4 s an impostor uses another's address, and about 20 hold kernel TCP connections.

Each phone is probed five times a second, and every router's leases and conflicts are read about once a second. A full run
takes 7 minutes, and judges about 190,000 probes with 39 checks. The seed fixes the faults and the draws, not the timing.

| Act | Faults |
|---|---|
| `crash` | The router that has just sent an ACK is killed, and returns with a kept, old or empty disk |
| `pause`, `flap` | Three routers are stopped for up to 15 s; three links at a time are cut and mended |
| `blackout`, `dawn` | All are killed, and their kernel state is removed. They return together, or one side first. |
| `split` | One side has 1 to 9 routers, and one link heals first |
| `clash` | Sides of 10 and 11 grant the same addresses, which then meet in a fragment of 8 |
| `mayhem`, `gale` | Crashes during a split; faults of every kind overlapping |
| `restart`, `rekey`, `upstream` | Clean stops; a change of key; an uplink loses the internet |
| `ferry` | Everyone walks to three routers, and another dies at the peak |

## Choices

- **Links lose control frames only** (1 to 10%, a fifth of them 20 to 30%; unicasts after two retries), and half of all cuts are
  one-way. The lab loses probes too, so it needs five in a row to call an outage. Here one lost probe is a violation.
- **Tables are read throughout**, not events. A router that reports a lease and then drops it is caught.
- **Duplicates are made on purpose.** Half the visitors wish for the same free addresses on both sides.
- **Each probe's path is traced.** When any fault in a fragment excused all its probes, a run judged 55,000. Now a fault must lie
  on the path, and a rival must have been across the merge.
- **A failed run keeps its record.** Two early failures, in seeds 609 and 610, were not kept, and 45 runs did not bring them back.
  609 returned with the act `dawn` (bf108d5, below). 610, one lost probe, was never explained.

## Runs

Fresh seeds, each run once with every act, up to 13 at a time on 8-core virtual machines. About one in ten is in plain mode,
and a few use netlink or two to four times the phones. "Held" is by the checks as they then were.

| Router at | Runs | Held | What broke |
|---|---|---|---|
| acf87a9 (0.1.0) | 20 | 0 | Sleepers, DECLINE, prefixes |
| 3c4317b, 8ebcf3e | 34, 4 void | 0 | The same; a lease cut short; second leases; twins |
| 3f09d8f, ca1393e | 24 | 0 | Sleepers, DECLINE, lifetimes, second leases |
| ef42403 | 18, of some acts | 14 | The impostor; sleepers |
| d45a3f0 | 16 | 3 | The impostor; sleepers; firm made tentative; four false alarms |
| 2540cab | 16 | 6 | Sleepers; firm made tentative; five false alarms |
| ac789de | 39 | 22 | Sleepers; late leases; a clean stop; a promotion put off |
| A draft of 440febd | 28 | 17 | Sleepers; a prefix withdrawn; a slow grant; four false alarms |
| 440febd | 28 | 21 | Sleepers; two losers never told; a prefix withdrawn; two false alarms |
| 6b0ee86 | 31 | 23 | Sleepers; three clean stops; a witness's copy; two false alarms |
| 96f8317 | 31 | 24 | Sleepers; a prefix withdrawn; three false alarms |
| 0681485 | 31 | 23 | A sleeper; seven false alarms |
| 6c78109 | 31 | 25 | Two sleepers; four false alarms |
| b472253 | 72 | 49 | Routes taken by a router that the phone had left; clean stops; false alarms; those listed below. Not all were traced. |
| **8a85555** | **50** | **45** | The five below |

The checks gained excuses between these rows, so the rows do not measure the router alone. The last is the one to go by: it is
the final router, and the checks were fixed at 564ddb1 before it began. It had five runs in plain mode, one on netlink and six
with twice the phones, and none was void. No lease was lost, no duplicate went unsettled, and no loop lasted.

| Seed | Check | What the record shows |
|---|---|---|
| 4008, 4016 | `restart.drained` | Two and four probes were lost at a clean stop. `docs/mesh.md` allows it, and the check does not. |
| 4011 | `roam_reached.probe` | Two probes died, at one instant, at a router that had lost another link 0.4 s before. The cause was not found. |
| 4057 | `roam_reached` | A phone crossed a split onto an address that another's unused claim held. It lost one probe each way, 2.2 s after it arrived. |
| 4055 | `no_new_firm` | A false alarm. The phone's firm lease was in that fragment's tables, though the audit could not show that it had to be. |

These were seen at b472253, and nothing since has addressed them:

- An IPv6-only phone's prefix is withdrawn for about 0.1 s at a merge, if it loses for that moment. That is about one run in 40.
- After a power cut, an impostor was adopted while the firm holder's lease was still on a dead router's disk. The holder came
  back, and was renumbered though no router named it the loser (seed 3048).
- Two phones were turned away in loaded runs, and no table that was read named them losers (3070, 3071). The first had crossed
  a split to its rival a second before a merge. The second was not explained.
- A phone that has one address on both sides of a split, and releases it on one, can still evict another at the merge. The
  promises allow it.

## What it found in the router

| Finding | Fixed in |
|---|---|
| A phone that crossed a split got a NAK for an address that was only resting, or known from an old disk | d4978b2 |
| After each of two phones had lost on the other's side, one fragment named different winners for good | 11253d8 |
| A witness published a refused grant, and a phone was thrown off for an address that it never had | 8ebcf3e |
| Just after a power cut, a DISCOVER cut a firm lease short, and the phone had walked on before the ACK | bf108d5 |
| A sleeping phone had no route after its router restarted, in every run | c5b7322 |
| A phone that solicited across a split was given a second lease, which later evicted another phone | c5b7322 |
| Advertised lifetimes came from an older claim; a lagging router withdrew a good prefix; a lost one was not withdrawn | 579a954, c5b7322 |
| A twin kept the route for 3 s after it had gone | 5378b01 |
| After a power cut, an impostor took the firm lease of an IPv6-only phone that was using it | 2540cab |
| DISCOVER in a small fragment made a firm lease tentative. It came back three times, by different ways. | 1d91368, 208dc6c, 440febd, dc39432 |
| A lease that was acknowledged late stayed in doubt after use. Its phone lost to a tentative one, or was released though it had won. | 440febd |
| A sleeper lost its route to a conflict's loser, or to a router that it had left, until it next woke | 2540cab, 440febd, 6b0ee86 |
| A loser with a second lease was never deauthenticated, and used the winner's address for 18 s | 6e38cf0 |
| Two routers took a sleeper's route from each other for 11 s | 6479b6f |
| A sleeper that crossed a split onto a taken address was neither reported nor thrown off | 6479b6f |
| A witness's copy of a renewal was doubted like a disk's; a restarted router did not ask after a sleeper that it listed | dc39432 |
| Since 6b0ee86, a router that a phone had left took its route whenever the phone's router was out of reach | 8a85555 |

Several were regressions that the simulator's tests had passed. Its phones seldom started again from DISCOVER, or fell asleep
just after a roam; `explore --sleepers` now does the latter. Twice the manual was wrong and the router right: on how long a
declined address rests, and on the phones at a stopped router.

## Where the audit was wrong

Each check was changed only after reading the trace, and judged again on the same record.

- **The guard's check excused its own failure.** It held an impostor to the guards only while the victim kept its lease, so a
  successful theft was exempt.
- A NAK of an offered address was taken for a NAK of the phone's own. A conflict reported just before a death was missed.
- A packet may turn onto a link that was cut a moment ago. A link works up to 0.1 s before it is noted as mended.
- A lease that was given up on one side of a split is still a rival if the other side granted it too.
- An address rests for 10 s, so a pool can be full with no table showing it.

These are excused because no router can know:

| Excuse | Why |
|---|---|
| A DISCOVER across a split gets a new address | It names none |
| A DISCOVER in a small fragment gets a tentative lease, after a power cut to all or in the firm lease's last quarter second | The lease may have ended, and then a firm one is forbidden |
| A sleeper that has not woken since such a power cut loses packets to a phone that uses its address | For all that routers know, its lease ran out in the dark. This is looser than the promises, and is a stated limit. |
| A phone with a rival loses packets for 2 s after a merge just beyond a cut | News crosses a cut that is under half a second old, and looks like a roam |
| A silent phone is not reached at a router that started without its lease | Nothing names its address |
| A sleeper is misplaced if two routers list it after a restart, if it came to a dead router, or if it was heard on both sides of a split within a second | Only the phone could say |

## Can it fail?

`test_checks.py` doctors a correct record once for each check, and a test fails if a check lacks one or is missing from the list.
Daemons at ac789de were also built with each of the 18 faults in `tests/broken/breaks.py`, and run once through
`split clash blackout flap`. The same build with no fault held. The expected check caught 16:

| Fault | Caught by, and how often |
|---|---|
| ACK before saving; granting a taken address | `outlives_granter` (23); `no_second_grant` (93) |
| Dropping flooded leases; shortening them | `in_table` (1,145; 1,523) |
| Refusing a reconnection; ignoring renewals | `not_refused` (248); `renewed` (59) |
| Ignoring a returning phone; believing a late disconnection; dropping flooded locations | `probe` (469; 322; 420) |
| No feasibility test | `hops` (1,256) |
| A winner by arrival order; no deauthentication; clones that fight on | `same_winner` (2); `loser_told` (4); `clones.settled` (7) |
| A stale count of the fragment; revoking without ten; never promoting | `no_new_firm` (3); `firm_not_revoked` (2); `large_is_firm` (47) |
| ACK before a neighbour saves | **Missed.** These acts lose no disk, and the flood takes only milliseconds here. |
| No conflict event | **Missed.** `tidemeshctl conflicts` stays right, and events are not read. |

`guards.pool_stays_inside` came later. A daemon built without its two routes for the pool broke it 94 times, in
`--seed 1 --forwarding netlink --acts split crash`.

## The lab, read against the promises

The audit's phone-side checks found nothing in the lab's histories of `day`, `storm`, `arrivals` and `split` (40 routers, 1,500
phones, simulated). Reading `lab/checks/` gave eleven exemptions wider than the promises. Most were then narrowed, and
`docs/promises.md` lists what remains. The worst:

| Exemption | Why it was too wide |
|---|---|
| Both phones may be refused, if by routers that were apart in the 10 s before | True of every ordinary merge, so the check could not fire |
| A fault within two hops, or a fifth, of the shortest path restarts the deadline | On `day` at full size it covered 58% of all moments for a random source |
| A lease that was ever contested is not held to `address_kept` | That covered the winner, for good |
| A lapse is excused by any link change in the lease's second half | That is 30 minutes |

Since then each change to a test or a check has been read against the promises, and against what it replaced.

| Commit | Change | Verdict |
|---|---|---|
| 1d91368 | Five allowances in the lab | Wider than their reasons until 9cf11c7 |
| 1d91368 | The audit's `no_new_firm` | **Wider**, though its subject says otherwise: it passed a lease that the router knew to be revoked. That is closed. |
| 9e19925 | Probes lost by a working link's own chance do not count | Accepted. Queue drops, cuts and black holes still count. |
| 235b7c5, 6b402c7, 0681485 | A merge that changes the winner restarts the 10 s | Accepted, once a router that had died no longer counted as a change (3f09d8f) |
| 4f99ccb | A returning loser restarts the 10 s | **Refused**: any roam would do. Accepted as of 669839f. |
| 669839f, 034cc2b, 518003e | When a revocation or a verdict is reopened; an old disk in mid-renewal | Accepted, as each is bounded by its reason |
| edf8176 | `FallBackOnSeqnosWhenTheDetourIsTooLong` has a longer ring and more time | Accepted, as a new test keeps a bound on the old ring |
| 07e36de | Each series of probes has its own port | Accepted. Under pacing it is then a light flow, so the gap is not that of a phone in mid-download. |
| 88c6c52 | The pacer's test asks for 81% of the link, not 85% | **Looser.** It is the documented floor, and touches no promise. |
| 1224ee2 | The hostapd test lets both phones use their address first | Accepted. Its assertions are unchanged. |
| 0163305 | Three checks judge by another moment | **Refused** in part: a sleeper was excused for its whole stay, even after an ACK there. Narrowed in 518003e. |
| 0375a43 | Two stream tests bound quantiles over 100 and 200 seeds | Accepted. **Looser** for any one seed: catch-up may take 55% of a link, not 50%. |
| 21f96e9 | Two allowances for sleepers; both refused, if the first judge died | **Refused** in part: the second judge might have heard the first. Narrowed in 5cd79be. |
| 22002c3, c50db79, a498c80, 6f6f1ba | The audit's own excuses above, in a separate review | Accepted, the sleeper's only as a stated limit |
| Others up to 8a85555 | Moved code, new interfaces, new cases | None is weaker |

## What it does not cover

- Scale, link rates, delay and the figures; NAT; rate limits; failing disks; events.
- A kill keeps the page cache, so a missing `fsync` would pass. The simulator, and runs on several machines, lose unsynced writes.
- About four leases in ten have a rival at some time, and such a phone may be refused so long as a router names it the loser.
