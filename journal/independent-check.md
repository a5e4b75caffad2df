# An independent check of the promises

## The problem

The lab's checks grew up beside the router. They read the router's own events, and whenever the explorer found a case
that no router could meet, they gained an exemption. A mistake shared by both, or an exemption cut too wide, would pass
unseen. `tests/audit/` is a second opinion, written from the promises and the manual, with no code from `lab/`.
[Its list](../tests/audit/promises.md) gives every promise with its check, and the commands.

## What it does

21 daemons stand on a 3 by 7 grid of veth links, with two uplinks and 40 s leases. Odd seeds have a tight pool, a /24, and even ones a roomy /21.
170 residents, replaced as they go, and 48 visitors at each rush speak raw DHCP, ARP and neighbour discovery through TAP devices. They roam, reconnect by
INIT-REBOOT or DISCOVER, renew, release and vanish. A quarter are dual-stack, 8% speak only IPv6, 11% sleep, 5% leak packets from a second address and 1% decline.
Every 15 s one gets a twin. Every 5 s one station sets another's address by hand, and one more asks for it from a stale lease file. About 20 hold kernel TCP connections.

Each phone is probed five times a second, every router's leases, locations and conflicts are read once a second, and the daemons' logs are
timed as they grow. A full run takes 13 minutes, and 2 more to judge 800,000 probes and 15,000 tables with 47 checks. The seed fixes the faults and the
draws, not the timing.

| Act | Faults |
|---|---|
| `crash` | The router that has just sent an ACK is killed, and returns with a kept, old or empty disk |
| `pause`, `flap` | Three routers are stopped for up to 15 s; three links at a time are cut and mended |
| `blackout`, `dawn` | All are killed, and their kernel state is removed. They return together, or one side first. |
| `split` | One side has 1 to 9 routers, and one link heals first |
| `clash` | A split into 10 and 11 outlasts a lease, so both sides give firm leases on one address. These meet in a fragment of 8. |
| `rift` | One side of a split loses power, and has visitors once it is back |
| `relics` | Four routers return with old or empty disks, and then one with an old disk while it is cut off |
| `stall` | Three routers stop for 0.8 s in every 3 s, and new phones come to them |
| `crawl` | Every router runs for 20 ms in each 120, out of phase, while visitors at both ends want the same addresses. Every promised deadline stands. |
| `jam` | Links are held to 2 Mbit/s by a queue beyond the router, and four stations each get and send 2.5 Mbit/s, through a rush, a split and a merge |
| `mayhem`, `gale` | Crashes during a split; faults of every kind overlapping |
| `restart`, `rekey`, `upstream` | Clean stops; a change of key; an uplink loses the internet |
| `relaunch` | An uplink and three other routers are stopped or killed, and are back within 6 s. Their phones may lose nothing. |
| `ferry` | Everyone walks to three routers, and another dies at the peak |

## Choices

- **Links lose control frames only** (1 to 10%, a fifth of them 20 to 30%; unicasts after two retries), and half of all cuts are
  one-way. The lab loses probes too, so it needs five in a row to call an outage. Here one lost probe is a violation.
- **Tables are read throughout**, not events. A router that reports a lease and then drops it is caught.
- **Duplicates are made on purpose.** Half the visitors wish for the same free addresses on both sides.
- **Each probe's path is traced.** When any fault in a fragment excused all its probes, a run judged 55,000. Now a fault must lie
  on the path, and a rival must have been across the merge.
- **A failed run keeps its record.** Two early failures were not kept. One came back 45 runs later, and the other never did.
- **Aimed runs.** A few acts, such as `--acts restart restart flap restart`, make a rare failure common enough to trace.
- **A daemon that the machine holds up is paused.** On a busy machine one got no CPU for 0.65 s, and its neighbours rightly gave it up.
  One that is runnable or in a kernel wait for 0.2 s now counts as paused. More than three such pauses void the run.

## Made strict, for the new ownership rule

By 0.2.0 the audit had about twenty allowances, and most described the router's guesses about who still used a lease. That hid the thefts that
the new rule was written to end. The checks were rewritten from the promises, before the new router could be run, around one idea: a *claim* exists only where a phone
asked for it. A phone may be refused only if another phone's claim overlapped its lease, and only by a firm one where its own is known to be firm.
[The list](../tests/audit/promises.md#allowances) has the allowances that are left, each with its reason.

| Deleted | What is demanded now |
|---|---|
| A station that sends from an address may be adopted; a lease from a disk yields to it | It never gets a claim, a known lease's packets, or its own packets out |
| After a power cut a DISCOVER may get another address, or a tentative lease; so may one in a lease's last quarter second | The same address, and firm |
| A sleeper may be thrown off to wake it, or for another of its claims, or for a loss long ago | No deauthentication without a rival |
| A verdict has 10 s again when a phone returns; a third phone's win, or a router's late start, ends the duty to report | Every router that must hold both leases reports them |
| Two firm leases may both stay in use among fewer than ten; a NAK there is fine if ten once heard of both | The loser is thrown off in 10 s, and gets no NAK |
| A revocation is final, so a phone's own earlier loss is a rival | Only another phone's claim is |
| Any rival, even a tentative one, excuses 10 s of packets | Only one that may win |
| Any fault in the fragment gives a lease 5 s more to spread, and any pause earns 5 s | Only a fault on a shortest path; a pause under 5 s earns 1 s |
| A table need only say whether a phone is *here* | Every table names the phone's router |

**The strict audit fails on 0.2.0** (9e51378; seeds 101 and 102, every act), in 20 and 18 checks. In all it found over 1,000 claims that nobody had asked for, 11 leases that a table gave to a
claim which could not beat them, 9 addresses granted twice in one fragment, 1 taken from the other side of a split, 79 NAKs among fewer than ten, 13 phones left unserved,
and phones cut off by one stray packet.

## Runs

**The last check is not clean: 35 of 40 full runs held, 5 broke, and none was void.** It ran once, at eba92a8, four at a time on ten 8-core virtual machines, with the checks fixed before it began.
The seeds are the first four of each ten from 20110 to 20140 and from 20490 to 20540, and none had been run before. None of these runs lost an acknowledged lease, granted an address twice in one fragment, or had a
lasting loop. No check was changed for these five.

| Seed | Check | What the record shows | Whose fault |
|---|---|---|---|
| 20541 | `address_kept.not_refused` | A router started with an old disk, in a fragment of 14. It published a firm lease that had been released 4 minutes before, which beat a running tentative one. That phone was renumbered. | The router's |
| 20111 | `address_kept.packets` | A conflict's winner had left, and its claim ran out. Ten seconds later its router still sent the address's packets to its MAC address, though its table gave the address to the other phone, which was across a split. | The router's |
| 20111 | `roam_reached.internet` | One packet was lost as a firm rival's location crossed a new cut | Probably the check's: that allowance covers only rivals that cannot win |
| 20133, 20523 | `clones.settled` | Twins had been settled for over 10 s when the route moved to the other, once. The first was on full links, and the second had no fault. | The router's; not traced |
| 20503 | `conflict_settled.loser_told` | A silent phone crossed a split to a taken address 0.2 s before a power cut. It was refused only at its renewal, 14 s later. | Probably the check's: nothing had named its address |
## Earlier runs of the strict audit

Each seed ran once, four at a time, on a machine that other work kept at twice its capacity. A void run is no pass, but what it shows
that does not depend on time still counts. A short run is the one in `./test`: `--acts clash crash blackout`.

| Router at | Seeds | Held | Broken | Void |
|---|---|---|---|---|
| 4fde992 | 11, 12, 13 and 15, with three or four acts each | 0 | 4 | 0 |
| 4796b68 | 21 and 23, full | 0 | 2 | 0 |
| 31876e5 | 31 to 34, full | 0 | 1 | 3 |
| 5b6bc80 | 41 and 42, full; 51 and 52, short | 0 | 0 | 4 |
| 6b3d054 | 61 and 62, short | 0 | 2 | 0 |
| c48a759 | 71 and 72, full, with the machine at 15 times its capacity | 0 | 0 | 2 |
| 72c11ed | 81 and 82, short, likewise | 0 | 0 | 2 |
| e5eda15 to dc71357 | 1, short, six times | 2 | 4 | 0 |
| With the first fixes below | 1, short, four times | 1 | 3 | 0 |
| 990bdf3 | 1, short, six times | 5 | 1 | 0 |
| 61e5587 and 85db57e | 1, short, four times | 3 | 1 | 0 |

A seed fixes the story but not the timing, so runs of one seed differ. The last four rows were run to find faults, and each failure was traced. The faults marked open below were worked on afterwards, in the rounds that follow.

No valid run lost an acknowledged lease, or gave a squatter a claim or a known lease's packets. These are the router's faults, and their state at 6b3d054.

| What the phones saw | First seed | State |
|---|---|---|
| A phone was given the address that it had just declined | 13 | Back in seed 71: a second grant was still being saved at the decline. Fixed, with a unit test |
| One new phone in 100 got a tentative lease among 21 routers: its DISCOVER was read before hostapd's event | 12 | Fixed |
| A phone with a known lease sent DISCOVER, and had no offer for up to 35 s | 12 | Fixed |
| A router resumed from a pause of 3.3 s, and at once handed out an address that another had just granted | 21 | Fixed |
| A loser's old prefix was not withdrawn | 21 | Fixed |
| A dead firm lease from an isolated old disk beat a tentative one | 21 | A stated limit, and an allowance |
| A prefix was advertised from a disk's copy, and outlived the lease in other tables | 13 | Down from 20 s to 5 s |
| Two phones with one MAC address took the route from each other for up to 28 s before they were reported | 11 | In every run before 012bca0, and in neither of the two since |
| A phone was thrown off again after it had been given a good address; a sleeper was, for a squatter's location | 21 | Two causes are fixed: a guessed address now earns one eviction, and a lease that is learnt late is probed first |
| A sleeper's route stayed for 20 s at a router that had been told of its leaving | 15 | A router that only lists a phone now goes on asking; not seen end to end |
| A winner's prefix was withdrawn for a moment at a merge | 23 | Reported |
| A granter died at its ACK, and the address's old location made a loop of over 1 s | 32 | Reported |
| Across a split, an IPv6-only phone was never renewed, and a dual-stack one was given a second lease | 32 | The first is fixed: its solicitation for the gateway now names its address |
| A DISCOVER waited 6 to 8 s, in a nearly full pool or while another router restarted | 41 | Open |
| On starved daemons, a 40 s lease grew in the tables, and its prefix was advertised for 53 s | 72, void | Not traced |
| After a power cut, a router that had only a phone's old, beaten claim threw it off before its real lease arrived | 1, short, at e5eda15 | Fixed: a router throws no loser off until it has caught up |
| An IPv6-only phone with two leases was told of each in turn, and gave up the one in use | 1, short | Fixed |
| An IPv6-only phone crossed to a taken address, and lost it with no conflict reported | 1, short | Its greeting now goes to the granter, which reports it |
| A router that had just started announced a phone that had moved on, and its real router threw it off | 1, short | Open |
| An IPv6-only loser was thrown off 0.7 s after it had taken up its other prefix | 1, short | Open |
| A squatter's location outlived its conflict by 0.3 s, as the district split | 1, short | Open |

Where the audit was wrong, the check was changed after reading the trace, and is tested from both sides:

- A release was taken to end a claim everywhere. It ends only what its router knew, and only where it is heard of.
- A claim is saved before its ACK, which can come seconds later. A dual-stack phone is also renewed by answering a probe.
- An exchange that began across a split may have left a claim there, so its ACK after the merge is no second grant.
- Tables keep a claim a little longer than its phone does. The first guess of 3 s was too small, and it is now 5 s.
- A rival came and went between two readings of a table. A deauthentication that clears hostapd's list crossed the phone's return.
- A squatter that has gone silent may be asleep, so a newcomer on its address may still be made to ask.
- A merge cost a firm lease one packet, when a tentative rival's location arrived. That is a location conflict, and now has 2 s.
- Changing a link's queue drops packets, so that counts as part of the jam.

## Full runs, round by round

Fresh seeds, each run once, four to seven at a time on 8-core virtual machines. "Held" is by the checks as they then were, and both the checks and the router changed between rounds.
Each failure of a new kind was traced. Seven runs on one machine, with others being judged beside them, made some void.

| Router at | Seeds | Held | Broken | Void |
|---|---|---|---|---|
| 4048199 | 16 from 1110 | 1 | 15 | 0 |
| 224e274 | 20 from 2110 | 0 | 20 | 0 |
| 65ff447 | 20 from 3110 | 7 | 13 | 0 |
| e8d9a84 | 8 from 4110 | 5 | 3 | 0 |
| 3918294 | 20 from 5110 | 3 | 11 | 6 |
| 88dac52 | 8 from 6110 | 4 | 4 | 0 |
| afcf2bf | 20 from 7110 | 12 | 4 | 4 |
| 2c5b952 | 20 from 8110 | 18 | 2 | 0 |
| 6298586 | 20 from 9110 | 17 | 3 | 0 |
| **eba92a8** | [40 from 20110](#runs) | **35** | **5** | 0 |

Each machine took the first few seeds of a ten: 1110 to 1113, 1120 to 1123, and so on. These were the router's faults.

| What the phones saw | First seed | Cause | State |
|---|---|---|---|
| In every run with a tight pool, new phones waited up to 48 s while 5 to 16 addresses lay idle | 1111 | Loans whose borrower had restarted, or whose return was lost, stood for 3 minutes | Fixed in 86dcdc5 |
| Among slow routers, twins took the route from each other for 10 to 20 s, unreported | 1110 | Each ARP request counted as an arrival, so neither gave way once a turn took longer than the gap between them | Fixed in c40144e |
| A prefix was advertised for 56 s of a 40 s lease | 1132 | A claim that is slow to save is longer than its lease | Fixed in 1610735 |
| An IPv6-only phone was thrown off 0.7 s after it had taken its other prefix, or lapsed on credit; a dual-stack one was told of the wrong lease | 1121, 1112, 1132 | The router's guess at the address in use | Fixed in 30ebe9e and 12a8815 |
| A phone that came back unreported was thrown off 10 ms after its REQUEST | 2123 | The router still had the address that it had lost there | Not seen after 224e274 |
| Single packets were lost with no fault | 1111 | The root queue was made late; a false alarm held host routes | Fixed in cd33351, and with the quicker detection |
| Small flows lost up to 7 packets in a row on a full link | 2130 | Not traced. The pacer was then changed for token buckets. | Not seen in a valid run after e8d9a84 |
| After a merge, a sleeper had no route for 0.3 s at a router that had restarted alone | 2120 | The router's own earlier location displaced it | Fixed in c33045c |
| A restarting router's phones got nothing for 3 s | 3112 | A sweep ended the trail to it | Fixed |
| A phone was thrown off when its router resumed | 4121 | The timer that clears a station fired before the frames that had queued were read | Not seen after 1447a1c |
| A declined address went to a phone that only named it | 4121 | A regression of 86dcdc5 | Fixed in 88dac52 |
| A phone that had crossed a split renewed for 10 s with no answer, and lapsed | 1123, 5131 | Probably a loan to a router beyond a new cut | Addressed in 69e26df and c912d2f; last seen in 8121 |
| At a merge, a router that a sleeper had left 20 s before took its route, and its real router threw it off | 8123 | Probably a contest that was won unopposed, before the routes were up | Seen once; reported |
| One packet for a restarting router's phone was dropped three hops away | 8121 | Not traced | Seen once; reported |
| The tentative winner of a conflict was not promoted 13 s after the merge | 9113 | Not traced | Seen once; reported |

As often, the check was wrong. Each was changed after reading the trace, judged again on the same record, and given a test on both sides of its edge. All but the last make the audit
**looser**, in the short run too, whose seed, workload and timing are as they were. So the rounds above do not measure the router alone. With nearly all of them in place, the audit still fails 0.2.0
in 18 and 16 checks (seeds 101 and 102, seven acts), `restart.graceful` among them.

| The check demanded | Why that was wrong |
|---|---|
| That two phones on credit at one address be named losers when they are made to ask | Neither has lost yet |
| That a new address be judged by the table at its ACK | The ACK must agree with the offer |
| That a merge disturb nobody just beyond a cut, nor for a squatter's location | A link that is cut one way carries news for 0.6 s, and a location names no phone |
| That a release end a claim at a router that had not heard it, or after all who had heard it lost power | A release is neither acknowledged nor saved at once |
| That a phone be cleared from a list only within 10 s of leaving, and 150 ms of returning | The router may learn of the leaving late, and of the return not until the phone speaks |
| That slow, paused, starting or jammed routers serve in 6 s, and give a clone its twin's route in 2 s | Both limits were the audit's own. A round trip in `crawl` takes up to 1 s. The promised 10 s now apply there. |
| That no claim be left by an offer that was taken back, by a request that a merge refused, or by a solicitation; nor be 16 s longer when it was slow | Each is saved before its answer |
| That an address which a station had sent from, or an offer from across a split, be the router's own choice | The phone brought it |
| That a pool with resting addresses from beyond a merge be not full | No table lists an address that rests |
| That a phone be kept on where a stray packet is all that its router has seen of it; that a lease be advertised in its last second there | Nothing showed its real address; it had run out |
| That a loser who was thrown off, and left, still hold its address | It had been told |
| That a silent IPv6-only phone be renewed where nobody knows its lease; that a loser's deauthentication come before its new lease; that a connection open though every SYN met an outage; that a clone lose no probe on a full link; that a location wait until a mend is noted | No router could |
| That an unknown lease be kept where another phone has declined its address (changed after the last check, for a short run) | To that router it is a visitor, which must not get a declined address. An ACK would keep the lease, so this is **looser than the brief**. |
| A conflict report where the second of two phones on credit is a twin (da64e2b, after the last check) | The twin looks like its phone having walked over, and both are then made to ask. A second reader accepted it. |
| Too little of full links: the rate limit took the place of the router's own queues | It is now on a bridge between the routers |

## Old lease files

Twelve daemons of each earlier release, one of them cut off, granted 190 firm and 40 tentative leases, with renewals, releases, declines and five conflicts. They were killed, and each
disk was opened twice, alone: by its own release, and by the new router (4fde992). For both 9e51378 and acf87a9, all twelve tables were equal in
addresses, phones, states and time left, and each of the 230 leases was on a disk. The new router renewed one, kept another from a stranger, and lost none when it rewrote the file and restarted.

That was done once, by hand. `tests/audit/old_disks/` now keeps a file from each release, with 38 records in all five states, and the table that the
release itself reads from it. `test_old_disks.py` opens both in every `./test`.

## The second reading

Everything that had been loosened, or changed with no second reader, was read by a model that had written none of it. Where a number could settle it, the number was measured.

### Tests

| Change | What was measured | Verdict |
|---|---|---|
| `stream_test`: a stream recovers 0.29 of its link at the 5% quantile, not 0.30 | 0.297 over 100 seeds, from 0.326 before 43faf9d. The median is 0.358. | **Looser.** The limit was moved to fit a real loss. It touches no promise. |
| The pacer's tests counted only drops, so a packet that queued for ever passed | In three of the four, every packet is carried. In the fourth, 8 of 9 were still queued when it ended. | **Was looser.** All four demand delivery again (224e274). |
| `Street::join` waits 5 s for an ACK, not 3 | 2 of 33 joins take 3.41 s, since the owner must first count as absent. The rest take 1.7 s or less. | **Looser**, and now 4 s, which is what the lab allows such a request. |
| Two pacing tests filled the link first, since its first burst passed unshaped | | They excused a fault: making the queue late also dropped packets. It is now made at the start, and the tests do not fill (3918294). |
| A quiet link is suspected within 30 ms, not 25 (f761179) | | **Looser**, by the design: one lost probe no longer makes a suspicion. |
| Two flood tests lose their route by a restart, not a cut (f761179) | | As strict. A new test has the cut. |
| The lab sees no outage while the same router's other probes reach the phone (18a6e1e) | | **Looser.** A black hole is still caught, but not one thin flow starved on a full link. The audit's `jam` has that. |
| `both-cross-a-split` mends at 12.5 s, not 20 (fe03a72) | | As strict on the promises. It is another case: the loser is now refused, where it had sometimes gone on to DISCOVER. |

### The lab's allowances

Of the 21 in `docs/promises.md`, 16 were as wide as their reason and no wider. These five excused what a router could do better, and were narrowed in af0b142.

| Allowance | Why it was too wide |
|---|---|
| A phone that returned unreported may be deauthenticated | For its whole stay, even after an ACK there. The audit found a real fault in just that place. |
| A phone that declines may go unserved | After one DECLINE, for the whole run |
| A slow DISCOVER counts toward a full pool for 4 minutes | A steward can ask the borrower. The audit found up to 16 of 253 addresses lying idle in dead loans. |
| A lease that is unknown loses packets to another station with its address | To any that had ever used it, anywhere |
| A named address may be granted twice while a router is away | A settled fragment has one stand-in, which can refuse the second |

Two stay wider than the promise, because nobody outside a router can see who hands out an address. A named address may stay tentative while *any* router is away, and
any unfinished DISCOVER in the fragment excuses silence toward a phone whose lease is unknown. The audit shares the first.

The lab's checks were changed again while the explorer was being cleaned, and each change was read.

| Commit | Change | Verdict |
|---|---|---|
| c3786a5, 2832747, fed36b3, bb55d82, 8fb27aa | Unheard releases, offers and promotions; a silent loser; a lost greeting; a third clone; a slow claim; an IPv6 loser's new claim | Accepted, as each is bounded by its reason |
| 1f1fdce, 851245b | A request's deadline starts again if any router starts or is parted meanwhile, even for a known lease | **Looser than the promises**, in which a fault elsewhere extends nothing. It excuses asking the steward, which is the router's own design. |
| bb55d82 | An unknown lease may go unanswered for 4 minutes after another phone's unfinished DISCOVER at a router that is out of reach | **Looser.** Since 69e26df the router means to grant there, so it may be needless. |
| 415b3a5, c912d2f | A resting address no longer excuses silence, but a declined one excuses silence or a NAK | Stricter, and **looser**, as in the audit |

### The audit's allowances

Each was switched off in turn, and eight full runs were judged again, to see what it excuses.

| Allowance | Runs of 8 that need it | Verdict |
|---|---|---|
| A named address is granted twice while a router is away | 0 | **Too wide**, as in the lab. Now only within 10 s of a change in the fragment. |
| A request for a taken address goes unanswered | 4 | **Too wide**: it covered any split, though ten routers can refuse. Narrowed, it caught requests for a resting address that were ignored for 5 s or more, which 86dcdc5 had just mended. |
| A phone is cleared from the list as it returns | 5 | Kept. It is the price of clearing at all, costs 0.3 s, and no address. |
| A phone whose lease is unknown is thrown off beside a squatter | 4 | Kept. Its 40 s are wider than any run needed, but a silent squatter may be asleep. |
| A firm lease loses packets for 2 s after a merge | 3, of the 6 tried | Kept. It is **looser than "only another firm lease can take its packets"**, read literally. A location that named its phone would mend it, for 6 bytes a roam. |
| A dead firm lease from an isolated disk beats a tentative one | 0 | Kept, as a stated limit. It is **looser than the brief**. |
| A table keeps a claim 5 s longer than its phone | Not switched off; 3 s did for renewals | The figure was fitted to the router. A claim that is too long breaks no promise. |
| Full links drop two probes in a row | 3, of the 3 tried | Kept, with a truer reason. In the one run that was counted, losses came only in the first 7 s, until the pace had found the link's rate. |
| A sleeper that two access points list | 3 | Kept. Only the phone could say. |
| An unheard release; a cut beside the router | 0 | Kept. Both are rare. The second is the audit's own limit. |
| A silent phone at a router without its lease; a roam just before a split | 2 and 1, of the 3 tried | Kept |

The doctored record for `own_share` broke that check with or without its doctoring, so the test could not fail. It is mended.

## The rewritten tests, read against the old

The rewrite replaced the lab's checks and many tests. Each change from 9e51378 to 6b3d054 was read by someone who had not made it. The lab's checks are much stricter on the whole. These had become looser, with no reason in the promises:

| Where | What | Outcome |
|---|---|---|
| Lab | The winner of two firm leases could be refused. Any conflict event excused a disagreement. Any start revived every claim ever made. A named address could be granted twice with every router in reach. Renewal stamps were not compared. One deliberate fault was dropped. | Closed |
| Lab | Any unfinished DISCOVER let a crossing phone go unanswered | Narrowed to 18 s |
| Lab | A clean stop anywhere made every fragment large. A phone that returned unreported could be thrown off for its whole stay. A slow DISCOVER counted toward a full pool for 4 minutes. | Reported |
| Unit | The merge's property test assumed that copies of a record last equally long, which hid a real fault. Two tests of a prefix's withdrawal were deleted. | Restored |
| Unit | A phone in the roaming tests waits 5 s for its ACK, not 3 | Kept: an owner must first count as absent |
| Unit | A stream's recovery is bounded at 0.29 of the link, not 0.3, and a lost batch has 200 ms, not 100. A storm's wake-ups have a fixed bound. The pacer's tests count only its own drops. | Reported |

Of 209 shrunk scenarios, 194 were deleted, nearly all without an `expect` line. They were not read one by one.

## Runs up to 0.2.0

From here on, this page is about the first router and the first checks. Fresh seeds, each run once, six to thirteen at a time on 8-core virtual machines. "Held" is by the checks as they then were, so the rows
do not measure the router alone. A short run is the one in `./test`: `--acts clash crash blackout`.

| Router at | Full runs held | Short | Aimed | What broke |
|---|---|---|---|---|
| acf87a9 (0.1.0) | 0 of 20 | | | Sleepers, DECLINE, prefixes |
| 3c4317b to ca1393e | 0 of 58 | | | The same; a lease cut short; second leases; twins |
| d45a3f0 to ac789de | 31 of 71 | | | An impostor; sleepers; firm made tentative; late leases |
| 440febd to b472253 | 165 of 224 | | | Sleepers; clean stops; prefixes withdrawn; false alarms |
| 8a85555 | 45 of 50 | | | Clean stops; a phone that crossed a split; false alarms |
| 1d50554, a9d8e4b | 24 of 34 | 93 of 98 | 47 of 53 | Clean stops; sleepers; a prefix withdrawn; a slow grant; false alarms |
| bd4d227 | 31 of 39 | 71 of 72 | 35 of 40 | Clean stops; routes taken on a guess; firm made tentative; false alarms |
| 4e37acb | 6 of 7, and 8 void | 64 of 64 | 30 of 32 | A clean stop; two false alarms |
| 102adde | 18 of 20 | 39 of 40 | 54 of 56 | A sleeper; a winner renumbered; three false alarms |
| 582a357, e10da56 | 10 of 12, and 2 void | 59 of 60 | 18 of 22 | A prefix not withdrawn; a slow grant; a dead lease from a disk; false alarms |
| **7b659db** | **37 of 40** | **70 of 72** | | The five below |

The last row is the one to go by, and **it is not clean**. It is the final router, and the checks were fixed at c10a0bc before it began.
The full runs are seeds 8000 to 8013, 8020 to 8031 and 8040 to 8053, and the short ones 8100 to 8171. Twelve full runs used netlink, seven plain
routes and five twice the phones. None was void. No duplicate went unsettled, no loop lasted, and no clean stop lost a packet.

| Seed | Check | What the record shows |
|---|---|---|
| 8027 | `guards.own_address` | **A fault of the router, not explained.** A firm lease was acknowledged at once and flooded, and its granter was killed and restarted. The phone had crossed a split. An impostor sent from its address for 1.2 s, got the route, was adopted, and was named the winner. Routers treated the lease as recalled, with no power cut. |
| 8010 | `roam_reached.probe` | Plain routes: two probes died at one instant, at routers whose way had been whole. A link had been mended 0.2 s before, toward one whose cut was not yet noticed. They probably turned that way, but no packet shows it, so it stands as broken. |
| 8002 | `loser_told` | A false alarm. The loser was told 2 s after the merge, and the check fell due after 1 s. Corrected in 42649f3. |
| 8131, short | `not_refused` | 2 s after its start, a router threw a phone off for an old revocation from a disk. The phone kept its address, and the router was within its 5 s. Excused in 9149745. |
| 8166, short | `firm_not_revoked` | A false alarm. Ten routers heard of the lease over a link that had just been cut one way. Corrected in 6ebf579. |

The last three hold when they are judged again. A second batch, on the same router with those corrections, held in **34 of 36** full runs (seeds 9000 to 9035) and in
all 72 short ones (9100 to 9171). Both failures were `clones.settled`, and neither was traced. In 9016 one packet for two phones with one MAC address came out at the
wrong router. In 9021, with plain routes, 13 did so over 3 s.

### Why the short run failed by chance

Of the 334 short runs before the last row, 8 broke. There was no one cause.

| Runs | Cause | Cure |
|---|---|---|
| 3 | The router left a sleeping phone without a route until it renewed | Fixed, below |
| 1 | The router renumbered a phone for a dead lease from an old disk | A stated limit, excused in 0cc5fb9 |
| 4 | False alarms: a verdict between two readings, TCP's backoff, a roam just before a split, a sleeper woken on purpose | Corrected, below |

Two more broke in the last row. Each cause that was seen is dealt with, but each batch has shown a new one, so expect about one failure in 50
until a long batch shows fewer.

Beside other heavy work it was also void, or lost probes, when the machine stalled a daemon or the phones' one thread. That thread now does
a quarter less: probes are traced in a second process, and tables are parsed at the end. It still needs a machine that is not overloaded.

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
| A router that a sleeper had left took its route when the new one died, or across a split on an old station list | 4764fa3, db05f62 |
| Bare word that a location was outdated, over a dying link, ended a sleeper's route for good | db05f62 |
| A sleeper had no route if its router died between the ACK and the location | 2b39659 |
| After a merge a guessing router took an awake phone's route three times, which passed for a clone | d5a3693 |
| An unused claim took the route of a phone that had crossed a split; a prefix was withdrawn for a verdict that did not stand | 4764fa3 |
| Once a conflict's winner had gone, the loser's old prefix was not withdrawn | d5a3693 |
| A clean stop lost packets, about once in 100 stops: a detour lacked host routes, or was refused as it had just restarted | b1c87e7, 7d2b7ea |
| A late renewal was never confirmed by use, so a firm lease became tentative | f396716 |
| After a power cut, a conflict's winner was renumbered when it sent DISCOVER | 0440519 |
| A phone that wished for an address on loan got no answer for 8 s, since each retry tried the wish again | 7b659db |

Several were regressions that the simulator's tests had passed. Twice the manual was wrong and
the router right: on how long a declined address rests, and on the phones at a stopped router.

These break no promise, and remain:

- A phone is thrown off for 0.3 s when a grant that it never heard of loses a conflict. It keeps its address.
- A winner that crosses a split to where its rival's lease still stands is refused there, so both phones are renumbered.
- After a verdict was reversed, a sleeping loser was revoked only 6.7 s later. The cause was not traced.

## Where the audit was wrong

Each check was changed only after reading the trace, and judged again on the same record. Each change since 1d50554 has a test on both
sides of its edge, but for the mark on a reconnection and fef629e.

- **The guard's check excused its own failure.** It held an impostor to the guards only while the victim kept its lease, so a
  successful theft was exempt.
- A conflict can be reported and settled between two readings of the tables. The logs now count, if the loser was revoked.
- Only packets that arrived showed a path, so a route that turned onto a link just after its cut seemed untouched by it. In one run no
  packet showed the turn at all. That cause is inferred, and a cut at the router where the packet died now counts until one shows otherwise.
- A reconnection was told from a roam by a gap of 10 ms, which a busy machine exceeded. The phone now says which it is.
- After an outage, one end's retry can bring a single TCP echo while the other end is still backed off.
- A firm lease can reach a small fragment sooner than it must. A lease that a third phone ended at once makes no duplicate.
- A deauthentication is not the loss of an address, if another claim of that phone's has just been revoked.
- A NAK of an offered address was taken for a NAK of the phone's own. An address rests for 10 s, so a pool can be full unseen.
- That rest stands still in a power cut, since no router can tell how long it was off. The check counted the dark as rest, and so took four addresses of a full pool for free.
  Their leases had run out in the 5 s before the cut. Three were handed out within 12 s of the start, and the fourth was on loan for an offer.

These are excused because no router can know:

| Excuse | Why |
|---|---|
| A DISCOVER across a split gets a new address | It names none |
| So does one after a power cut, if routers have named the phone a loser | The other claim may have run out in the dark, or may not. This is looser than the promises, and is a stated limit. |
| A DISCOVER in a small fragment gets a tentative lease, after a power cut to all or in the firm lease's last quarter second | The lease may have ended, and then a firm one is forbidden |
| A verdict has 10 s again when a phone returns whose lease was known only from a disk | Until then the lease may have ended |
| A silent phone with a rival is deauthenticated with no report, if its lease is unknown or in doubt | Only its next request shows the lease |
| A phone has a merge's 10 s if it roamed in the 2 s before the split, or its twin was across it | The far router cannot tell whether it came back and fell asleep |
| A phone with a rival loses packets for 2 s after a merge just beyond a cut | News crosses a cut that is under half a second old, and looks like a roam |
| Where its lease is unknown, a phone loses packets for 3 s to a station that sends from its address | They look alike |
| A silent phone is not reached at a router that started without its lease | Nothing names its address |
| A sleeper is misplaced if two routers list it after a restart, if it came to a dead router, or if it was heard on both sides of a split within a second | Only the phone could say |

Three excuses went in d37098e, once the router no longer needed them: a sleeper's packets after a power cut, an IPv6-only loser's wait
for ten routers, and a prefix that is withdrawn for under 0.1 s.

## Can it fail?

`test_checks.py` doctors a correct record once for each check, and a test fails if a check lacks one or is missing from the list.
Daemons at 69fbf86 were also built with each of the 18 faults in `tests/broken/breaks.py`, and run once through
`--seed 9 --acts split clash blackout flap`. The same build with no fault held. The expected check caught 16:

| Fault | Caught by, and how often |
|---|---|
| ACK before saving; granting a taken address | `outlives_granter` (22); `no_second_grant` (70) |
| Dropping flooded leases; shortening them | `in_table` (1,078; 1,535) |
| Refusing a reconnection; ignoring renewals | `not_refused` (233); `renewed` (78) |
| Ignoring a returning phone; believing a late disconnection; dropping flooded locations | `probe` (793; 404; 933) |
| No feasibility test | `hops` (1,120). That run was also void. |
| A winner by arrival order; no conflict event; no deauthentication; clones that fight on | `same_winner` (2); `logged` (1,418); `loser_told` (7); `clones.settled` (6) |
| Revoking without ten; never promoting | `firm_not_revoked` (1); `large_is_firm` (47) |
| A stale count of the fragment | **Missed** in that run. `no_new_firm` caught it in one of six more, on seeds 11 to 16. |
| ACK before a neighbour saves | **Missed.** These acts lose no disk, and the flood takes only milliseconds here. |

A daemon built without its two routes for the pool broke `guards.pool_stays_inside` 94 times, in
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
| 9b50cb9, 4e37acb | The test transfer uses CUBIC, and retries at least every 2 s | Accepted. The stall was TCP's, and an outage now breaks it sooner. |
| 974f17e | Runs with babeld and BIRD last longer | Accepted. **Looser**, but only for the peers. |
| 9cbbc84, dd18c9b | A wait for the kernel's address; an IPv6 address is judged by its lifetimes | Accepted. The limits are unchanged. |
| 1a2b245 | A sleeper is judged from when routers could know of it | **Refused** in part: one that arrived asleep was excused for its whole stay. Narrowed in b8aef7f. |
| b8aef7f, 65a344a, e93f68c, dff5f97, 582470e | More allowances for sleepers; the lab's phone keeps two prefixes | Accepted, as each is bounded by its reason |
| 907f547, 03dddbe, 29d0b99 | A merge that brings a claim restarts the 10 s; opposite revocations in a merge's first 2.5 s | Accepted. `tables_equal` now takes a record's end from the router. |
| e0f2327, 69f3035, b37e393, f6b9dc7 | Firm claims whose ACK was missed; what a router had to know; clones that are reconnecting | Accepted |
| 5eacca3 | A firm record from a disk counts as confirmed | Accepted as a stated limit. It is **wider** than its reason: any router that was ever among ten will do. |
| 66ed5f6 | A fragment is not settled while 24 or more routers near the granter are starting | Accepted as a stated limit. It was written after the run that it excuses. |
| Others up to 7b659db | Moved code, new interfaces, new cases | None is weaker |

These were accepted by reading. Most come with a scenario that needs the allowance, and few with a test of its far side.

## The lease fixes after 0.3.0, read a second time

The tester of the lease fixes (a model) read each changed test against the old one, at c413a33. It accepted the deleted allowances, `fragments.cpp` and `found-winner-changes-twice`.
The answers below have had no second reader of their own.

| What it found | What was done |
|---|---|
| The lab's `share.*` used the router's own ring, so an arc that the ring lost was excused | It works out the seats itself. The breaks `lose_arcs` and `borrow_from_nobody` are caught. |
| The audit excused absent routers' arcs, and a wiped router's, for ever | The first ends after 3 minutes and 10 s. The second ends once the router has caught up and had 10 s in reach of the one before it. Both are tried from both sides. |
| `declined_rests` excused a wish, a squatter, and all of that phone's later holds | Only an INIT-REBOOT, a renewal or a claim that still runs is excused, hold by hold |
| The model's invariant 4 skipped generation 0 | Only after a split or a stand-in's loan |
| `decliner-names-its-address` replaced a scenario that was right | The router sends the decliner a NAK again, and `declined-address-is-refused` is back unchanged |
| Two unit tests had each dropped a half | Both halves are back. The steward's test tries INIT-REBOOT and renewal, after 1 s and 181 s. |
| `conflicts.cpp` copies the router's rule for a loser that stayed, and nothing showed that it can fail | It still does, and a router that withholds that NAK got past it: the loser has a new address before the check falls due. `loser-stays-in-a-small-fragment` fails on that router, by its `expect`. |
| No scenario's duplicates came from a split of over 3 minutes | `duplicate-after-a-long-split` |
| Two `found-*` scenarios might no longer meet their races | They do not: `found-firm-again-after-a-revocation` and `found-sleeper-returns-with-a-new-address` pass with their fixes undone. The two `StaleEvidence` tests fail then. |
| The demo's workload was changed after it got worse | The old one is `short-split-in-a-busy-pool`, and the manual gives its wait. The manual says that the demo's duplicates are staged. |
| The test of deadlines reused its replicas, and did not go through `Store` | Dealt with separately, before these |
| In 60% of the explorer's first splits the sides have never met, so old seeds are other stories | **Not done.** The explorer has not been given a share of splits of over 3 minutes. |

## The allowances, switched off again for 0.4.0

This was done by a model that had written none of the checks or fixes. Its own changes have had no second reader. Each run was judged once as usual, and once more for each allowance with that one off.
The lab's figures are for 5,100 explorer seeds from 810000000: 1,500 each of the full mix, `--conflicts` and `--sleepers`, and 600 of `--slow`.

### What had been loosened since 0.3.0

| Change | Reading | Outcome |
|---|---|---|
| A former owner's arc is left out of a fragment's share (a6ac660, e566781) | Right for a router that word has reached. **Too wide** otherwise: it kept a seat for every router in the scenario, even one that had not started, or that nobody here could have heard of. | Only routers of which word can have come, directly or through others, have seats. |
| A pool is full once the fragment's own arcs are | 137 seeds need it. It is **less than the brief asks**, and the README lists it. The other choice granted addresses twice. | Kept |
| An IPv6 probe from an earlier prefix is no word (875b4bf) | Right, but **too wide**: it passed over every IPv6 probe of a phone that had ever used another address. | Each probe now records whether the phone had the prefix. |
| A tentative loser that has been away gets no NAK among fewer than ten | It follows from the fourth promise. The check copies the router's rule, so it shows only that the router keeps it. | Kept |
| No outage while the same router's other probes arrive (18a6e1e) | **Too wide**: its reason is a full link, and it asked for none. No seed or scenario needs it. | Only while some link is half full, or links share a channel. A flow that starves then is still not seen. |

### Narrowed or deleted

| Allowance | Now | Why real daemons on a busy machine do not fail it by chance |
|---|---|---|
| A silent phone that associated twice within 1 s | Deleted | No scenario that runs on real daemons reached it |
| An unknown lease waits if any router is parted or starting | Only its steward | The same |
| A claim from a disk counts everywhere | Not at a router that saw it run out | The same, and it has 5 s more than any other claim |
| Any clean restart makes every fragment large | The restarting router counts, and no other | It follows from the scenario alone |
| Two ACKs of a named address after any fault | Only if its steward came or went, or a link changed | It takes two phones that name one address in one fragment within 5 s, and an owner that seems absent for 3 s. A lab that is held up so long is void. |
| A named address is tentative while any router is away | Only its owner, former owner or borrower | It takes an owner that seems absent while in reach, which failed the old check too wherever no router was away |
| Any exchange that began before a cut may end in a firm lease | Only if it was written within 5 s | It goes by the router's own event, and a delay only makes a confirmation stale |
| Tables may differ within 10 s of the end of any ACK for the address | Only while a claim that one of them shows has under 10 s left | That time is in the same dump. It also ends a false alarm for claims from a disk. |
| The audit: two ACKs after any change in the fragment | Only a change of steward | The audit records a stall as a pause, which is such a change. None of three runs needed the allowance at all. |
| The audit: a named address is tentative while any router is away | In a roomy pool, only its owner or a granter | The short audit's pool is tight, so it never applies there |

### The allowances that stay

A router sees the same in both histories, and no answer is right in both.

| Allowance | Seeds that need it | One history | The other |
|---|---|---|---|
| A claim from a disk lasts again | 23 | The router was off for a second, and the lease runs | It was off for a day |
| A DISCOVER gets another address | 79 | The phone has a lease across a split | It is new |
| No answer while another phone's DISCOVER is open | 0 | That phone's REQUEST for this address is on its way | It has gone |
| No answer while the steward is parted or starting | 0 | The steward has just lent the address to another | It has not |
| Two ACKs as a steward changes; a named address stays tentative | 0; 70 before narrowing | The owner is dead, and this phone alone has the address | It is cut off, and has given it to another |
| A contested lease stays tentative | 0 | The owner refused for a rival that is still there | The rival has gone, and its claim runs on |
| A small fragment refuses a REQUEST for an offer | 0 | The phone has a firm lease on that address across the split | It is new, and only took an offer |
| A loser that was away gets no NAK among few | 10 | It was promoted across the split meanwhile | It stood out of range |
| A fragment's share is all of its pool | 137 | The absent owner is dead | It is behind a cut or a slow link, and lending |
| A former owner's arc | 6 | The absent router knows of this one | It does not, and lends from the arc |
| A loan to an absent router counts | 0 | The borrower used it | Its phone walked on |
| A silent phone whose lease is unknown, or whose greeting fell in a restart | 157; 0 | It has this address | It has another |
| A silent phone that was still listed; it may be thrown off | 27; 28 | It has come back | It is still elsewhere, and the list is stale |
| Another station uses an unknown lease's address | 0 | This phone has the lease, and that one is a squatter | The reverse |
| A sleeper with a lost claim is thrown off once | 0 | It uses the lost address | It uses the other |
| A duplicate is not reported after a DISCOVER | 0 | The phone held the offered address before | It did not |
| A full pool is not reported just after a fault | 2 | A router with free addresses is about to answer | It has gone |
| Clones | 0 | Two phones | One that moves |

The rest are not of that kind. A claim that is longer after a slow save or with IPv6 breaks no promise. The limit of three declines is a guard, and a late renewal after a merge is a limit of a link's rate.
Clean restarts, news in flight at the end, and probes lost in a row are limits of what the lab can see.

Of the audit's allowances, 20 were switched off over three runs of five acts each. Five were needed: the fragment's share, the tentative named address, the sleeper that two access points list,
a location from across a split, and two lost probes on full links. Three runs cannot show that the rest are needless, and the short audit must not fail by chance, so they stay. Their histories are those above, but for two.
A phone that is cleared from a list as it returns has either come back or not. A location that names no phone, for 2 s after a merge, is **a fault of the router's**, which the README lists.

### What the audit lacked

Its roomier pool had 2,045 addresses, which a router counts as tight. It now has `--pool-bits`, `--lease`, `--delay`, and the act `commute`, in which phones release and come back at a router that stalls.

Its phones answered every ping from their link-local address, to `fe80::1`. That is right for a probe. But a router asks for a prefix from a global address, and a phone answers that from its own prefix if it has one, and to the asker.
So in the audit that question showed no prefix and asked for no lease. `--pongs-by-scope` answers it properly. It is off by default, since it changes what the short audit's phones send.

| Run | Result |
|---|---|
| `--seed 2 --pool-bits 18 --lease 3600 --delay 2 --pongs-by-scope`, five acts | **Broken** once. Just after a merge, a router that still listed a sleeper took its route for 0.34 s. |
| `--seed 3 --pongs-by-scope`, five acts | Held |
| `--seed 4 --pool-bits 18 --lease 300 --delay 3 --pongs-by-scope`, five acts | Held |
| `--seed 5`, every act | Held |
| `--seed 6 --pool-bits 18 --lease 300 --delay 2 --pongs-by-scope`, every act | Held |

### Fresh seeds with the stricter checks

Of 10,200 seeds from 840000000, in all five mixes, three failed. Each fails the earlier checks too.

| Seed | What happens |
|---|---|
| 840001510 | Two routers meet the district, and 9 s later one is cut off alone. It has no share yet, and its new phone waits. The check knows former owners only in part. |
| `--conflicts` and `--sleepers` 840000569 | At a merge, a sleeper loses packets for over a second to the location of a squatter whose router is out of reach |

In 11,000 from 830000000, before the last narrowing, two failed: `--sleepers` 830001725 in that second way, and `--delays` 830002237 by [a loop](explorer.md#what-it-could-not-find-in-030).
`--conflicts` 810000545 has a loser that comes back unreported, and is thrown off after 4 s and not 1.

## A second reading of the changes for 0.4.0

A second reader (a model) read the changes to the checks, the model and the audit from cd3bfa0 to 03e3448. It had written none of them.
It found no check that is wrongly looser, and no failure by chance.

| Change | As strict? | Can it fail by chance on real daemons? |
|---|---|---|
| Only an address's steward excuses a wait or a second ACK, and only its owner or a borrower a tentative lease | Stricter. Each new excuse implies the old one. | Not seen. The ring follows from the radios' addresses, which are the same in both engines. |
| No seat for a router that nobody has heard of | Stricter, but for one corner. The arc of such a router no longer joins the share after 3 minutes, unless the one before it does. That is right: the fragment cannot know of it. | It follows from the scenario alone. |
| A claim from a disk does not count at a router that saw it run out | Stricter | Not seen. It leaves 10 s. |
| A clean restart counts only the router that restarts | Stricter | It follows from the scenario alone. |
| Two close associations excuse nothing, and an old prefix only where the phone lacked the new one | Stricter | Not seen |
| Other probes excuse an outage only beside a half-full link | Stricter. Any link of the district still counts, even one off the path. | Not seen |
| A firm lease is judged by when it was written | Stricter | It differs only for an exchange of over 5 s. |
| Tables may differ while a shown claim has under 10 s left | It excuses one more case, a claim from a disk that ends at the dump. The old check was wrong there, since no ACK dates such a claim. It now takes the router's word for the time, as the rule for a lease's end already did. Otherwise it is stricter. | Not seen. A renewal in flight is still excused, by other rules. |
| The audit's `on_trust` and `owed_firm` | Stricter | In one short run, `on_trust` was never asked, and the new `owed_firm` judged the same 210 ACKs as the old. Its new case needs a table of 50 rows or fewer, and the least there was 180. |
| The audit's new options and act | The short audit's pool, lease, acts and pongs are as they were. | No |
| The model's confirmation that ages, and the explorer's `--delays` | They only add. The model fails without the safeguard. | No. Both run in virtual time. |
| The unit tests that were rewritten | As strict. They fault the owner, or fill a link, and also show that nothing else excuses. | No |

The short audit ran once, and held. 24 of the 56 named scenarios for real daemons ran once each, with a load of up to 63 on 32 cores, and all held.
They were those nearest to these changes, with all six that have short leases. All 56 held in the simulator on 12 new seeds each.
So few runs cannot rule out a rare failure.

### Twenty runs at 7749e10

Seeds 4401 to 4420 ran once each, ten at a time. The second ten all held. The first ten shared the machine with other work and were void, with phones delayed by 0.8 to 6.8 s.

In five void runs a phone that won its address was deauthenticated, 11 times in all. Three of those were traced. Each phone had come back to a router within a second, and the deauthentication
that clears a stale station was due before its return. So the rig most likely read it late; that is not proved, but no valid run shows it.
Two void runs also broke `clones.settled`, and two `arp.answered`. The run that was delayed by 6.8 s broke many checks. None of those was traced.

### A record with no allowances, at 8232c2a

The core's tester (a model) wrote the recorder and the checker: two runs of 21 daemons under faults, and twelve scripts. No daemon crashed, no loop lasted 1 s, and no fragment granted an address twice.
All 6,161 acknowledged leases survived their granters. Other promises broke. A lease was missing from a table in 54 of 9,264 looks after a power cut or a lost granter, and ended early in 32 of 1,898.
In a small fragment, 14 of 499 were not kept. These were not traced. In the same tester's run at 1dd2183, most of those that were traced were phones that crossed a split to where their lease was unknown.

### The tests of K31 and K32

| Test | What was measured | Verdict |
|---|---|---|
| `test_replay.py` with `rto_min` | With plain routes nothing is replayed. The data then came after 5.1 s, and all three cases failed. With replay it came within 48 ms, in 72 roams. 12 runs passed with `rto_min`, and 12 without. | As strict about a lost segment. **Looser** about time: a replay may take 5 s, not 200 ms. A bound of 200 ms on the quickest of its three roams, from when the phone speaks, brings most of that back, and has been added. |
| `stream_test`: 0.29 at the 5% quantile, not 0.30 | 0.297 on its own 100 seeds, and 0.2998 on 1,200 | **It cannot go back.** The limit was moved to fit a real loss, from 0.326, and that loss is still there. It touches no promise. |
| A quiet link is suspected within 30 ms, not 25 | 27 ms, with no clock or network involved | **It cannot go back**, and the change was right: it waits for a second probe, which another test demands. 28 ms would hold. |
| `join-beside-a-cut` | 30 of 30 new seeds pass. The slowest join took 77 ms, of 220 allowed. | It no longer needs its seed. |
| `Routes.WakeRoutersSeldomEvenInAStorm` | 30 new seeds give 88 to 135 wake-ups a router a second, of 145 allowed. The mean is 113, of 120. | It passes. But seed 1 is held to 120, which 7 of the 30 exceed. |

Two tests thus still lean on their own seeds. The storm's bound for seed 1 is one. The other is `Stream.SlowsDownForASlowLinkAndRecovers`, whose bounds for the first 100 seeds fail on 5 of 12 blocks of 100.
Neither can fail by chance, since both run in virtual time. A change that only moves the dice can fail them.

## What it does not cover

- Scale, link delay of over 4 ms, and the figures; NAT; rate limits; failing disks; the control socket's events.
- A kill keeps the page cache, so a missing `fsync` would pass. The simulator, and runs on several machines, lose unsynced writes.
- Which of two firm leases should win, and which router hands out an address: neither can be seen from outside.
