# An independent check of the promises

## The problem

The lab's checks grew up beside the router. They read the router's own events, and whenever the explorer found a case
that no router could meet, they gained an exemption. A mistake shared by both, or an exemption cut too wide, would pass
unseen. `tests/audit/` is a second opinion, written from the promises and the manual, with no code from `lab/`.

    sudo tests/audit/run --seed 3 --routes anchored     # every kind of fault, about 7 minutes
    sudo tests/audit/run --acts clash crash blackout    # what ./test runs, about 100 s
    tests/audit/run --record DIR/record.json            # judge a saved run again
    tests/audit/run --lab SCENARIO.jsonl history.jsonl  # judge what the lab's phones saw

[tests/audit/promises.md](../tests/audit/promises.md) lists every promise with its check. The sections down to
[The second pass](#the-second-pass) describe the audit as it was first written.

## What it does

21 daemons stand on a 3 by 7 grid of veth links, with a /24 pool and 40 s leases. 170 residents, replaced as they go,
and 48 visitors at each split speak raw DHCP, ARP and UDP through TAP devices: about 600 leases a run. They roam,
reconnect, renew, release and vanish. Each is probed five times a second from another phone, and `tidemeshctl` is asked
for every router's leases and conflicts about once a second. The seed fixes the faults and the draws, not the timing.

| Act | Faults |
|---|---|
| `crash` | The router that has just sent an ACK is killed, and returns with a kept, old or empty disk |
| `pause` | Three routers are stopped for up to 15 s |
| `blackout` | All are killed at once, and their kernel state is removed |
| `flap` | Three links at a time are cut and mended |
| `split` | One side has 1 to 9 routers, and one link heals first |
| `clash` | Sides of 10 and 11 grant the same addresses, which then meet in a fragment of 8 |
| `mayhem`, `gale` | Crashes during a split; faults of every kind overlapping |

| Promise | Checks |
|---|---|
| `lease_saved` | In every table after its granter's death, or a power cut; no grant of an address that the router must know is taken |
| `lease_known` | In every table that is due, at every reading, and not cut short |
| `address_kept` | No NAK, new address or deauthentication without a rival; no lapse at a healthy router |
| `roam_reached` | Every probe that is owed arrives |
| `no_long_loop` | Packets for one address do not run out of hops for over 1 s |
| `conflict_settled` | Reported; one winner; the loser is told; not both refused; firm beats tentative; locations are true |
| `small_fragment` | Lease lengths; no new firm lease; firm renews firm and is not revoked; firm among ten; phones are served |

## Choices

- **Links lose control frames only** (1 to 10%, a fifth of them 20 to 30%; unicasts after two retries). The lab loses
  probes too, so it needs five in a row, over a second, to call an outage. Here one lost probe is a violation.
- **Tables are read throughout**, not events. A router that reports a lease and then drops it is caught.
- **Duplicates are made on purpose.** Half the visitors wish for the same free addresses on both sides, and the rest
  fill the pool.

## What it found

| Finding | How often | Fixed in |
|---|---|---|
| A phone that crossed a split and reconnected got a NAK if another phone had released its address there, or let it expire, in the last 10 s. No conflict was reported. Roaming across kept the address. | 6 phones in 11 runs | d4978b2 |
| The same NAK came from a claim known only from an old disk, long since released. | 2 phones in 11 runs | d4978b2 |
| After each of two phones had lost on the other's side, `tidemeshctl conflicts` named different winners in one fragment for good. | 2 of the first 4 runs | 11253d8 |
| Since 11253d8, a phone that reconnected with DISCOVER in a small fragment had its firm lease ended, and got a tentative one. | Every run | Fixed: only a claim known from a disk alone needs ten routers again |
| After a power cut, a quiet phone that also had an abandoned lease was unreachable for 10 s, until that lease expired. | 1 phone in 7 runs | The likely cause is fixed: the router now asks for each of the phone's leases |

The lab's phones reconnect across a split too, but the NAKs need a nearly full pool, releases and crossings together.
Its phones also rejoin by asking for their old address, where 40% of these start again with DISCOVER.

Three things are allowed, and worth knowing:

- A firm holder that steps into a fragment where a tentative phone has its address is only a new claim there. It loses,
  and the revocation ends its firm lease everywhere.
- A lease whose phone left before the ACK, or released it across a split, can still evict a phone that uses the address.
- With the pool nearly full, three routers of one fragment acknowledged one address as firm within 10 ms.

## Runs

On an 8-core virtual machine, 4 to 14 at once. A long run judges about 60,000 probes and 750,000 table rows.

| Commit | Runs | Result |
|---|---|---|
| 5a6e41a | 3 anchored, 1 plain | Only the different winners |
| 81ee928 | 8 anchored, 3 plain | The two NAKs |
| 1458c1b | 6 anchored, 1 plain | Firm leases made tentative; the quiet phone |
| 189acce | 5 anchored, 1 plain | No wrong NAK. 10 to 25 firm leases made tentative in each run. Three other `small_fragment` findings were not traced. |
| f3a2c28, with DISCOVER needing ten routers only for a recalled claim | 6 anchored, of 3 or 5 acts | Nothing broken |

No run had a loop over 1 s, or a crash.

## The repeat, after the last router fixes

Fresh seeds, each run once, two at a time on an 8-core virtual machine. No run was void.

| Commit | Runs | Result |
|---|---|---|
| 06ebceb | 6 anchored, 2 plain (seeds 501 to 508) | One false alarm, in seed 502 |
| 54fab38 | 3 anchored, 1 plain (509 to 512) | One firm lease made tentative, in seed 511 |
| 9a44675 | 4 anchored, of 3 acts (513 to 516) | Nothing broken |

- **Seed 511 broke `small_fragment`.** A phone crossed into a small fragment and sent DISCOVER, 1.4 s before its firm
  lease ran out as known there. It kept its address, but as tentative until its next renewal. Since 5585928 a lease in
  its last 2 s counts as in doubt. 1d91368 cut that to its last quarter second.
- **Seed 502 is the check's fault.** A fragment of 9 renewed a firm lease that it had granted as 10, after the phone had
  lost that address across the split. `no_new_firm` allows that only if the router must know the lease, and this one had
  restarted 4 s before. Since 1d91368 it accepts a lease that any router of the fragment must know.

Six more full runs at 1d91368 (seeds 601, 602 in plain mode, 609, 610, 613 and 614) broke two checks, once each. Both are
followed up [below](#seeds-609-and-610). In seed 609, after a blackout, a table's copy of one lease ended sooner than its phone had been told. In seed 610, one
of 54,767 judged probes between two phones was lost.

Reading the lab's newest allowances, at 9a44675, found these wider than their reasons:

| Allowance | What else it lets through |
|---|---|
| `renewed_after_end` | Any difference at an address with a stamp that no router reported, however old, in the simulator too |
| `anew`, and `revocation` looking back a whole lease | Both phones refused, given any later rival, or an earlier revocation and a split since |
| `left_an_exchange` in `surely_free` | One leaked address for each such phone, for good |
| `older_claim_expiring` | A different grant for one phone, if any ACK for the address ends within 10 s of the run's end |
| `only_renewal_was_late` | A late promotion, and a late renewal after a restart or pause |

## Can it fail?

`test_checks.py` doctors a correct record once for each of the 22 checks. Daemons were also built with ten of the
faults in `tests/broken/breaks.py`, and run through `split clash blackout`:

| Fault | Caught by |
|---|---|
| ACK before saving | `outlives_granter` (25 leases) |
| Dropping flooded leases | `in_table`, and most others |
| Refusing a reconnection | `not_refused` (241) |
| Ignoring renewals | `renewed` (33)* |
| Ignoring a returning phone | `probe` (2,149 pairs), `location`* |
| No deauthentication | `loser_told` (10) |
| A stale count of the fragment | `no_new_firm` (8) |
| Never promoting | `large_is_firm` (26)* |
| Revoking without ten | **Missed at first**, then `firm_not_revoked` (6) |
| No conflict event | **Missed**: the fault leaves `tidemeshctl conflicts` right, and events are not read* |

\* The machine held the phones up for 0.6 to 0.9 s once in these runs, so they also count as void.

The first `firm_not_revoked` asked that the fragment had been small since the duplicate arose, which is never so when
both leases are firm. It now asks whether ten routers can have heard of both. A hand-made routing loop between two
routers was caught by `no_long_loop`.

The first versions of other checks were too strict, and each was relaxed after reading the trace: a DISCOVER names no
address, so across a split it gets a new one; an absent phone that has lost has no lease; and an address rests for 10 s,
so a pool can be full with no table showing it.

## The lab, read against the promises

The phone-side checks found nothing in the lab's histories of `day`, `storm`, `arrivals` and `split` (40 routers, 1,500
phones, simulated). Of the named scenarios they flagged five: four use what the reader does not model (another key,
another pool, clones, DECLINE), and in one each phone loses on the other's side, which is allowed.

Reading `lab/checks/` gave eleven exemptions wider than the promises. The worst:

| Exemption | Why it was too wide |
|---|---|
| Both phones may be refused, if by routers that were apart in the 10 s before | True of every ordinary merge, so the check could not fire |
| A fault within two hops, or a fifth, of the shortest path restarts the deadline | On `day` at full size it covered 58% of all moments for a random source, and 11% for the uplink |
| A lease that was ever contested is not held to `address_kept` | That covered the winner, for good |
| A lapse is excused by any link change in the lease's second half | That is 30 minutes |

Most were then narrowed, and `docs/promises.md` lists what remains. The path rule is now one hop or a tenth, which
covers 34% and 5%; shortest paths alone would cover 7% and 1.4%.

## The second pass

### Seeds 609 and 610

A seed fixes the faults but not the timing, and the two records had not been kept. So the old audit was run again at acf87a9:
30 full runs, these two seeds among them, and 15 made mostly of blackouts. Neither failure came back. Four others did:

| Seed | At fault | What the record showed |
|---|---|---|
| 702 | The router | Two refused grants were published by their witness. One lost a conflict, and its phone was thrown off for an address that it never had. Fixed in 8ebcf3e. |
| 704 | The check | A phone's earlier loss counted only if its rival was a live lease, not one released across the split. |
| 708 | The check | The router that settled a conflict was killed 10 ms later. Its log had the report, so logs are now read at each death. |
| 7311 | The check | The loser had lost to a third phone, which left before its ACK. |

**609 was a lost lease.** In `blackout` all routers return within 3 s, which leaves little time for the fault. The new act
`dawn` brings one side back 2 to 7 s before the other, and seed 1012 then gave the same finding. A phone sent DISCOVER 2 s after
the start. Too few routers were ready to confirm, so its firm lease was released for a 20 s one. The phone had walked on before
that ACK, and still counted on the firm lease. Fixed in bf108d5, and not seen since. The first guess was wrong: that an
older renewal from one disk had shut out a newer one from another.

**610 was not reproduced**, in about 1.7 million probes judged by the old rule. The old record could not have said where
the probe died; the new one does. Two causes of a single lost probe have been seen since, and either would fit:
a location conflict that outlasts 2 s after a merge, which the promises allow and the old check did not, and a request
that a starting router held and then took for a fresh sighting (seed 1616, below).

### What was added

| Gap | Now |
|---|---|
| IPv6 | A quarter of the phones are dual-stack, and 8% speak only IPv6 |
| Uplinks | Two, with a scripted upstream that `upstream` takes away. A third of the probes go to or from the internet. |
| Sleepers, DECLINE, clones | 11% of phones ignore ARP; 1% decline; every 15 s one gets a twin at another router |
| Guards | Every 4 s a phone sends eight forbidden packets, and then uses another's address for 2 s |
| Connections | About 20 kernel TCP connections, carried over the scripted phones' radios |
| Faults | `restart`, `rekey`, `ferry`, `dawn`; half of all cuts are one-way |
| Load | `--load 8` is 1,360 residents. It needs a quiet machine, and 4 is the most that shares one. |

All but the new acts run in the background of every run, so the part in `./test` takes as long as before. There are 38 checks.
Each has a doctored record, and a test fails if a check lacks one or is missing from the list of promises.

**Judging more probes.** Every router's interfaces are tapped, so each probe has a path. A fault now excuses a pair only if
it lay on a path that their packets took within 3 s, or if none was seen. A full run judges about 200,000 of its 400,000
probes, against 55,000 before. That is two thirds of those whose ends are connected and whose target has stood for 2 s. The
rest mostly fall in the allowances after a start or a merge. Tracing alone gave only 41%. Counting the excuses showed why: any
rival at any time excused a phone at every merge, and the impostor made rivals of 190 more leases in 1,000. Now the
rival must have been across that merge.

### What it found in the router

| Finding | How often | Outcome |
|---|---|---|
| A sleeping phone had no route after its router restarted | Every run | c5b7322 |
| An impostor took a firm lease. After a power cut an IPv6-only phone's claim stayed *recalled* while it was in use. | 2 of 34 runs | 2540cab |
| A phone that solicited across a split and walked on was given a second lease, which later replaced its own or evicted another phone | About 1 run in 5 | c5b7322 |
| Advertised lifetimes came from an older claim; a lagging router withdrew a good prefix; a lost one was not withdrawn | Most runs | 579a954, c5b7322 |
| A twin kept the route for 3 s after it had gone | Half of all twins, from 8ebcf3e | 5378b01 |
| DISCOVER in a small fragment made a firm lease tentative, if an older claim had just run out | 3 of 32 runs, from 0c8f1da | 208dc6c |
| A sleeper lost its route to a location that was made for another phone | 1 run in 5 | Mostly 2540cab; see the runs |
| A request that a starting router had held counted as a fresh sighting | 2 runs in plain mode | See the runs |
| A clean stop lost packets for 200 ms, two hops away | 1 stop in about 200 | Not fixed. `docs/mesh.md` now allows it, and the check does not. |
| A declined address was reused after a lease's length, not 10 minutes | Every run | The manual was wrong, and the check follows the new text |
| Phones at a stopped router are cut off, though the manual said otherwise | Every stop | The manual was wrong |

Two of these were hours-old regressions that the simulator's tests had passed.

### Where the new checks were wrong

Each was changed after reading the trace, and judged again on the same record.

- **The guard's check excused its own failure.** It held an impostor to the guards only while the victim had not lost its lease,
  so a successful theft was exempt. The theft showed up only as lost probes. It now has a doctored record.
- The links' loss rule also dropped IPv6 probes. The IPv6-only phone ignored pings, and all questions while it had no prefix.
- A NAK of an offered address was taken for a NAK of the phone's own.
- A packet may turn onto a link that was cut a moment ago, so its own path counts too.
- Some things nobody can know, and these are now excused: a silent phone's address at a router that started without its lease;
  where a sleeper is, if two routers list it after a restart, if it came to a dead router, or if it was heard on both sides of a
  split within a second; and which of two leases a phone means when it names neither and missed the later ACK.

### Runs

Fresh seeds, each run once, 4 to 13 at a time on each of two 8-core virtual machines. Most are anchored, with some in plain
mode and some on netlink. "Held" is by the checks of that hour.

| Router at | Runs | Held | What broke |
|---|---|---|---|
| acf87a9 | 20 | 0 | Sleepers, DECLINE, prefixes |
| 3c4317b | 18, 1 void | 0 | The same; 609; the second lease; the clean stop |
| 8ebcf3e | 16, 3 void | 0 | The same but for 609; twins |
| 3f09d8f, ca1393e | 24 | 0 | Sleepers, DECLINE, lifetimes, the second lease |
| 173d7ed | 20 | not counted | The audit's own IPv6-only phone, and sleepers listed twice |
| ef42403 | 18 | 14 | The impostor; sleepers |
| d45a3f0 | 16, full | 3 | The impostor; sleepers; firm made tentative; a held request; four false alarms |
| 2540cab | 16, 6 of them loaded | 6 | Sleepers; firm made tentative; a held request; five false alarms |

### Reviews of changed tests and checks

Each was read against the promises, and against what it replaced.

| Commit | Change | Verdict |
|---|---|---|
| 1d91368 | `only_renewal_was_late`, `renewed_after_end` | Narrower, but still wider than their reasons until 9cf11c7 |
| 1d91368 | The audit's `no_new_firm` | **Wider**, though its subject says otherwise. The reason is sound, but it also passed a lease that the router knew to be revoked. That is closed. |
| 9e19925 | Probes lost by a working link's own chance do not count | Accepted. Queue drops, cuts and black holes still count. |
| 235b7c5, 6b402c7 | A merge that changes the winner restarts the 10 s | Accepted, once a router that had died no longer counted as a change (3f09d8f) |
| 9cf11c7 | The five allowances listed above | Narrowed to their reasons |
| 4f99ccb | A returning loser restarts the 10 s | **Refused**: any roam would do, with no restart in the run. Accepted as of 669839f. |
| 669839f, 034cc2b | A new lease reopens a revocation; two records of one claim; the winner's last word | Accepted, as each is bounded by its reason |
| bf108d5, ec21d58, ab40d93, 497cbe5, 098bdb2 | `granter-lost-after-ack`, and four unit tests | Restored, or stricter |
| edf8176 | `FallBackOnSeqnosWhenTheDetourIsTooLong` has a longer ring and more time | Accepted, as a new test keeps a bound on the old ring |
| 07e36de | Each series of probes has its own port | Accepted. Under pacing it is then a light flow, so the gap is not that of a phone in mid-download. |
| 88c6c52 | The pacer's test asks for 81% of the link, not 85% | **Looser.** It is the documented floor, and touches no promise. |
| Others up to 0b05609 | Moved code, new interfaces, new cases | None is weaker |

## What it does not cover

- Scale, link rates, delay and the figures; NAT; rate limits; failing disks; events.
- A kill keeps the page cache, so a missing `fsync` would pass. The simulator, and runs on several machines, lose unsynced writes.
- About four leases in ten have a rival at some time, and such a phone may be refused so long as a router names it the loser.
- The new checks were shown to fail on doctored records, and eight on real faults. None was tried on a router broken on purpose.
