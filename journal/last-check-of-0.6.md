# The last check of 0.6

A tester (a model), who wrote none of the router, ran the earlier testers' scripts on real daemons, and recorded phones while routers failed under load.
That was done at 3797d3bf, in part at ebb6bfe6, and again on the final daemon, 215cf77f. One [later fix](bugs/promotion-beside-a-released-claim.md), for leases of under 3 minutes, was not part of it. The machine's load was 40 to 105 on 32 cores.

**It is not clean. The final daemon lost one firm lease, and granted its address again.** That is a known issue, and is not fixed.
No daemon crashed, no loop lasted 1 s, and no record shows two phones with leases using one address at once.

## The record under faults

Each run of [the audit](../tests/audit/promises.md) had 21 daemons and a fresh seed. Between them, the final runs had all its acts, and further ones: routers wiped in turn,
borders' daemons stopped or paused, three blackouts in a row, two minutes at a sixth of a processor with splits, and two minutes of full links with crashes.

| Commit | Seeds | Held | Broken | Void |
|---|---|---|---|---|
| 3797d3bf | 1212002, 1212003, 1212010, 1212012, 1212014 | 0 | 4 | 1 |
| ebb6bfe6 | 1212020 | 0 | 1 | 0 |
| 215cf77f | 1352002 to 1352014, of which five had NAT | 0 | 7 | 0 |

Two of the final runs, and the void one, broke only `large_is_firm`. The tester read a sample of each check's findings, and not all of them.

| Find | Where | State |
|---|---|---|
| **A firm lease was ended with 250 s left, and its address granted again.** A phone asked for one address, crossed a new split, and got a firm lease on another. The first router's tentative grant came a second later, unheard. The phone left. After the merge a rival named the firm address, and the challenge took the later grant for proof that the phone had moved on. | Final, 1352004 | Open. `unheard-later-grant-ends-a-firm-lease` breaks on 20 seeds of 20, and holds without the unheard request. |
| Two confirmed admissions were lost when their router was wiped 0.13 s later. | 1212010 | [Fixed](bugs/order-on-one-disk.md) by e11ed979. The tester's own test failed before it, and passed after. |
| A new phone's call has no answer for 11 s if it begins just after its border's daemon stops. | 1212020; final, 1352006 | Open. A script showed it after a stop, a kill and a pause. The simulator did not, so it has no test. |
| A UDP flow that began as its border lost power had no answer in its 3.5 s. | 1212020 | Not traced |
| A UDP flow changed its border twice in the 4 s after a blackout. | 1212002 | Not traced |
| Packets were lost for up to 2.6 s after a cut, among slowed daemons or flapping links. | 1212014; final, 1352002 | Not traced |
| A download hung for over 50 s after its phone walked across a split. | Final, 1352002 | It looks like the known issue of a phone that only listens. |
| A call that began just before a walk across a split changed its border at the merge. | Final, 1352008 | It went back to its first border, which may never have answered it. Not traced further. |
| Flows lost one to three packets beside a stopped border or on full links. | Four runs | Not traced |

The rest was [seen before](record-of-0.6.md). A prefix outlasts its lease by the length of a power cut, which is a stated limit. Phones are captive at a revoked router, and at one that starts alone from an old disk.
`large_is_firm` broke one to seven times in every run. The one finding that was traced was for an address that two phones named at once, which the promises allow.

Two other recorders ran at 3797d3bf and on the final daemon, with like results. These are the final daemon's:

| Run | Result |
|---|---|
| Ten minutes with 28 faults on 16 routers, 13 of them blackouts that drop unsynced writes | No lease was lacking or misplaced in 51,378 looks, and no address was shared. None of 1,924 arrivals away from a fault took over 2 s. Five phones were deauthenticated within 7 s of a blackout's end, presumably as sleepers. |
| Five overloads of 100 s, with 600 phones: pauses, 48 kbit/s, 1% of a processor, 65% loss and slow disks | Tables and routes were right 12 s after each, and no address was shared. ACKs took up to 58 s. Seven leases ran out, on the thin links and the slow disks, and one phone was deauthenticated. |

## The earlier testers' scripts

| Commit | Ran | Held | Broken | No verdict |
|---|---|---|---|---|
| 3797d3bf | 326 | 313 | 7 | 6 |
| ebb6bfe6 | 127 | 123 | 0 | 4 |
| 215cf77f | 326 | 314 | 6 | 6 |

The first two rows count the last run of each script, after its copy was adapted. Three were run again unchanged at 3797d3bf, and then held: two could not fill their tables in time,
and `big_border_restart` had a gap of 2.0 s at a load of 102. On the final daemon each ran once.

| Scripts that do not hold on the final daemon | Class |
|---|---|
| `two_phones_with_one_port`, `call_behind_one_border_never_connects`, `long_datagrams_vanish_at_the_phone`, `merged_packets_hold_up_a_call`, `roam_across_babeld` | Known issues |
| `ftp_login_breaks_at_a_roam` | Stated in the manual |
| `history_wrong_name`, and two of leases after an outage | [Replaced before](replaced-cases.md) |
| `no_way_back_by_a_switch`, `going_back_loses_signed_bans` | They need 0.4.0, whose support has ended. |
| `older_kernel_sends_no_errors` | It needs a kernel image that was not at hand. |

`history_fills_the_disk` showed that [a lease file which had filled its disk never shrank](bugs/full-lease-file-never-shrinks.md). That is mended in part.
It held on the final daemon, but that run reached only 6,300 leases, and the fault took 9,000.

The copies have [the earlier changes](record-of-0.6.md#the-earlier-testers-scripts), and these. No second reader has checked them.

| Script | Change |
|---|---|
| `k3_old_lease_returns`, `history_names_a_phone_through_a_pause`, `restore_prolongs_a_lease` | A lapsed address rests, so the next phone names it by INIT-REBOOT. |
| `new_phone_inherits_an_exit` | It waits out the rest of 3 minutes. |
| `listening_call_moves` | It first drains an answer that a replay brought twice. |
| `update_that_exits_0_never_goes_back` | Its faulty program calls itself 0.6.0. |
| `ban_during_a_change_of_operator_key` | `ban` may exit 1 while no second router will save the order. |

**Not run:** the scripts' controls, the folders of 0.2.0's faults, the recorder that takes no allowances, and any record with plain routes, mixed releases, delayed links or over 21 daemons.

## Packages, old formats, the explorer and the fuzzers

A tester (a model) who wrote none of the daemon ran these. It then made two small fixes itself, which nobody else has read.

| On the final daemon, 215cf77f | Result |
|---|---|
| `./demo` in a fresh clone, on a loaded machine | Every promise held on real processes, and the run was not void. It missed three targets: 18.6 MB of memory against 11, 2.8% of a core against 2%, and 209 MB of writes a day against 25. |
| `./test boot`; `openwrt`; `arm64` | 1 of 1; 15 of 15; 1,394 passed and 26 skipped |
| The explorer | [33 of 27,500 fresh seeds](explorer.md#the-final-daemon-of-06) failed, with four new kinds. Twelve were not traced. The other 22,500 were not run, for lack of time. |
| The 11 fuzzers, on fresh seeds | Each had two minutes of processor time or more, and found nothing. |

These ran an hour before the final daemon, at or just after 3797d3bf:

- **The BPF programs did not load on big-endian MIPS,** so five tests of `openwrt` failed. clang had dropped a bound that the verifier needs (fixed in 44c64f3a). CI never loads that object, so only `./test openwrt` can show such a fault.
- The Debian package was installed outside the checkout, on four routers with two borders. A TCP connection outlasted ten roams, and another a crash and a restart. `report`, `show`, `history` and `set` gave right answers, and refused bad input. `top` ran with no radio, so it had no rates.
- `history` refused a time that ended in UTC, and `set` refused spaces round its `=` (fixed in 2e9f77bf).
- Of 69 variants of the configuration, the keys and a bundle's settings, 55 were accepted. The others were refused with their cause.
- The tests of old data passed: lease files of 0.1.0 to 0.4.0, each file of 0.3.0's state but `switched`, and whole folders of 0.4.0, 0.5.0 and 0.5.1. So did the 12 tests of the switch from 0.5.1.
