# Cases and tests that were replaced

A second reader (a model), who wrote none of the changes, checked whether each replacement is as strict as what it replaced.

## Three of the operator tester's scripts

Each stops in its set-up, for the reason given, and so gives no verdict. The copies ran on real daemons at e0cd50e.

| Script of | Why it stops | Its copy | The project's test |
|---|---|---|---|
| N11, a grown pool | `switch` refuses while 3 of 6 routers are out of reach. | With `--force`, none of 210 phones shared an address, in 3 runs of 3. | `GrownPool.TheAbsentRoutersOldArcIsLeftAloneThroughARestart` is stricter: any grant from the absent arc fails it. But it has one core and a prepared disk, with no switch or merge. |
| N20, an old management address | Two routers with one id part by themselves. | One router ran first, and changed its id before the other started. Each address then led to its own router, in 1 run. | `test_an_id_that_changes_between_runs_takes_its_address_with_it` is as strict: the old address must go. |
| N41, the wrong phone in `history` | The pool's only address waits 3 minutes while its owner is cut off. | After 190 s the second phone got it. `history` named nobody for that time, and said that it was in doubt, in 1 run. | `test_a_keeper_that_was_cut_off_or_paused_says_so` is stricter: any certain answer for the cut fails it, with no second phone needed. |

An earlier copy of N20's script timed out at an address that `routers` listed. The likely cause is a known issue, which a further run showed: an id that was given up stays there as down.

## Tests and checks that changed after 984177e

| Change | Verdict | What was done |
|---|---|---|
| `lease_saved` [excuses a long exchange](bugs/check-long-exchange-beside-a-rival.md) | Weaker. It also passed a duplicate within one fragment. | It now asks for a split. The seed that showed the check's fault still holds. |
| The simulator's access points [date a station to 0.1 s](bugs/listed-time-is-early.md) | Easier input, but what the daemon's ten readings give. It omits their jitter and the 0.9 s that they take; `RereadList` has the latter. | Two sightings within 0.1 s had no test left. They have an expected failure now. |
| [`merge-among-slow-routers`](bugs/long-split-among-slow-routers.md) passes on seed 2 | Weaker. It had tried seeds 2 to 11, and seed 3 still breaks `roam_reached`, before the merge. | The other nine must hold, and seed 3 is an expected failure. |
| The release in `ShortStall` comes at the end of the stall | Other timing, on more stalls | The old timing is a test again, and passes. |
| The model and `LastAddress` meet their routers 2 s earlier | As strict. They would otherwise borrow less. | |
| The router with an unlike change has an unrelated key | As strict. The forced switch of seven routers has the shared key. | |
| An abandoned location [comes back under any running claim](bugs/long-stay-sleeper-is-retired.md) | Read by that fix's tester (a model). The old assertion required the fault, and the new one is as strict for the new rule. | |

The other changes take away a mark, add cases or move code.

## Tests and checks that changed for 0.5

The reader was a model that wrote none of the changes. It read the differences from 81da8e1, and not only the authors' lists.
Of the rewritten tests of history, holds and the border's firewall it compared mostly the names. *Withdrawn* means that the design no longer promises what the test asked for.

### Checkers

| Change | Why | Verdict |
|---|---|---|
| `address_kept` allows one deauthentication of a sleeper in [four situations](../docs/promises.md#allowances) | Routers no longer date a phone to 0.1 s. | Looser, by the design's rule. Each situation has a hand-made record on both sides of its bound; the reader added two. `found-clock-lags-over-slow-hops` and `found-sleeper-roams-twice-over-a-slow-link` pass only by it. |
| A sleeper with a lost claim may be thrown off again, at gaps that double | The same | Looser, by the design's rule. The check does not end this when the lost claim runs out. |
| A RELEASE ends no claim, in the lab, the audit and the model | Withdrawn | Looser: a released lease now excuses a refusal or a full pool until it runs out. Neither the lab nor the audit checks that delivery stops; a unit test and the real DHCP clients' test do. |
| A claim that turns from recalled to running is news, on which routers may differ for 5 s | It changes the claim's rank. | Looser by the allowance that a promotion already had. |
| `may_be_full` lost its branch for declines; a share leaves out smaller pools' broadcast addresses | The branch never ran. Those addresses are not handed out. | As strict. |
| The audit's `may_be_full` counts no time toward a rest while a whole fragment is off | It failed a right answer after a power cut. | Looser by that time alone, and tried on both sides. It does not ask whether any disk survived. |
| `tables_equal` lost `renewed_after_end` | Events are now recorded up to each dump. | As strict. Late news must be on record, though at any router. |
| `miss` beside `violate` | Void runs | It excused two routers that name different winners, and a refusal that none reported. Both fail a void run again. An outage that never ends is still only a miss. |
| `connection_kept` | New | It can fail: `walk-between-providers` does. It does not check that a connection whose border is lost is ended. |
| The model's `without_fresh_nonce` and `without_consultation` | They used releases. | As strict. Each has a search with the same bounds that holds. |

### The test runner

| Change | Verdict |
|---|---|
| A void run is counted apart, and no longer fails `./test` | Looser, as was intended. Nothing bounds how many are void, and the audit's deadlines have no twin in the simulator. `./test timing` is as strict as before, but only if someone runs it. |
| Stages, scenarios and broken routers | None is gone. All 29 broken routers were caught; five breaks follow their code. |
| Fuzzers and property tests have fixed seeds | More runs than 20 s gave, but the same ones each time. |
| `sanitized` is built by clang++ | As strict. GCC's sanitizers no longer run. |
| clang-tidy skips system headers and other platforms' checks, and remembers passes | As strict here. With a pass remembered, it found faults that were planted in a header and in the source. |
| `tests/last-release` moved to 0.4.0 | A folder with 0.3.0's objects could look up to date. It is now emptied. |
| The cross-built `example_configuration` expects qemu-user's error | Looser: the check of routing rules is not reached there. |

### Tests, scenarios and cases

| What went or changed | Why | In its place | Verdict |
|---|---|---|---|
| Four blackouts after a dead lease from a file of 0.3.0 | They passed in 0.4.0, and fail now. | Nothing | **Looser.** They are back as `UpgradeExpectedToFail.*`, with a fifth on today's files, and are a known issue. |
| `named-address-once-a-former-owner-is-back` left the real daemons | It met an open bug in 6 runs of 17. | The same with a mended link for a start | **Looser.** It still runs in the simulator, and the bug has its expected failure. |
| `absent-loser` is 4 s later | It assumed that two sides' clocks start within 1.4 s. | | As strict. The old timing passes in the simulator, as `absent-loser-of-an-early-grant`. |
| Seed 3 of the crowd among slow routers | It no longer fails. | Seed 19 is expected to fail, and 3 must hold. | As strict. `ten-routers-never-at-once` likewise tries 20 seeds for its failure. |
| That a release stands; lengthened claims | Withdrawn | The same stalls with a DECLINE; `Releases.*` | As strict for a DECLINE. |
| `full-pool`, `residents-left-unserved`, `released-lease-on-a-disk` | They freed addresses by releases. | Expiry; no reuse | As strict. |
| `firm-loser-gets-a-second-address` | The same | 6 phones that name addresses, for 39 | A smaller load with the same expectations. Its broken router is caught. |
| An abandoned location comes back | Withdrawn | Retirement is final. | As strict. |
| `RereadList`, contests, and clearing in `Associations` | Withdrawn | `CoarseList`, `Recall`; phones that obey a deauthentication | As strict on the route. They allow one reconnection. |
| Messages that are cut short | Trailing fields take defaults. | Cuts inside a field | As strict. |
| `Stream.NumbersWrap` | Numbers have 32 bits. | The receiver alone at the wrap | Looser: no sender wraps. |
| A location's tag in `Codec.EveryRunSurvivesTheWire` | New | | Its line could never run. It does now. |
| Every `netlink` case, and `lags` | Withdrawn | `test_phones_take_a_new_way_out_while_the_kernel_is_busy` | As strict for phones. It read a route that names no neighbour any more, and now watches packets. |
| A lamppost's own refusals and firewall | Withdrawn | The same on a border | As strict there. |
| `border.nft`, an idle link with no gateway, `Conversation`, `MarkedRoute` | Withdrawn | `test_border_firewall.py`, `test_way_out.py` | As strict, but a public LAN with no firewall is now tried only behind a plain route, and not a rule. |
| Certainty in `history`, with the operator tester's eight cases and the load tester's desk | Withdrawn | Leases, gaps and routers out of reach | As strict for the new rule. None runs under load. |
| Copying a backup over live files | Withdrawn | `test_restore.py` | As strict. The full disk had no successor, and has one now. |
| Keys by a switch; edits after `--stage`, with the operator tester's two cases | Withdrawn | `test_hold.py` | As strict. |
| Missed, undone and unlike switches; counts of crashes | Moved to virtual time | `Switchover.*`, `HoldTest.*` | The same histories, but most no longer on real daemons. |
| The upgrade from 0.3.0, and the way back | Withdrawn | The same with 0.4.0 | As strict. No test then read a lease file that 0.3.0 wrote; `test_old_disks.py` now does. |
| Three system tests wait for a state that they read once | They raced. | | As strict: none had a deadline. |
| The quiet WPA3 phone's stale entry comes from a release | A restarted router now clears it. | | As strict: the same 0.1 s, and one connection. It no longer waits for packets at the other router first. |
| The promise tester's IPv6-only sleeper, which must not be thrown off for a prefix that it gave up across a split | Withdrawn: a sleeper with a lost lease beside a won one is made to reconnect | `sleeper-on-a-lost-lease-that-looks-older`, `AddressKept.LetsASleeperBeThrownOffAtGrowingGapsForAnotherClaimThatHasLost` | Looser by that one deauthentication. The operator's tester saw the phone back in 0.3 s, with the same address. |
| The audit's `may_be_thrown_off` | It lacked the rule that a sleeper in doubt is made to reconnect, and failed a run for two that met it. | `asked_where_it_is`, with ten hand-made records | A third reader found three ways in which it was wider than the rule. They were closed, and one was then reopened for a start of the phone's own router, as the lab has it; nobody has read that. A sleeper with a lost lease may be thrown off every 10 s, where the gaps should double. |

## Tests and checks that changed with exits, records and OpenWrt's packages

Another model, which wrote none of them, read the differences from 33b59a2a. Of the unit tests of borders, bans and records it compared only the names. Nobody else has read its own changes, each of which is stricter.

### Checkers

| Change | Verdict | What was done |
|---|---|---|
| The audit takes a claim for a rival during its 2 s margin | **Looser than need be.** Only a table's holder needed it, but it excused a NAK or a deauthentication too. Routers did send that NAK. | A renewal now [outwaits the margin](limits-of-leases.md#a-finding-in-a-leases-margin), which excuses no refusal. The holder's allowance stays: to rank such a claim lower would let a tentative lease beat a running firm one. |
| The model's invariant 2 allowed a shorter lease after a crossed renewal | **Looser than need be.** It applied to every search and every phone, and no search of the suite needed it. | It is gone, and all searches hold. The one that meets the limit is an expected failure. |
| `connection_kept` excuses a reset after a provider's outage | **Looser than the design.** An outage of any length was enough, where connections must wait for 30 s. | It must last 30 s. Of 400 seeds of `explore --exits`, that failed one more, whose reset needs no outage at all: `call-leaves-a-dying-router-while-its-border-is-paused`. |
| Its other excuses: a border's loss of power, the last border in reach, and a visit of under 2 s across a split | The first is as before. The others are narrow, and in the promise. It is stricter in all: an excuse lapses once the connection works again, and a hang fails it. | |
| `roam_reached` lets a probe wait for its own exit, and owes none through a dead provider | Looser only behind NAT, by the design's rule. Both sides of its deadline are tested. | |
| The explorer draws no NAT for a district that begins in pieces | It avoids a limit, and the check still fails there. But no other fault of exits can be found in such a district. | |
| The rigs' cuts stop phones' packets again; the audit traces wrapped probes | Stricter | |
| The audit's hostapd gives `connected_time` | Easier input, but the real one gives it. | |
| The audit asks for no withdrawal of a prefix that the phone got again | The old check was wrong: it asked routers to withdraw a prefix in use. | |
| The lab waits past 90 s for routers that are still starting, and reads a router's memory only once its program is loaded | The first is easier set-up, for runs that start so slowly. The second had counted the lab's own memory. | |

### Tests and scenarios

| What went or changed | Verdict |
|---|---|
| Two expected failures among slow routers got other seeds, and one a larger crowd | They hide nothing, since the bugs stay listed. But one had already moved to another seed again, so each now tries up to twelve. The rarer then took six minutes. The old seed 19 holds with 36,000 phones. |
| `last-addresses-behind-slow-links` has two residents fewer | As strict: as many addresses are left. |
| Two flows wait 40 s to move to another border, for 30 | Withdrawn: an old flow must now stay for 30 s. The first other source must still be the spare's NAT. |
| A guard cannot be removed while no daemon runs | **Looser:** a bug became a stated limit with no fix. The new test requires the hole, as the expected failure did, and also that a start closes it. The reader added that a phone then reaches no server beyond that router. |
| An `onlink` route by the gateway's address, on a border with phones | **Looser:** one case that passed is now refused, with an upgrade step. The refusal and its remedy are tested. |
| The election's 23 unit tests, and four on real daemons | Withdrawn. Their successors judge by a download's survival, and bound a failover to 2 s, which is stricter. |
| A spare border gets an `uplink_check` when the IPv6 prefix moves to it | Looser, by the design's rule, with an upgrade step. |
| `UpgradeAndBlackout`, `EarlierDecline`, a smaller pool's broadcast address, `walk-between-providers`, and five of firewalls and tunnels | Their marks went. As strict or stricter. |
| `Notices.*` and `BanList.*` | Each has a successor under `Records` or `BanRecords`. |
| A download stands still after `unadmit`, but for 100 kB | The first form was wrong: packets to a captive phone are delivered. |
| The syntax check for OpenWrt's SDK | Stricter: the suite builds and runs against musl. Nothing tries a later fmt. |
| `arm64` runs only if named; cross builds leave out the endurance test; clang has no `-Wshadow` | **Looser.** CI no longer builds for arm64. |

## The portal, as an operator and a visitor meet it

The same reader ran twelve real daemons with two borders, on links of 2 Mbit/s.

| Trial | Result |
|---|---|
| Three phones walk past every lamppost, one with a download, after a split and with a router that had been off | Every page and every answer of the API was right. A ban from across the split held against an admission. |
| Dead uplinks; empty disks; files that were cut short; 200 admissions in a second | Nothing was lost. |
| 45 admissions and an `unadmit`, and then every daemon is killed | **12 were lost, and the ended one came back.** [Fixed](records.md); none is lost now. |
| Both sides of a split change one admission | An `unadmit` lost to an earlier extension, and a day's admission to an earlier year's that had been ended. Both follow the rule, which the manual now states. |
| No border with IPv6 is in reach | The portal's API answers only over IPv4. |

## Tests and checks that changed after that reading

Another reader (a model), who wrote none of them, read the diffs and ran nothing.

| What went or changed | Verdict |
|---|---|
| `ipv6.deprecated` skips a loser that gets the same address again | The old one was wrong: it demanded that a current prefix be withdrawn. As strict for every renumbering. |
| `call-begins-behind-a-restarting-router` has 9 routers, for 77 | As strict: three restarts must break the same check. The old one was not wrong, but is reported to hold on 20 seeds. It was not kept as a passing scenario. |
| The model's exception for a crossed renewal; the audit's excuse for a refusal in a margin | Both excused too much. Stricter. |
| `connection_kept` excuses a reset only after 30 s with no provider | The old one was wrong. Stricter, but **looser in one case:** an outage and a split that adjoin now add up to the 30 s. |
| Two expected failures among slow routers try twelve seeds | **Looser:** one seed in twelve is enough, for a fixed one. The crowd, check and times are the same. |
| The test of a dead uplink polls with DNS questions | Withdrawn: an old flow keeps its exit. As strict, and a new flow's first packet must then take that exit too. |
| An updated router's `switch` is signed | Withdrawn. As strict, and the refusal of an unsigned one is tested. |
| Three expected failures became `found-` scenarios, unchanged | Stricter: they must now hold. |
| A tunnel's set-up replaces a neighbour entry; the store's fuzzer has another seed | As strict: no assertion changed. |

## An idle connection behind a flooded uplink

The flood case of `test_a_lasting_doubt_of_a_living_uplink_ends_no_idle_connection` timed out once. Its last segment had to cross the test's own overflowing queue. In 30 runs, six had not done so after 6 s, and all six arrived once the queue was removed.
The test now removes the queue after it sends. A second reader (a model) found the old test wrong, and the new one as strict about ended connections. It no longer shows delivery during the flood; the case of lost checks still shows delivery during a doubt.

## Tests and checks that changed from 27c2bcd5 to bc806338

Another reader (a model), who wrote none of them, read the diffs. It ran only the two scenarios whose seeds are counted here. The limits for void runs did not change.
What follows **Since** was added by the author of the later change.

| What went or changed | Verdict |
|---|---|
| `named-address-just-after-a-merge` runs only in the simulator | **Looser.** The old test was right: it caught a slower start than 0.4.0's, which the simulator does not charge for. The new expected failure has no merge, and slows its router 80 times, for 40, so it would still fail at 0.4.0's speed. **Since:** still looser. On a full machine it broke at 40, 30 and 20, and held at 15, twice each. So 40 is too near the edge for an idle machine that is twice as fast, and none was at hand. |
| `ferry-on-a-full-channel` tries five seeds | **Looser:** any one of five is enough, for a fixed one. Its probes are lighter too, so seed 1's holding shows nothing about the router. |
| `FairDrop`: a phone that pauses is spared | **Looser.** The rule by flow is withdrawn. But the pause is 800 ms, for 200, and the first 5 s are excused. The rule promises 200 ms and the queue's wait. **Since:** it has that pause, and excuses nothing. It then lost 32 packets of 184: the pause was read in ticks of 17 ms, and could read short. That is fixed. One loss was left, by the rule for a phone that is far ahead, so the phone now ends its burst at its first loss. That loses 14 of 183 without the fix. |
| `replay-takes-the-short-way` has 8 downloads, for 4 | Withdrawn: four no longer move a route, and the old file fails on 20 seeds of 20. As strict: it must still meet its subject, and holds on all 20. |
| `silent-call-crosses-a-split` | As strict: it breaks the same check on 20 seeds of 20. The old one was not wrong, and holds on all 20. It was not kept as a passing scenario. **Since:** it is `phone-crosses-a-split-just-before-it-heals`. |
| `connection_kept` excuses a clone's reset | The old one was wrong by the stated allowance, which its other rules already made. As everywhere, the excuse outlasts the clone's stay. |
| A border that has lost its translations: the old address gets no answer, and the test waits for the daemon to start | Stricter about who sends the reset. The 15 s no longer include the start, so nothing tests a phone that sends during it. **Since:** the phone sends during the start, and the 15 s include it, but for the time in which the daemon waits for a processor. The phone's pauses stop doubling at 2.5 s. Capped at 1 s, it is never reset, and times out. |
| The search for loops in tables takes a detour for one hop, which is always passable | As strict. Probes still show a loop inside one. |
| Six scenarios, two tests of dying links, and a network behind one border lost their marks | Stricter. The last now waits for a ping, also in the case that passed before. |
| Five tests of the portal and exits wait for news to spread | The old ones were wrong to expect it at once. Only the usual timeout bounds it. |
| Shares by phone; a refusal after 30 s; a held router does not listen; a lamppost's MTU error; a flapping link's cost; grouped entries; hostapd's commands; the table's reader; `quick-reroute`; alerts on rates; 255 tunnels run alone | As strict or stricter. |
| 2,050 sampled roams; a budget by link; the summary's targets; longer notice between districts | As strict or stricter. |
| Series across each fault, from 100 routers | More is judged, but **the run is easier:** they make routers notice failures sooner. `--reroute-probes 0` gives the old run. |
| On a shared channel, a light series ends at its next arrival after 3.05 s | **Looser:** a phone that is reached once and lost again is left to the stay series. **Since:** undone. |
| On a shared channel, only half of the sample comes from the busiest 30 s | **Looser:** percentiles cannot be compared with older runs. **Since:** undone. |
| On a shared channel, series start later and pause for 140 ms, and background series send 5 a second | A silence can only read longer. **Looser** otherwise: `roam_lost` has fewer probes to lose, and an outage takes longer to lose its five. **Since:** background series send 20 again, and those roams are left out of `roam_lost` and `roam_doubled`. |

Four rows were added to the [limits](../docs/promises.md#limits), which claim that no router could do better.

| Limit | Verdict |
|---|---|
| A call returns to a stopped daemon | **A choice.** The kernel could hold an unknown flow, as it does for a phone that seems away. That costs only time, and a paused router owes no new flow its 2 s. **Since:** a known issue. |
| A quiet call leaves a dead router while its border is paused | **True only of this design.** The paused kernel knows the flow, and a copy at a neighbour would too. **Since:** marked as a limit of this design. |
| The same, with a rival on the same port | **A bug,** with no test. A MAC address in the wrapping would end it. **Since:** a known issue, `quiet-call-gets-its-rivals-exit`. |
| A hang of over 40 s after a walk into another fragment | A limit. A visit to the border's side looks the same, and must start the 30 s again. |
| A TCP connection is ended early after an unseen visit | A limit only for a router that does not look. One that asked a waiting phone by ARP each second would see it go, and could wait afresh. **Since:** marked as a limit of this design. |

A third reader (a model) read the changes that followed, and ran nothing.

| What changed | Verdict |
|---|---|
| The audit stops a rest's clock at the oldest last ACK before a power cut | The old one was wrong. **Looser than it need be:** that router may have written later, or may not have held the address. It also covered clean stops, which is mended. |
| `FairDrop`'s phone ends its burst at a loss; a phone sends while its border starts | Stricter in one way, but each dropped a case. The old bodies are back beside the new. |
| A former owner behind a router that it never met | The old check was wrong, and the new excuses only that case. The explorer's own file is kept too. |
| A rival that has left; an ACK just before a power cut | Stricter. |

## Tests and checks that changed after e06c406d

Another reader (a model), who wrote none of them, read the diffs. The lab's checks and its limits for void runs did not change.

| What went or changed | Verdict |
|---|---|
| A walker's connection is ended: the phone sends once more at the end | **Looser** than it was first written, since any reset of that segment passes. The silent phone is back beside it, as an expected failure. |
| A connection that began while no daemon ran: the phone's gateway entry is pinned | **Looser,** by a new rule: a new UDP flow within 0.5 s of an unattended ARP request is held, where it used to leave. `test_unseen_roams.py` shows that one whose handshake repeats gets out. |
| The straggler is killed only once it has saved `completed` | **Narrower** than the expected failure that it replaces, which killed it at once. That case is now a stated limit. `ASwitchThatOneRouterMadeAloneSpreadsEvenAfterItsRestart` shows why such a router must go on spreading. |
| A missed update: the test waits for the good one's last wave, and then 30 s, for 10 | **Narrower:** an update that is overtaken before its last wave is not passed on, by the new rule. The 10 s only made a failure cheap, and no time is promised. It is stricter in checking which program runs. |
| `AHelloAloneDoesNotOrderASwitch`; the `Switchover` fixture keeps its labels | As strict. Without them no order would be sent. |
| Five expected failures became scenarios, with the same events | Stricter: they must now hold. |
| A sixth, `found-download-waits-afresh-after-an-unseen-visit`, runs on one seed, where twenty were tried | As strict today: it holds on all twenty. |
| `ferry-on-a-full-channel` has one seed again | Stricter |
| A step beyond the last anchor; the size of a border's map; the lab's estimate of memory | As strict. Each follows a constant. |
| The live map's search; a full lease file; the fuzzers' recording | Stricter |
| The notices file that is too large has 17 MB, for 9 | As strict: it is still 1 MB over the bound. |
| A quiet flow after a merge lost its mark. It has one merge, for five, and waits for the handover, for 2 s | It must now hold, but is **looser** than the expected failure: only the usual timeout bounds the handover, and no flow speaks before it. Not restored. |
| A call of the rig may repeat its first datagram | As strict. Only new tests ask for it. |
| In a city, probes start sooner by their trunks' delay | Stricter: they now arrive before the roam. |
| In a city, a phone's new address reaches its peers in 120 ms, and the internet host is a trunk's delay from other districts | **A little easier:** a peer's packets go to a new address that much later. One district is as before. |
| Machines share routers by work, and not by count; so a failed stretch has 22 of 60, for 20 | As strict. A machine's failure takes other routers than in older runs. |
| Machines send heartbeats every 100 ms, for 20, gather letters that can wait, and carry frames on more threads | As strict. Frames never wait. Clocks are compared less often while a lane is idle. |

### Outside cases that no longer run as written

A tester (a model) ran all 157 cases of the earlier testers once: 120 held, 19 broke and 18 gave no verdict. One showed a bug that is fixed, one a known issue and one a stated limit. Twelve test what was withdrawn above.
The other 22 held as adapted copies. The reader judged the tester's account of them, and did not read or run the copies.

| Cases | Why they stop | The copy | Verdict |
|---|---|---|---|
| `address_removed`, `drain_blocks_repair`, `restart_arp`, `lossy_shortcut`, `restart_renewal_beyond`, `restart_slow_uplink_check`, `sysctl_reapplied`, `sleeper_arrives_in_restart`, `fade_poor_link`, `restart_faint_neighbours`, `twin_routers`, `uplink_lost_ipv4` | Their server speaks first, and a border now has NAT and a firewall. | `nat = false` and `inbound_from = ["wan0"]` | As strict. They say nothing of a border with the defaults. |
| `blip_with_rationed_pings`, `ipv4_default_lost`, `returning_border_resets`, `second_default_route`, `silent_provider_unchecked`, `borders_same_id`, `border_lost_its_nat`, `standby_back_at_five_seconds` | They expect a `standby`. | The spare is expected to work too. | Withdrawn. As strict on traffic. |
| Both cases under load, of which one is in the row above | Their fake hostapd reads every argument as a MAC address. | It does so only for `STA-NEXT` and `DEAUTHENTICATE`. | The fake was wrong. As strict. |
| `flow_offloading` | Its emulated machine loads too few modules. | With `nft_reject_inet`, `nft_limit` and `nf_conntrack_netlink` | As strict |

## Tests and checks that changed after e7a8be2c

The testers who tried the fixes (models) read these, and wrote none of them.

| Change | Verdict | What was done |
|---|---|---|
| `connection_kept` counts a wait afresh when its phone walks between two fragments. | Looser, and right. | The promises already state that limit. Its unit test still breaks the check for a walk within one fragment. |
| `call-waits-afresh-after-a-visit-beyond-a-split` must now hold. | Accepted, but it is no fix. | It was run on both labs, and breaks only on the old one. The check changed, and the hang of over 40 s remains a stated limit. |
| `connection_kept` takes no link of under 0.4 s for reach. | Slightly looser, and right. | Read. The time of the last reach is kept for any longer link, and a test has both sides of the bound. |
| `roam_reached` ends an outage at the first of up to four faded probes. | Looser, by up to four probes' intervals. | Read. It acts only where the link itself lost the last probes, and shows nothing false. It was changed after a fault test failed by 33 ms. The trace behind that was not repeated. |
| A reroute leaves out a connection whose border is beyond the cut. | Right. | Read. It applies only to IPv4 behind NAT, where no other border would do. |
| The shrinker's size test runs without NAT. | As strict. | Its bounds are the same, and a new test covers NAT. |
| The explorer has `--steady-calls`. | Stricter. | It adds a batch. The old batches keep their quiet calls. |
| The lab's `Share` counts fewer absent arcs as usable. | Looser. It is the fix's recorded cost. | Read beside the router's rule, which it mirrors. It excuses new phones that wait at full arcs. |
| The model's late endings are now late releases and late declines. | Slightly narrower. | Each search had one ending, so the split loses nothing in a roomy pool. The crowded pool and the lagging clock are no longer searched with a late RELEASE. Both were run once by hand, and hold (196,291 and 38,504 states). |
| The model's `renewal_crosses_a_decline` must hold, but without `--rebooted`. | Narrower. | The search that was expected to fail had a side with a lagging clock. It is too large to finish now, so that case is not shown to be fixed. |
| The model sends a release's two records together. | An assumption. | Their arrival apart is not searched. |
| The cramped-disk test removes the table's copy first. | As strict. | Without that, the disk would not be cramped. |
| `Cramped::save` answers a third write, and `Endurance` reserves the copy's buffer. | As strict. | No assertion or bound changed. |
| `download-opens-amid-quick-roams` left the known bugs, and its seed went from 921128 to 3 | Sound, though it now runs one seed and not 20 | 0.5.0 holds on the old seed and breaks on 3. The fix holds on the old seed and on 1 to 20. |
| `provider-dies-beside-a-paused-border` left the known bugs | Sound, though it now runs one seed and not 20 | 0.5.0 breaks on its seed. The fix holds on that, and on 1 to 5. |
| The lab's host believes the phone's acknowledgement, and not the latest SYN | As strict, and nearer to Linux | Read. A segment by another uplink is still reset. |
| `truth.cpp` skips the new verb `mislead` | As strict | Read. A wrong hint excuses nothing. |
| The rig's `calling` sends one answer first | Narrower | Read. Those tests no longer have a stream that is unanswered in its first 3 s. The journal records that such a stream may move. |
| A walker's connection: `silent` must pass, and the reset may come at `send` | Stricter | Read. |
| `FewFlows.ActAsAWholeSetDoesUntilTheyAreOutgrown` draws a FIN in place of a DNS question | As strict | Read. Questions no longer reach that code. |
| Three tests of full sets accept a guess for TCP (`keeps`) | Weaker alone, as the design intends | Read. They would pass if every segment were a guess. Datagrams are judged as before, and `test_more_connections_than_a_set_holds_outlive_their_router` has real connections. |
| `AreHeldAfterAGreetingUntilTheyPause` lost its DNS question | Weaker | Read. The rule moved to `course_of`, which this test does not reach. |
| A half-closed flow must last two hours, and a call keep its place for 100 s | Stricter | Read. |
| `ToldFlows.SurviveTheWire` has `opening` on TCP, and no longer on a datagram flow | Slightly narrower | Read. It gains the half-closed state. |
| Three expected failures of a full set must now pass | Stricter | Read. Their workloads are the same. |
| The fuzzer's guesses gain ends and refusals | Stricter | Read. |
| `test_a_public_lan_stays_closed_if_a_stopped_borders_firewall_is_flushed` requires that IPv6 stops | As strict for the promise | Read. The knocks are the same. The latch now stops them too, so the route lookup is no longer tested alone. |
| Three tests look for the default route in table 117 | As strict | Read. The test of drift still asserts that each change took effect. |
| `is_copied` ignores one hook | As strict | Read and run. That chain's rules are still compared. |
| The test of a full table asserts no size | Weaker, but the assertion could not hold | Read. Nothing tests that the size is raised. |
| `AMergeSendsLittleMoreThanTheDifference`: 12,000 to 20,000 bytes | Looser, as a cost of the fix. | Measured 16,630. A full copy takes 891,000, so the test would still catch one. |
| `AnEmptyRouterGetsOneCopy...`: 10 to 20 bytes a record | Looser, as a cost of the fix. | Measured 17.8. A second copy would still fail. |
| `ABusyDayWearsLittle...`: 2.5 to 3 MB a day | Looser, and it understates the cost. | Measured 2.75 MB. The test never sets the order clock, so its stamps are shorter than a daemon's. With real stamps it writes 3.09 MB, which is over the new limit. It makes no early saves either. Not changed. |
| The same test's file: 20 to 50 bytes a record | Looser, as a cost of the fix, but slack as the test stands. | Measured 26.7, and 47.1 with real stamps. Until the test uses them, the file could grow by 87% unnoticed. |
| `fill` spreads its ends over the second day | As strict. | Read. Ends within a day would now share one slot. |
| `Bans.ANewNoteIsNoNewBan`, `test_a_ban_outlives_an_unban_that_had_not_seen_it` | As strict. | Read. They asserted the bug, and still compare the whole list. |
| `BanRecords.TheOrderOfNewsDoesNotMatter` | A little weaker. | Read. It takes the replaced names from the code under test, though only that phone's. `RepeatedBansAndPardonsTakeBoundedRoom` fixes their number. |
| `AnEndingDoesNotUndoAnAcceptanceThatItHadNotSeen`, now two tests | As strict, for the new rule. | Read. A later admission must still beat an ending that it had not seen. |
| `EndAtOneTimeEverywhereAndAreThenForgotten` | Weaker. | Read. Forgetting is checked on a lone set, and no longer on four running routers. |
| `NothingIsWrittenBeforeTheFirstOrAfterTheLast` | As strict. | Read. Only its wait follows the day for which orders are kept. |
| `test_a_lost_disk_gets_its_id_history_and_list_of_routers_back` | As strict. | Read. The checks are the same, on a backup in 0.5.0's form. |
| `Trace.GoesOnToThePhonesBusiestExit...` | As strict. | Read. Its flows now have the trace's family. |
| The tests of membership, the key ring, holds, history, updates and boot, the records' fuzzer, and the next release's additions | As strict. | Read. Helpers moved, calls follow new signatures, and checks were added. |
| The scenario of a loop as a border restarts left the expected failures (8a5b20ec). | Stricter | The file is unchanged, and must now pass. |
| The simulator's watch on tables (8a5b20ec) | Stricter | It also follows each border's wrapped route. Nothing that it followed was dropped. |
| `AdminNode` no longer passes on a forgotten anchor (8a5b20ec). | As strict | The mesh now does that itself. No assertion changed. |
| A test wire's queue can be set (c973f049). | As strict | The default is the old 100 ms. |
| The other test files that the routing and roaming fixes touched | As strict | They only gained lines, but for one import. |

With real stamps, the test of a day's wear would write 3.09 MB, which is over its new limit.

A second reader (a model), who wrote none of them, judged the rest.

| Change | Verdict | What was done |
|---|---|---|
| The lab voids a run that missed a deadline after it was slow to start a router. | **Looser.** The warm-up's start counted, and so did a miss before any other. | Only the scenario's starts count, and each miss must come within 40 s of one. |
| The audit dates a start later by the machine's delays, and judges a full pool only at a running router. | Looser, and right | Read. A daemon that spins or sleeps earns nothing. One that blocks on its own disk would, until the run is void. |
| `--recover` counts downtime against each lease. | Right, but it had a fault. Each machine left out the leases that had run out by its own clock, so their counts could be added to the wrong leases. | All list the same leases. No test forces that race. |
| Two tests that fill or empty a disk also remove the table's copy. | As strict. But nothing showed that the daemon removes it. | `test_a_full_disk_loses_the_tables_copy_and_no_lease` does. |
| Three that await a reset accept one that comes before the phone sends. | As strict | Read. The server cannot have sent it, and the deadlines are the same. |
| `FarHostsTest` lost its assertions on a function that was removed. | Withdrawn | Read. What is left is asserted at the same steps. |
| `ten-routers-never-at-once` must hold, on seed 4. | **Weaker.** That seed failed on an earlier build, but holds on the commit before the fix. | Seeds 1 to 100 must hold too. Seven fail on that commit. |
| `test_with_no_way_out_a_new_connection_is_refused_at_once` connects by TCP. | **Narrower.** Linux does report the error to a UDP socket that asks, and routers send none. | The UDP case is back as an expected failure, and a known issue. |
| The digest of the explorer's stories | As strict | Read. The new steps draw from a copy of the seed's stream. |
| An expected failure that shows only often is tried on up to 300 seeds. So now is `last-addresses-behind-slow-links`. | Right. It is harder for a bug to leave the list. | `loans-lost-on-a-one-way-link` fails on 17 of 300, and the other on 19 of 20. |
| `new-phone-far-among-slow-routers` must hold. | **Wrong: nothing was fixed.** Without the rule on faded probes it fails on 18 seeds of 20, and with it on 2 of 60. | It is a known issue again. Its routers are 130 times slower, for 100, so that it fails on each of 15 seeds. |
| `new-phone-in-a-crowd-among-slow-routers` is gone. | Right, but the check changed and not the router. | Seeds 3 and 5 of its twelve show it without that rule, and not with it. |
| The desk tester's `no_way_back_by_a_switch` | Withdrawn: no switch leads to 0.4.0, and the manual says so. | Read. `test_the_manuals_steps_go_back_with_leases_and_signed_bans` has its checks of traffic, and adds leases and bans. |
| The expected failures of `sysupgrade` and `--clean` were replaced by their fixes' tests. | Stricter | Read. The first only read `keep.d`, and would have forbidden keeping an update's settings. It now runs the hook on a real `state_dir`. The second also has two queues that must stay. |
| `ThatOnlyStrayedToABorderAreNotToldOf` | Stricter | Read. A guess that is dropped draws no reset either. |
| `Mirror.RemembersAQuietCall...`, for `ABorderRemembersAQuietCallBesideManyOthers` | **Narrower.** The old flow had sent once, and the new must last a second. | The shorter flow is a known issue again, with `brief-flow-crosses-a-split`. |
| `AddedByHand.ANeighbourWithAPreferenceStays`; the window at each scale | Stricter | Read. |
| The daemon may have eight threads, for seven. | As strict | Read. Each one's capabilities are still checked. |
| `broken.ack_before_a_neighbour_saves` cuts the power 0.1 s after the last arrival, for 1.1 s, since the table's copy now hides that break. | Stricter. The old scenario still runs. | On each of 20 seeds the break is caught, and the sound router holds. |
| The three-border rig's uplinks are behind a modem, and three tests of a dead line silence its server too. | As strict: a line on which the server answers is not dead. But those tests no longer have point-to-point uplinks. | Read. |
| Six scenarios of leases and conflicts left the known bugs unchanged. | Stricter | Each fails on its own seed at cd5d2095. |
| `AddressKept.LetsNoReleasedLeaseBeatARunningOne`, for `TakesAReleasedLeaseToRunOn` | Stricter | Read. It judges only routers that have been in reach of the release ever since, and so not the far side of a merge. |
| The explorer's digest, for three new stories of `--delays`; `lone-router-meets-a-split-district` is tried on several seeds. | As strict | Read. The stories were not run on 0.5.0, so it is not shown that they find its bugs. |
| `OneThatAllHaveKeepsItsConnectionsExitsThoughAllAreDown`; the next release's field goes at a row's end. | As strict | Read. The first has the same steps, for the opposite of a rule that was never released. |
| The desk tester's `lease_length_lowered` asked a border nine hops away for a lease at the moment of its ACK. Its copy waits for up to 5 s. | Right: that is the promise. | |
| The leases tester's `running_lease_ended_after_outage` and `saved_lease_dropped_after_outage` stop in their set-up. It needs a lease to outlast an outage, which routers now date. | That is the only reason. | Unchanged, both hold with their controls, if each start has another boot id and no synchronised clock. `lease-renewed-on-a-clock-that-stood-still` and `lease-saved-on-a-clock-that-stood-still` have the same steps, in the simulator. |

## What 0.5.0 had made looser

The same reader went through these again.

| Change | Now |
|---|---|
| Void runs count as skipped, without bound. | They [excuse only lateness](bugs/void-run-excuses-too-much.md). A bound would fail the tests for the machine's load. |
| CI omits `timing`, `boot`, `openwrt` and `arm64`. | **Still looser.** They must be run before a release. |
| Fuzzers and property tests have fixed seeds. | Right, since a fresh find would fail an unrelated change. Run by hand, they draw fresh ones. |
| The audit has no NAT, admissions, updates, revocations or restores. | It has the first two. **The rest have only system tests.** |
| The explorer draws no NAT for a district that begins in pieces. | **Still looser.** With it, 9 of 1,500 seeds from 770000000 failed. In eight, the new border had never heard of the old, which is a limit. In the ninth, their first link was 0.3 s old. |
| Two `named-address-*` scenarios run only in the simulator. | **Still looser.** They meet two known issues on real daemons: slow starts, and a former owner that counts too long. |
| More deauthentications are excused. | The audit's last excuse, for a start of the sleeper's own router, was read. It also needs a sighting elsewhere within 2 s of the arrival, as the promise does. |
| Released leases excuse refusals, and a full pool is excused for longer after a power cut. | The address does stay taken. Neither the lab nor the audit now lets a released claim win, unless a disk or IPv6 may have made it run again. |
| `connection_kept` adds an outage to an adjoining split. | Right. Otherwise a connection could hang for 60 s, where the promise ends it in 40. |
| Its excuse for clones outlasts them. | It ends for connections that begin 10 s after the clone has left. |
| The quiet flow after a merge waits for the handover. | Its five merges and its 2 s are back. Each call may repeat its first datagram, since one that follows a roam takes 0.9 s to get out, in 0.5.0 too. |
| The walker sends once more. | The silent walker must now pass too. |
| A gateway entry is pinned. | Right. With no daemon, a request for the gateway may be a return, and `test_unseen_roams.py` has that case. |
| The straggler, the missed update and the removed guard | Each has an expected failure again. The second is a stated limit. |
| Reroute probes show failures sooner, and shared-air roams are left out of the losses. | **Still easier,** for the figures of large runs. Scenarios of under 100 routers have no such probes. |

## The second reader's own changes, and two others

Another reader (a model), who wrote none of them, judged these.

| Change | Verdict | What was done |
|---|---|---|
| The lab judges on after a miss, excuses a clone only while it is there, and voids fewer runs (7ad6bfc6). | Stricter | Read. Each former violation is still one, and fewer count as lateness. |
| `LateStart.VoidsOnlyARunThatMissedADeadline` moved, and its scenario has a start (7ad6bfc6). | As strict | Read. Its assertions are the same, and its old input must now fail the run. |
| The audit itself decides what a void run excuses, and its story sets up NAT (7ad6bfc6). | Stricter | Read. The thresholds are the same, `address_kept.renewed` is no longer excused, and no check's condition changed. |
| `--recover` lists the leases that have run out too (70cdccfa). | As strict | Read. Those were not owed before either, and a history with no other is still refused. |
| `new-phone-far-among-slow-routers` is expected to fail, with routers 130 times slower (70cdccfa). | Right, but **narrower.** Nothing now requires it to hold at 100 times. | Read. That held only on most seeds, so it was not put back. |
| The quiet flow has five merges and 2 s again (70cdccfa). | Stricter on the deadline. **Looser in its set-up,** where a first datagram may be lost. | Read. A call that has repeated for a second could be saved by the borders' copies, and the handover is no longer asserted. The 2 s are the wall clock's, so a loaded machine could fail it. |
| 100 seeds of `ten-routers-never-at-once`, the full disk, and the expected failures of a starting router and a refused question (70cdccfa) | Stricter, since all are new | Read. |
| `renewal-at-a-failed-disk` (70cdccfa), `brief-flow-crosses-a-split` and `promoted-phone-returns-asleep` (be133828) | Stricter, since all are new | Each fails for its stated reason, and on 20 of 20 other seeds. |
| ef8ada00 and 796691e5 | They change no test. | Read, with the change of `breaks.py` that the second judges. Both breaks there must still give the same check and words. |
| `test_a_phone_that_draws_many_errors...` has two addresses that shared a budget (486c9711). | Stricter for the old hash | They were in shares 54 and 45, and now both are in 54. It fails on 6008faa5 and passes on 796691e5. The new rows are salted, so it seldom tries two senders in one row. |
| `test_a_router_that_boots_alone_keeps_its_update`, for the tests of a lone border and a late neighbour (b33dcc43) | Stricter | Read. It has the assertions of both, and no router may now try earlier settings at all. |
| `test_an_update_that_leaves_a_router_alone_after_a_power_cut_yields` is expected to fail (b33dcc43). | **Weaker,** since its fix was undone. It is a known issue again. | Read. It asks only that the neighbour hears the router in 90 s, and no longer for a fault. A fix should put that back. |
| `OneClock.MakesADeadLeaseYieldOnceItIsSynchronisedAgain`, `RenewsNoDeadLeaseAsFirmInASmallFragment` and `ThatIsWrongAfterABootLosesNoLease`, for `DatesEveryDiskOnceItIsSynchronisedAgain` | **Narrower.** The dead lease must yield, and need not vanish, since [a wrong clock](bugs/lease-outlives-a-blackout.md#one-wrong-clock-ended-every-lease) looks the same. | Not yet read |
| The lab demands a renewal at a failed disk, and no longer counts that disk as a keeper after a restart. In `found-clone-discovers-in-vain` every disk fails. | Stricter on the answer. The lease is owed by the neighbours that [saved it](bugs/failed-disk-renews-nothing.md). | Not yet read |

## Saving admissions every 5 s

| Change | Why |
|---|---|
| `ABusyDayWearsLittleAndLosesOnlyItsLastMinutes` became `ABusyDayCostsAWriteEveryFiveSecondsAndLosesOnlyTheLastFive`. It is stricter on loss, and **looser on wear:** 145 MB a day in place of 3, which now bounds only the plain file. | No router can pass both the old bound and `APowerCutThatIsItselfTheSplitLosesNoAdmission` all day. |
| `ABusyRouterSavesWhatARouterOutOfReachGave` has gone. `test_a_side_keeps_a_busy_portals_admissions_through_a_power_cut` cuts the link and the power together, 10 s after the last admission. | A router no longer looks at who is in reach. |
| `test_a_lost_disk_gets_its_id_history_and_list_of_routers_back` sets its id by hand before the router runs. | As strict | It wrote the id into the backup afterwards, which is the damage that `restore` must refuse. |

## Flows that have had no answer

| Change | Verdict | What was done |
|---|---|---|
| The lab lets a datagram flow move if it was never answered, and its exit failed in its first 2 s. | **Looser,** as [an earlier reader](limits-of-exits.md) asked. Three expected failures hold for that reason alone. | Not yet read |
| `LeaveABorderAsGuessesOnlyIfItKnowsThem` demands that a young flow's guess is refused until it is answered. | The opposite for such a flow, since passing it [moved a call](bugs/new-flows-stick-to-a-dead-provider.md#the-border-that-it-left-let-a-guess-out). | Not yet read |
| `new-flows-among-slow-routers` is expected to fail on seed 7101, since 7103 all but holds. | As strict | Not yet read |
| The dead line under a call must now be lost. Its expected failure calls a third host. | Stricter | Not yet read |

## The sources of a prefix

`TheSourcesOfAPrefixAreBounded` asserted that the oldest source is dropped, which was [the bug](bugs/distance-dropped-for-room.md). It now advertises only feasible routes, as the router does, and asserts the bound, which is 256 in place of 32.

## Changes since 36c131dd

Judged by a second reader (a model), who wrote none of them. This covers the rows above that say "Not yet read". Scenarios were run in the simulator on both builds. Unit and system tests were only read.

| Change | Verdict |
|---|---|
| The lab lets an unanswered flow move if its exit failed in its first 2 s. | **Looser,** and accepted: such a flow is owed another exit. Three scenarios hold only by this excuse, so they show no fix, and the known issue stays. |
| `ABusyDay...` allows 145 MB a day in place of 3. | **Looser,** as the stated cost of a fix. The test of an orphaned admission went with its code, and `APowerCutThatIsItselfTheSplit...` covers it. |
| `OneClock.*`, for `DatesEveryDisk...` | **Looser,** twice. A dead lease need only yield, and now only by the clock of either phone's router. |
| A failed disk is no keeper after a restart. | **Looser** for a router that then starts alone, and stricter on the answer. Accepted. |
| Every disk fails in `found-clone-discovers-in-vain`. | A changed workload, but as strict. The old one breaks no promise now, and only lacks its unanswered DISCOVER. |
| Half of the explorer's seeds have layer 2 updates. | **Thinner:** only the other half can have an unreported return. The steps are the same. |
| `lone-router-meets-a-split-district` ran on one seed in place of 300. | **Looser, and restored.** All 300 hold. |
| `new-flows-among-slow-routers` has seed 7101. | Accepted, since it shows a bug that is still open. Seed 7103 still breaks `roam_reached` 7 times. |
| `AConnectionInIpv6CanBeProdded` | **Narrower:** it hands in the ends that it used to learn. The system tests of IPv6 listeners cover that. |
| `AHandshakeLeaves...`, `ALinkKeepsItsNumber...`, `LeaveABorderAsGuesses...`, the lost disk's id, the busy portal, the late portal, the spares and the dead line | Rewritten, and as strict |
| Five scenarios of leases, rivals and a silent call lost their marks. | Each fails before and holds now, with no reset excused. |
| `TheSourcesOfAPrefixAreBounded` | It asserted the bug. Its bound is now 256 in place of 32, and is tried only with feasible routes. Accepted. |
| `test_a_new_daemon_uses_nothing...` removes the restart file first. | **Narrower,** and accepted, since it demanded a loss that is now fixed. It no longer looks for doubled rules or filters after a graceful restart. **Since:** it also runs with the file, once the trail has ended. |
| The other tests that lost their marks, the audit's released claims and the check of a ready router | As strict, or stricter |

| Proposed limit | Verdict |
|---|---|
| A lease that only wall clocks show to be over keeps its address and prefix. | A limit. A long blackout looks like a short one with a time server that is ahead. |
| A firm lease loses a conflict by a wrong clock. | A limit only if every synchronised clock in reach is wrong. One wrong clock among right ones can be seen, so that is a known issue. |
| `call-between-borders-that-never-met` | A limit. The call moves at a lone router that knows the phone and no other border, and a new stream there must work in 2 s. |
| Of two public addresses, one that returns 3 s late loses its connections. | **No limit.** It does look like an address that has gone for good. But those connections may hang for 40 s, so a wait of 30 s suits both. |
| A DISCOVER in a firm lease's last 0.4 s gets a tentative one. | **No limit.** The audit allows a firm answer for 5 s after the end, so a firm one suits both. |

Every test that the known issues name exists.

## A DISCOVER just after a firm lease

`discover-just-after-a-firm-lease` asks 0.3 s after its claim's end, and no longer inside the margin. [The old one](bugs/firm-just-after-its-end.md#the-opposite-fault) demanded an answer that is wrong if the ACK was late.

## A daemon that is ready as it exits

`lease_known` no longer takes a `ready` in the first second after a clean restart for the new daemon's. [It was the old one's](explorer.md#seeds-of-051), and hid the new one's from the check.

## Borders' tests that a late machine could fail

| Test | Change |
|---|---|
| The quiet flow after a merge | It waits until the phone's router has the flow, in place of 2 s. So it asserts the handover again, and no longer its deadline. |
| The next holders that open a connection at a paused border | The pause ends 1 s after the SYN, answered or not. A border closes such an address after 1 to 2 s without its daemon, and the pause took 1.1 s on an idle machine. |
| A connection of 0.5.0 outlasts a blink | It has the usual 30 s, in place of the 3 s that it had as an expected failure. |
| Answers by another border outlast a restart | A loss is void if a link went down that the restart did not take down. That happened with twelve tests on one core. |
| An uplink that loses one address keeps the connections of another | The lost connection has 60 s for its reset, in place of 15. The old limit demanded that [the address be given up too soon](bugs/uplink-blink-resets-all.md). A new test has a replaced address given up at once. |

## A prefix from a backup, in the audit

The act `restore` broke `lease_known.in_table` on seeds 2 and 4. The restored router was alone, and advertised an IPv6-only phone's prefix for about 2 s beyond its lease, since it could not date the backup. That is [a stated limit](../docs/promises.md#limits).
The check now allows such an advertisement that router's downtime, and nothing to any other (`test_a_prefix_from_a_backup_outlasts_its_lease_only_by_the_downtime`).

## Verdicts on the last changes for 0.5.1

Judged by a second reader (a model), who wrote none of them. This covers the four sections above, [the audit's changes](bugs/audit-beside-busy-stages.md), and the other changes to tests since 9499eae6. Where a row above differs, this section is the later word.

Six were rejected. Each has been mended, and the reader has read the mend.

| Change | What it could hide | Now |
|---|---|---|
| `address_kept.release_bars_none` is an expected failure. | A refusal with no split, 3 s after the ACK. A doctored record showed that. | It needs a split, as all 14 cases in 14 saved runs had. The doctored record fails again. |
| A prefix from a backup | The slack grew while the router was alone: 1 s of downtime excused 14 s. | It is the downtime. Both saved runs hold with that. It is looser than before, within a stated limit. |
| A daemon that is ready as it exits | A new daemon that is ready at once, without its leases | One `ready` is skipped, and only if the old daemon had not said it. |
| A lost address has 60 s for its reset. | A wait that begins again. The old 15 s were wrong, but the promise is 40. | 40 s. It took 35.06 s. |
| The quiet flow waits for the handover. | A handover that is 29 s late | The call speaks at the handover, or 2 s after the merge if that is sooner. |
| A lost answer is void if a link went down. | A restarted daemon that blocks, and so loses its link | No loss is void. A starved machine can fail the test. |

The rest are accepted.

| Change | Verdict |
|---|---|
| A DISCOVER just after a firm lease | The old test was wrong, since a router beyond a cut cannot know how late the ACK was. The new one is tight: 0.5 s earlier, it fails. |
| `procs` and `audit` run last. | No looser. CI's record still fails. |
| The audit's hostapd obeys before an association. | Right. The old delay was the recorder's own. |
| The tracer drops a border's second intake. | Right. The saved paths began with the uplink. |
| Each uplink has a way of its own. | The old check was wrong. **Looser:** with two uplinks, nearly any outbound packet that dies at either end of a cut link is excused for 2 s. One of 14 saved runs needs it. |
| `firm_not_revoked` allows 0.5 s before a mending. | The old check was wrong. Both routers had logged the link as up, and the refusal was for a lease from beyond it. |
| `asker_stays` and `sleeper_stays` are expected failures. | Open bugs, and no limits. Both are narrow, and excuse no NAK. The first would also take in a return of [the mended fault](bugs/thrown-off-while-asking.md), which has its unit test. The second has a guessed cause, and no test that always fails. |
| The next holders' pause ends after 1 s. | A paused border promises no new connection. **Looser,** since nothing asserts that it opened in the pause. It did in both tests, run once. |
| A connection of 0.5.0 has 30 s after a blink. | Looser in time alone. A lost translation still fails it. |
| [A fixed port, long after a loss](limits-of-exits.md#a-fixed-port-long-after-a-loss) | A limit. A dead router looks like one that is cut off, and a quiet call like a new socket. |

Three changes had no entry, and weaken no verdict. The half-open connection in `test_hints.py` has 30 s to open, for 10. The test of a second public address first runs for a second with both. The update that loses one of two links has a trial of 10 s, for 5, and one run with 5 ended the same.

Two cases from outside the project were adapted. In both, only the harness was at fault, and each held in one run.

| Case | Change |
|---|---|
| `pppd_never_gets_its_route_back` | Its test file has another name, since the project's own `test_ppp.py` overwrote it. |
| `new_address_while_stopped` | A reset that comes before the phone sends counts as the connection's end. The original crashed on that right answer. Its check of the UDP flow is unchanged. |

## Tests and checks that changed for 0.6

Judged by a second reader (a model), who wrote none of them, from the differences since 97ce89b7 and the authors' lists. Two changes to `connection_kept` were agreed beforehand:
a datagram flow may move while its exit is out of reach and must go back, and TCP's 30 s count from its last progress. The reader ran only the simulator.

### Connections

| Old | New | Verdict |
|---|---|---|
| A moved datagram reset its flow. `never_began` excused one with no answer. | The host ignores it. `strayed` demands a lost exit, and the return within 5 s. A program gives up after 45 s, and an upstream probe is judged by the last border used. | The agreed change, and `never_began` is gone. **Looser** in the next three rows. |
| A stopped daemon excused a move after 30 s. | It does at once, be it the exit's, the phone's router's or one between. | **Looser,** though a stopped router is in no fragment. `call-stays-while-daemons-stop` now forbids a move in a restart or a stop of 8 s. It holds on 20 seeds, and fails with plain routes, where a border's restart moves a call for a second. |
| | A move is excused if the phone's present router was apart from the exit in the last 5 s, or the exit came back just before the flow began or was last heard. | **Looser** than agreed, since the phone may have had its exit in reach throughout. The first is now among the allowances. |
| | The 5 s grew by the slack of the whole run. | Rejected and mended. An outage 180 s earlier had excused a move on seeds 68 and 76 of `explore --delays`. That move is now `call-moves-as-links-turn-slow`, an expected failure. |
| 19 expected failures of connections | Plain scenarios, unchanged | Nine had been tried on up to 300 seeds, and then ran on one. Eight have their 300 again, as has `released-lease-crosses-before-its-ending`, and the slowest has 30. All hold. **In 11 a flow still moves,** which only the new promise allows. |
| `call-returns-to-a-paused-router` and `quiet-call-returns-to-a-paused-router-with-updates` held with no move. | The same files | **Weaker.** The call now moves while its exit serves, and both hold only by the row on stopped daemons. |
| `new-flow-leaves-a-restarted-border`, an expected failure | Deleted, since its address is no longer reused in time | **No replacement.** Nothing shows that its bug is mended. |
| `lost-border-ends-its-connections`: two endings | One ending, and 60 strays | The agreed change. |
| `wrong-hints-reset-nothing` counted corrected hints. | It counts spoilt ones, which are unconfirmed. | A hint that stayed wrong would still break `connection_kept`. **Narrower:** no confirmed hint is ever wrong. |
| 72 unit tests of the old exits, in six files | Deleted with their code | **Thinner.** The new exits have six, all of the lists, beside scenarios and system tests. `ARivalsFlowIsToldApartAfterItsBorderRestarts` was an expected failure, and has no successor. |
| Three broken routers | Four, with `never_go_back` | As strict. `end_no_connection` now has a call's scenario, so none shows that a TCP connection which is never ended fails. |
| An ending needed 30 s out of reach. | `is_stuck` excuses one after 30 s with no progress, if its exit does not work then. | The agreed change, but it took datagram flows for TCP. Mended, with `CountsFromTheLastProgressOnlyForTcp`. |
| The lab's phones took a prod for an answer. | They only answer it. | Stricter. |
| A loop was a link crossed twice with one word of wrapping. | With one whole wrapping | Right for tours. A loop that changed the wrapping at each turn would be missed. |
| The audit forbade any move, and any lease of another length. | It follows the two changes, traces tours, and allows what a slow save shortens. | As in the lab, with the same excuses. Each has cases on both sides of its bound. **Looser:** a lost tour may have been bound for any border. |
| A flooded roam takes under 32 bits. | Under 33, with the same borders | Looser by that bit. Nothing bounds a roam that changes the list. |
| `Newcomers`, `Trace`, `ListOfBorders`, `Kernels`, `ProvidersQueue` | The new interfaces | As strict. The first asks for a plan with both borders, in place of an inquiry. |
| Five system tests kept a call through a cut or an outage. | It may move, and must go back. | The agreed change. **The return has 30 s there,** so only the simulator checks the 5 s. The random faults are fewer in their 20 s. |
| A lost exit ends a call after 30 s. | Only if no border is left | The agreed change. TCP's 29 and 42 s stand. |
| A repeated SYN takes the same exit. | A handshake by two borders works by the one whose answer was taken (`[router_dies]`). | As strict, on the outcome. |
| A full segment has 8 bytes of wrapping. | Or 32, on tour | As strict: still no ICMP error. |
| Two connections with one fingerprint; `test_border_memory.py` | Deleted | Fingerprints have 62 bits, and pages are gone. |
| Two walks, and a border's refusal | They wait for new calls to take the near border, or for another counter. | Only the set-up. |
| An idle connection stays tracked for 100 s beside an unheard renewal. | It gets its data 6 s after the lease's end, with and without a daemon. | Stricter in what it asks, and shorter in time. |
| The simulator's own forwarding; no NAT where a district begins in pieces | The real programs; NAT there too | Stricter. |

### Leases, conflicts and roams

| Old | New | Verdict |
|---|---|---|
| One slack for a whole run; `backed()`; allowances for roams, rivals, returns and faded probes; the audit's expected failures | Slack by time; `taken_on_trust()`; 0.1 s in place of 2 s; none | Stricter. From an arrival's sixth probe on, none fades. |
| A lapsed address is free after seconds. | `may_be_full` and `owner_can_back` let it rest for 3 minutes. Three tests have later steps, a copied disk or shorter leases. | **Looser,** by the new rule. The three keep their expectations. Calling a pool full beside a free address now fails. |
| `without_consultation` | It runs with brief leases. | As strict. With long ones the rest hides that safeguard. |
| `ASideRemembersALeaseThatItHadNoTimeToWrite` | The copy is written once the cut is known, and the merge brings the lease back. | **Weaker,** as agreed. It is a known issue, with no expected failure. |
| A small fragment refuses a tentative loser that has stayed. | It is thrown off and renumbered, with no NAK. | **Weaker, and a third change to a promise.** The two histories hold only on a radio with no layer 2 update, but the check drops the NAK everywhere. |
| Holds that nobody answers do not add up along a path. | Each ends after 3 s, and none adds up if the host concedes. | **Weaker** while a host is in reach and silent. |
| A wrong clock among right ones; a long merge; a renewal beside a released claim | At either router; with both kinds of route; the phone sends the RELEASE | As strict or stricter. |
| A departed phone's entry must be cleared. | No deauthentication is allowed. | Stricter. The old ones required the fault. |
| `linux-phones`, `found-phone-wakes-where-it-was-given-up`, the audit and every generated workload had returns with no layer 2 update. | All have updates. | **An easier workload, and the two scenarios fail without it.** `first_word` is looser too. Half of the explorer's seeds still have none. A comparison with 0.5.1 must give both the same file. |
| A return with WPA3 costs 0.5 s at most. | 1.5 s, or 0.5 s with a setting of hostapd | **Looser: the product is slower there.** |
| A sleeper could be recalled after any split that it crossed. | Only if its last router is out of reach | Stricter than under 0.5.1, though widened once after the explorer failed. |
| The daemon sets `ap_isolate`. | It refuses a radio whose file lacks it. | As strict for a running daemon. The expected failure with no daemon went, and that hole stays for such a file. |

### Orders, updates and borders

| Old | New | Verdict |
|---|---|---|
| Tests that mixed with 0.4.0 or 0.5.0 | Deleted. The switch is tested from 0.5.1, and each release's state folder opens. | As agreed. **Thinner:** 6 routers for 12, no standby border, and no old package installed by hand over an update. |
| An order with no stamp outlasts a thief's revocation. | Deleted | **Weaker:** `revoke` now ends admissions that 0.5.0 gave. |
| Expected failures of thieves, blackouts and unbans | Plain, with the set-up that daemons and the tool make | As strict. A thief with a member's id stays an expected failure. |
| A new router hears of the bundle. | It has the portal when it is ready. | Right for the hole. It still gets no program, which no test shows now. |
| A mistyped key in a bundle goes back at its first router. | `bundle` refuses it. | **Thinner:** no daemon is given an unknown key in a bundle. |
| Tests of the old key's overlap; a late disk keeps a thief out for 30 s | Muted links; 5 s, and the thief must have been heard and refused | As strict. |
| A line is dead when servers fall silent. | One must have answered a check before. | **Looser,** by the new rule. The old history is a unit test with the opposite verdict. |
| Windows, isolation and the resolver | Plain tests, on more cases | Stricter. The rig and the lab turn isolation off and allow unsigned orders, so few tests run with those defaults. |

### Limits that were claimed

| Claim | Verdict |
|---|---|
| A router whose copies of a new key stop for 10 s heeds the old key from members' ids. | **Rejected.** It holds each member's enrolled public key, and a thief lacks that member's secret. A challenge would tell the two apart. |
| A firm lease loses if the clocks that a challenge asks are ahead. | **Rejected** where another clock in reach is right, since that one could be asked. |
| A sleeper with a later lease loses its earlier address. | Accepted for a clone. **Rejected** for an idle dual-stack phone that is associated: a recall would make it name its address. |
| A phone that names an address whose holder gave way gets it tentatively. | Accepted. A holder that has left looks like one whose new request is still on its way. |
| A datagram flow with no border in reach waits again after its phone was off the air. | Accepted, as under 0.5.1. The phone may have reached its border meanwhile. |
| A sleeper is recalled in a tie, or when its last router is gone, or when only lists date its visits. | Accepted. |
| An admission from before a blackout of every router ends at a jump of the clock. | Accepted. A thief can say what a side that stayed up would. |
| A new router with no neighbour goes by its own file. One that the order has not reached believes a thief. | Accepted. |

The reader compared only the names of the new tests of saved state, settings, far hosts and radios' faults, and did not read most of the audit's own unit tests.

## For 0.7

Each verdict is by a tester (a model) who wrote none of the change, and mostly by reading.

| Old | New | Verdict |
|---|---|---|
| The audit dated a cut as it began, and owed a released address as firm. | [Both ends of a cut, and the promised allowance](bugs/audit-fails-by-its-own-checks.md) | Accepted. No run of twelve used the allowance. |
| Tests of challenges and clocks, and four scenarios, demanded that an unused lease gives way. | The same set-ups demand that it stands, and that its rival is renumbered. | Accepted as tests. The limit on a lease that ran out in a blackout is **wider**: it now renumbers a running rival. |
| The lab took any short ACK after any disk's fault, and passed L4. | The fault must be since the last whole ACK, and the renewal is demanded. | Stricter. |
| With `lease_s` under 180, a lapsed address rests only while a router is away or has just come. | Also for half a lease after any start (`long_rest`). | **Rejected** as an added allowance. It stays, since the narrower rule granted addresses twice in 7 of 1,500 runs, and is a known issue. |
| The model never excused a silent steward's address. | It does, once a question to that steward has gone unanswered. | The first form was rejected as too wide. The narrower one had no second reading. |
| `overloaded-renewals-thin` was an expected failure. | Four seeds of six must hold. | Accepted, but loose. |
| A copy is written out of turn at syncs of 1 s; a lapsed lease is kept for 10 s after a merge. | Syncs of 2.6 s, since 1 s can no longer fail; until the leases have come | Accepted. |
| Two scenarios and one system test had connections reset 10 s after a blackout. | They wait for the whole 34 s. | Accepted. They asserted the shortcut that reset working connections. |
| A router that does not return is given up within 30 s. | 55 s, since its kernel may carry calls for 35. | Accepted, though 45 would do. |
| `connection_kept` excused any move beside a stopped daemon. | Only where its kernel cannot stand in. | Stricter. An excuse for a flow's second border was rejected, and taken back. |
| Expected failures on links of 120 and 200 kbit/s | 80 and 100 kbit/s, so that they still show | Accepted. Nothing guards 120 kbit/s now, where one run in 300 fails. |
| `--check` passed the example's file as it is. | With its operator's key filled in | Accepted. |
| The case `update_passes_while_it_serves_no_phones` began with no fault in a district that was not enrolled. | With one `enrol` | As strict. It holds, and is broken on 0.6.0. |
| The case `misfit_lets_a_harmful_value_pass` needed `set` to exit 0 for a value that a router refuses. | `test_a_value_is_in_force_during_its_trial_though_another_does_not_fit` | Accepted. |
| In a failed trial from 0.6.0, no datagram of a call left by another border. | An IPv4 call may, and must then go back. | Accepted by a developer (a model), but **wider** than its cause. [0.6.0 alone does so](bugs/call-moves-during-a-switch.md), and so does 0.7. The excuse also covers the time when 0.7 is in charge, which stays strict in the variants from 0.5.1 and in the whole switch from 0.6.0. It does not hold the way back to 5 s. |
| The tests of port blocks asked who had a port just after the phone's lease was granted. | They first wait until the border has heard of the lease, since only then is it proof. | Accepted, and as strict. |
