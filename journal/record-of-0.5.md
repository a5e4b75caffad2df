# A record of real daemons after the redesign of leases and roaming

Claims from disks, releases, readiness, retirement, silent phones and forwarding had all just changed. A model that wrote none of them recorded real daemons under faults,
judged the record with no allowances, and gave every finding a cause. The classes are model-labelled.

**No confirmed lease was lost, no fragment gave one address to two phones, and no packet looped.** Five findings of 1,451 were the router's, from three causes. Two of those are mended.

## The runs

There were 22 recordings of 21 daemons, 66 minutes in all, each run once. They used the [audit's](independent-check.md) district and phones, and the recorder and checker
of its [record with no allowances](independent-check.md#a-record-with-no-allowances-at-8232c2a). The checker was not changed, and still caught all 14 of its planted faults.
Two acts are new. In `flicker` all power fails four times, each 0.5 to 6 s after it came back. In `brownout` a random third loses power six times over.

| Seed | Commit | Pool, lease, most delay of a link | Acts |
|---|---|---|---|
| 91001 | 317f7ce8 | /17, 300 s, 24 ms | rift, crash, blackout |
| 91002 | 317f7ce8 | /21, 40 s | crash, blackout, dawn, split, ferry |
| 91003 | 317f7ce8 | /17, 120 s, 8 ms | relics, mayhem, dawn, commute |
| 91004 | 317f7ce8 | /21, 40 s | exhume, fidget-split, rift |
| 91005 | 317f7ce8 | /17, 40 s | gale, sneak, ferry, relaunch |
| 91007 | 317f7ce8 | /24, 40 s | split, mayhem, blackout, fidget-stall |
| 91008 | 317f7ce8 | /17, 60 s, 24 ms | dawn, rift, blackout, dawn, relics |
| 91009 | 317f7ce8 | /24, 40 s | clash, desert, ferry |
| 91010 | d0eb9ac0 | /17, 40 s, 12 ms | revisit, fidget-relaunch, crash, restart |
| 91011 | d0eb9ac0 | /24, 40 s | split, mayhem, blackout, fidget-stall, revisit |
| 91012 | d0eb9ac0 | /17, 300 s, twice the phones | ferry, split, blackout, crash, pause |
| 91013 | d0eb9ac0 | /24, 40 s | rift, dawn, commute, ferry, gale |
| 91014 | d5621b6b | /17, 120 s | flicker, brownout, flicker, crash |
| 91016 | d5621b6b | /21, 40 s | brownout, flicker, nap, deaf |
| 91017 | d5621b6b | /24, 40 s, plain routes | split, crash, ferry, blackout, flap |
| 91018 | d5621b6b | /17, 60 s, 16 ms | exhume, brownout, sneak |
| 91019 | d5621b6b | /24, 40 s | flicker, fidget-gale, dawn, relics |
| 91020 | d5621b6b | /17, 300 s, 24 ms | calm, fidget, restart, mayhem |
| 91021 | 62d33bdb | /24, 40 s | fidget-stall, revisit, crash, blackout |
| 91022 | 62d33bdb | /17, 120 s, 24 ms | rift, dawn, ferry, mayhem, brownout |
| 91023 | 313ea75e | /24, 40 s | split, relics, commute, fidget-split |
| 91024 | 313ea75e | /17, 300 s, 12 ms | gale, sneak, flicker, relaunch |

Three earlier starts are left out: the audit's access point failed on the new order to isolate stations. The machine was busy, but held the phones up for 0.2 s at most, and no finding is put down to it.

| Check | Broke | Of | With 0.4.0, in other runs |
|---|---|---|---|
| A lease outlives its granter, where a router that had it stayed up or all are back | 0 | 73,696 | 0 of 21,708 |
| The same, with those where its whole side had lost power | 789 | 86,537 | |
| A lease is known in 5 s | 93 | 655,575 | 50 of 822,047 |
| A lease with no rival is kept | 62 | 13,063 | 78 of 16,700 |
| It is kept in a small fragment | 58 | 2,709 | |
| One fragment grants an address once | 1 | 13,591 | 0 of 17,452 |
| A phone is reached in 2 s | 4 | 75,036 | |
| Tables say where it is | 3 | 432,949 | 42 of 582,793 |
| A packet does not loop | 0 | 4,241,227 | 7 of 5,307,764 |
| A duplicate ends in 10 s | 0 | 115 | 0 of 142 |

## Every finding

A finding is one lease at one router, or one ACK, stay or deauthentication, under one check. So one event can count many times.
A script gave most their cause from the record's own evidence, by rules that came from traces by hand. What fitted no rule was traced by hand.

| Count | Class | Cause |
|---|---|---|
| 833 | [Limit](../docs/promises.md#limits) | A side lost power, and no disk in its reach had the lease or its last renewal |
| 152 | Limit | The lease was granted or renewed beyond the cut. The phone then sent DISCOVER, or was renewed as tentative. |
| 150 | Limit | Every router had been off, so a claim ran long, by less than its length. All were in `flicker`. |
| 129 | [Bound](../docs/table.md#time) | A prefix was advertised from a recalled claim, and outlasted the true one by 6 s at most. These are all 93 that were not "known in 5 s". |
| 26 | Limit | A lone router started with an old or empty disk |
| 23 | Limit | A phone named an address whose owner was out of reach, and got it tentatively |
| 10 | Bound | A phone lost to a rival that had renumbered across the split |
| 15 | Limit | One address on both sides (5), on credit while another phone was granted it (3), a declined address that another phone named (2), and one each of: a full share, two firm leases in a small fragment, a tentative rival's location at a merge, a return while still listed, a confirmation just as a cut was made |
| 64 | Withdrawn rule | A phone [released](releases.md) a firm lease, and got it back as firm in a small fragment |
| 24 | Withdrawn rule | A phone lost a conflict to a lease that had been released |
| 11 | Withdrawn rule | A sleeper whose place was in doubt was made to associate again |
| 8 | The checker | It knows no rival whose ACK went unheard (3), and lets no small fragment refuse a tentative loser (3). It took a winner that got its own address back, after a NAK during a merge, for a second grant (2). |
| 1 | The rig | Its power cut is `--clean`, which left an uplink unguarded while the next router still forwarded |
| 5 | The router | [Below](#the-routers-own) |

**The three kinds that were never traced** all came again, and none was a loss.

- *Missing after a power cut.* In all 789 looks every router had lost power, and the granter was still off (403) or had run for under 1.3 s (386). The script would have taken it for a loss
  if the granter was on that side, or the phone had been hosted there for 0.5 s, or the owner there had known it for 31 s, or it was still missing 7 s after the granter's return. The record does not name the witness.
- *Ended early.* Of 62, 53 were phones that sent DISCOVER where their lease was unknown, eight lost to a released lease, and one found a full share.
- *Not kept in a small fragment.* Of 58, 52 sent DISCOVER where their lease was unknown. Two were IPv6-only phones whose prefix was another's there. It is withdrawn at once, where IPv4 would get no answer; the phone renumbers either way.

**What the release rule costs.** A phone that has released still wins a conflict. In a /24 that had filled up, one that lost so had no address for 36 s (seed 91013).

## The router's own

| Findings | What happened | Cause | Now |
|---|---|---|---|
| 3 | With no fault nearby, two routers took a phone's route from each other five times a second, for 3 s (seed 91007) | By reading: the address had just been reused, and only the old router still had the last holder's spent claim. It took each location for that holder's. | f2ac77c8 had mended it meanwhile. It did not come again in 14 recordings. |
| 1 | A sleeper got nothing for 9 s, until a merge, after its lone router restarted with an old disk (seed 91019) | Credit ran from the association, [on the argument](bugs/sleeper-on-credit-in-a-restart.md) that an older one has been renewed here. But that disk was lost. 0.4.0 has the same rule. | 313ea75e: credit runs from the daemon's start too. An act aimed at it lost the packets of 8 sleepers before, and of none after. |
| 1 | At a merge, a router that still listed a phone 25 s after it had left took its route for 0.2 s (seed 91005) | The phone's side had lost power, so its clock was behind. The other side's last sighting then looked later than the phone's location. | Not changed, and it has no test. The phone's router asks it and takes the route back, well within the merge's 10 s. |

The audit's access point gives no time of association, so there the second needs no long stay. With hostapd it takes one of over a lease length, as in its unit test.

## Tables that differed after a valid run

Two routers' tables once differed at the end of `rush` on 1,200 processes, and once with 0.2.0. Neither text was kept, so what follows is a cause that fits, and no proof that it was theirs.

**The check could do it.** The lab stopped listening to real daemons at the end, and then asked for their tables, which takes up to 3 s on a full machine. Phones went on renewing.
The check excused a renewal that was on no record, but each renewal also repeats the location. When that reached a table first, the claims were equal, the locations were not, and nothing excused it.

| Experiment | Result |
|---|---|
| How often a location overtakes its renewal: 0.4.0 in the simulator, 200 routers | 139 of 116,264 arrivals, all during downloads |
| Whether a repeated location can take over 5 s: the 240 routers along that district's longest path, 51 hops, in the simulator | It took 2.04 s at most. This guess was wrong. |
| 60 or 100 processes, some slowed or on four cores | No failure. The renewal always came first. |
| Those 240 as processes, with 100 renewals a second, on a busy machine | `tables_equal` broke in 4 runs of 8, for 8 addresses. Each had equal claims, and a location that was repeated at the end. |
| The same with the fix, in turn with those | It held in 7 of 7. |

**The fix** (b880ddd4) keeps each daemon's record open until its table is dumped, so all that a table shows is on record, and the usual rule for news applies. The excuse for renewals is gone.
A daemon holds events back for up to 0.1 s, so the lab waits that long, and asks it one more question first. No experiment showed a difference that lasted.

## Not covered

- A kill keeps the page cache, so no unsynced write was lost.
- Slow or full links, slowed routers, a change of key, and 1,200 routers.
- The code changed while it was recorded. Only the last two runs have every fix above.
