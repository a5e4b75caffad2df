# A record of real daemons with the new exits

A tester (a model), who wrote none of the router, ran [the audit](../tests/audit/promises.md) on fresh seeds, and the earlier testers' scripts.
Some runs had further acts: long splits, paused borders, three blackouts in a row, wiped routers, and all 21 daemons on one core. The machine had other work, with a load of 70 to 140 on 32 cores.
The tester read a sample of each check's findings, and not all of them.

## The audit

| Commit | Held | Broken | Void |
|---|---|---|---|
| 7f93b176 | 0 | 4 | 1 |
| b6377695 | 0 | 1 | 0 |
| 02de919e | 0 | 1 | 1 |
| 552fe15d | 0 | 3 | 0 |
| 31da9b77 | 0 | 3 | 1 |

No daemon crashed, no fragment granted an address twice, no loop lasted 1 s, and no guard or order failed. These broke:

| What | How often | Cause |
|---|---|---|
| A lost TCP connection hangs for 41 to 66 s. | Up to 10 in each long run with NAT | Mostly, its router lost power with its exit, so nobody knows the exit. The 10 s in which no border claims it seem to begin again at each roam, and a split or a dead provider stops them. One border's reboot is enough, if the phone stood there and then walks. |
| A call stays away for over 5 s after its provider is back. | 12 to 47 in each run with short outages | Its border stays `doubtful` for 27 s. |
| Tours are lost for half a second, 10 s into a border's pause. | 8 pauses of 9 | By reading, the way to it ends then, and it stays a stop until its probes have failed. It had been seen once, and now has an expected failure. |
| A prefix outlasts its lease by the length of a power cut. | Each run in which a side of a split lost power | A [stated limit](../docs/promises.md#limits). |

With 1,360 residents and all daemons on one core, the phones themselves ran up to 5 s late, and hundreds of deadlines broke. One router lacked leases 5.5 s after its start.
Two phones that had sent from others' addresses were deauthenticated while they had leases of their own. The late phones may explain that, but it was not proved.
With half as many residents, and other acts, the run was void, and nothing broke.

### Findings that were the audit's own

Each is still reported, since no check was loosened.

- A SYN that is repeated by a second border counts as a move.
- TCP's backoff can miss the time between two faults, and the two then count as one hang.
- A phone that names a released address gets it tentatively, and `large_is_firm` has no allowance for that.
- A router that starts alone from an old disk lacks later admissions, so their phones are captive there.
- A revoked router that was off for most of `enrol` dropped the admissions of those that it did not know as members. At first that looked like lost records. Every other router had them all.

## The earlier testers' scripts

At 7f93b176, 296 of 317 held. Their routers' files got `dns`, `isolate_phones = false`, `unsigned_orders` and a hostapd file with `ap_isolate=1`, and their bundles no empty settings.

| Scripts | Why they broke or stopped | The copy |
|---|---|---|
| `second_loss_ends_a_call_at_once`, `call_moves_after_an_early_discover`, `lampposts_nat_key_resets_a_connection` | A call may now move. | It must be back within 5 s. All hold. |
| `hang_begins_again_at_a_reconnection` | It took a call that had moved for one that hung. | No silence may last 40 s. It holds. |
| `promoted_during_a_merge` | A lapsed address rests for 3 minutes. | The new phones name their addresses by INIT-REBOOT. It holds. |
| `k3_old_lease_returns`, `history_names_a_phone_through_a_pause` | The same | None |
| `new_address_while_stopped`, `history_wrong_name`, and two of leases after an outage | They were [replaced before](replaced-cases.md). | The first holds. The others were not made again. |
| `carriers_error_is_lost`, `uplink_by_464xlat_carries_nothing` | Known issues | Both hold at 528c2476. |
| `long_datagrams_vanish_at_the_phone`, `merged_packets_hold_up_a_call`, `roam_across_babeld`, `ftp_login_breaks_at_a_roam` | Known issues, or stated in the manual | |
| `two_phones_with_one_port`, `call_behind_one_border_never_connects` | They were in no list. | Expected failures, in `test_public_ports.py` |
| `k16_far_clone` | Over hops of 300 ms, the clones' route last moves at 12.1 s, in 4 runs of 4. One run of 0.5.1 had 9.7 s. | None. Slow links extend that deadline. |
| `restart_faint_neighbours` | One start of 13 took 8.7 s, and the others under 4 s, as 0.5.1's do. | Not traced |

At 528c2476 `new_phone_inherits_an_exit` stopped, since its addresses were still resting. It holds if it waits 10 s longer for them. No second reader has checked these copies.

## Two changes to tests, read a second time

| Change | Verdict |
|---|---|
| f0cc8065: no prod opens a connection of the lab's phones. | Stricter. A prod had turned a connection that was still opening into an open one, which ended its tries and so hid a late start. It has no test of its own, and Linux would answer such a segment with a reset. |
| 8f7e71d4: the audit takes no tentative lease for the time left of a firm one. | As strict, but for one kind of ACK: it took 2.5 s or more, and its length fits both. That no longer proves a firm lease to `renews_firm`, `firm_not_revoked` or `on_trust`. Nobody outside could tell, and the firm lease's own ACK still binds every router that must know it. Its test fails without the change, and has both sides. |

## The last record

At 31da9b77, twelve TCP connections of walking phones hung for 41 to 63 s after a blackout. The early reset then needed a phone with no location, which a walker has at its second router.
It now needs only a router that has just booted. No record has been made since. One call also failed to go back after its side of a split had lost power (audit seed 710060), which is not traced.
