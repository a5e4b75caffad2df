# An independent check of the promises

## The problem

The lab's checks grew up beside the router. They read the router's own events, and whenever the explorer found a case
that no router could meet, they gained an exemption. A mistake shared by both, or an exemption cut too wide, would pass
unseen. `tests/audit/` is a second opinion, written from the promises and the manual, with no code from `lab/`.

    sudo tests/audit/run --seed 3 --routes anchored     # every kind of fault, 4 to 5 minutes
    sudo tests/audit/run --acts clash crash blackout    # what ./test runs, about 100 s
    tests/audit/run --record DIR/record.json            # judge a saved run again
    tests/audit/run --lab SCENARIO.jsonl history.jsonl  # judge what the lab's phones saw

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

Six more full runs at 1d91368 (seeds 601, 602 in plain mode, 609, 610, 613 and 614) broke two checks, once each. Neither was
traced. In seed 609, after a blackout, a table's copy of one lease ended sooner than its phone had been told. In seed 610, one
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

## What it does not cover

- Scale, link rates, delay and the figures. It has no IPv6, uplink, clone, DECLINE or sleeping phone.
- A kill keeps the page cache, so a missing `fsync` would pass. Only the simulator loses unsynced writes.
- Any fault in a fragment excuses all its probes for 2 s, and a merge excuses a contested address for 10 s. About 30%
  of probes are judged.
- A phone that any router ever named a loser of an address is not held to renewing it.
