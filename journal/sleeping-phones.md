# Sleeping phones

This is 0.2.0. [one-ownership-rule.md](one-ownership-rule.md) says what replaced much of it, and why.

## The problem

The phone decides where it is, by answering ARP. A sleeping phone answers nothing. It cannot take back a route that went to another phone
or to a router that it has left, cannot say which of two leases it uses, and cannot show that a lease read from a disk still runs.
It is still owed its packets.

At 1d50554, `explore --sleepers` failed 121 of 106,000 seeds. Each earlier fix had been a special case, and several had broken one another.

## Who has the route

| Option | Outcome |
|---|---|
| Guess from stamps that the location is a loser's | Three rounds of patches still missed strangers with no claim. |
| Ask the location's router whether it hosts the holder | A router that the phone had *left* asked too, and kept the route if it came first. With late ACKs, this broke 17 of 39 runs of the independent check at ac789de. |
| Ask how long ago it heard the phone, four times, for the likeliest lease | One seed in 900: the wrong lease, a winner that nobody had, or an answer needed after the last question. |
| **Ask that for every address that the phone may be using, for as long as it may be here** | Chosen. Ages mean the same on both sides of a split. |

The last is one loop, in `sleepers.cpp`. It replaced separate paths for a loser whose winner had gone, a loser whose winner was unseen, a phone
ousted at its own router, and a location that was only reported as outdated.

- **Route every lease, and guess none.** The lease with the newer location would often be right, but after a power cut there
  are no locations. A phone holds all its leases, so routing them all takes nothing from anyone.
- **Half the round trip counts for each side.** Counting it all for the router that has the route lost a phone that crossed a split in 5 ms.
  Routers cannot take turns for long, since one that is told of a later sighting asks no more. A router that cannot tell a phone's last
  router of a roam asks the phone again after 200 ms, to have a clear lead.
- **Ordinary roams ask nothing.** A location names no phone, so it passes for the phone's own only if its router must have known the claim.
  Judging by whether this router was in a merge was wrong both ways: a stranger's location slipped through a quick merge, and a neighbour's restart made a real roam doubtful.
- **A station list is weak.** hostapd lists a phone for 5 minutes after it has left, and the list is read every 30 s. So the audit saw old routers take
  routes in a split, long after the question had been answered. Now the answer stands, and so does a later renewal.

With 100 routers and 5,000 phones in the simulator (`--seed 7`, one run each), from 1d50554 to 4764fa3:

| Workload | Handover p99 | Steady control share |
|---|---|---|
| `storm` | 28.4 to 29.6 ms | 4.26 to 4.31% |
| `day` | 25.0 to 26.7 ms | 2.24 to 2.37% |
| `split` | 25.0 to 27.0 ms | 2.12 to 1.98% |

All three gaps rose a little. Whether that is more than chance was not measured. No phone was deauthenticated in those runs.

One wrong guess: the first query was made to leave at once, and with it the taking of a route from a router out of reach. At a merge a location
can outrun the route to its router. The independent check saw an old router take an awake phone's route three times in 30 ms, which passed for a clone. That taking now waits 0.4 s.

## A lease that may be spent

After a power cut, a silent phone's claim may have run out in the dark, and a station that sends from its address may be honest, from across
a split. Or the claim runs, and the station is an impostor. The routers see the same frames in both cases.

| Option | Why not |
|---|---|
| Believe the station | As it was. An impostor took a sleeper's packets, and then its lease. |
| Believe an association | Brings back leases that nobody has, and those evict live phones. |
| Deauthenticate every silent phone after a power cut | Disturbs every sleeper for a rare dispute. |
| **Deauthenticate it when another phone wants the address** | Chosen. A phone that ignores ARP still asks for its lease when it has to associate again. |

The station waits 1.2 s, which is within the promised 2 s. The same rule settles two silent phones whose claims are both in doubt: the one that has
no route is woken, and loses nothing by it.

The lab's sleeper stays silent through a deauthentication, and is then owed nothing until its next ACK. So the explorer cannot show that this rule
works, only that it does no other harm. `tests/unit/roaming` and the independent check, whose phones do ask again, show the rest.

## What the failures were

| Cause | Fix |
|---|---|
| Two leases, and the wrong one routed | Route both |
| An unseen winner that nobody had kept the route from the real phone, or hid its address from ARP | An unseen loser may have the route; an unused claim with any rival is released |
| An unseen winner woke in silence, and was noticed only when the loser had woken and won | Ask it twice a second |
| A stranger's location had no claim, and passed for a roam | See above |
| A stranger fell asleep before its adoption, or its router was paused during it | It seeks its route like a holder, and keeps it |
| A claim ran out here, though it had been renewed across a split | Keep the route for a lease length after the last sighting |
| A phone came back with an address within 1 s of releasing it, and slept | A greeting after the release is not one of its last frames |
| A silent station was forgotten after 12 s, before a merge brought its lease or revocation | Keep it while it is associated |
| A router died between an ACK and its location, came back, and took the dead router's older location for a roam | A location that is 4 s older than the last ACK proves nothing |
| A silent loser was hosted at its other lease, and kept the lost address | Ask it for that one too |
| A rival plain route came and went | Take the route back |
| A prefix ended early, or the wrong one was advertised | [ipv6-leases.md](ipv6-leases.md#which-prefixes-are-advertised) |

Others were faults of the checks. The commonest: when a waking phone turns a verdict, the ten seconds started again only if it did so for good,
and only after a power cut. The ledger also kept a phone asleep to the end of a sleep that a later step had cut short. One check became stricter: a sleeper whose
lease reached its router late had been excused for its whole stay.

## What cannot be done

| Case | Why |
|---|---|
| A phone returns asleep to an access point that still lists it | There is no event and no frame. Its last router sees the same as if it had stayed. |
| It is heard at two routers within the difference between the two ways of a query | Routers have no common clock. |
| It arrives asleep where its lease is unknown | Nothing names its address. Deauthenticating every silent station would, but was judged too rude, and not built. |
| It is away, its lease is known only from a disk, and another station uses the address | There is nobody to ask. |

## Runs

`explore --sleepers`, on fresh seeds each time. Some of these drew only districts of up to 12 to 30 routers, which run faster.

| Commit | Seeds | Failed |
|---|---|---|
| 1d50554 | 106,000 | 121 |
| 4764fa3, before a rebase | 40,000 | 12 |
| db05f62 | 64,000 | 5 |
| 760b562 | 80,000 | 2 |
| e4d11b2 | 92,000 | 1 |
| d5a3693, and just before it | 102,000 | 2 |

[docs/promises.md](../docs/promises.md) has the run on the final code. Nearly every batch found a case that no earlier one had, so a clean run bounds the rate
and no more. One failure stands, and is not about sleep: seed 93505104 with `--most-routers 16`. A firm renewal waits while its router catches up after a pause, the only claim known there
lapses meanwhile, and a fragment of eight renews it as tentative.

The mix has 4.1 deauthentications a seed at 7b659db, where it had 2.7. It is made of power cuts and duplicates.

## Tests that stay tests

Each rule was switched off in turn, 40 switches in all. At first the shrunk scenarios caught only 7 of 32: later fixes had moved their
timing, or covered them twice. So `tests/unit/roaming` now drives whole routers through each case. Two rules have no test that fails without them, and both came from the independent
check: taking back a route that was only reported as outdated, and the wait of 0.4 s above.
