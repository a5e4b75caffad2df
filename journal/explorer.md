# The explorer: stories, not single faults

## The problem

The promises break in races a few milliseconds wide, such as a kill just after an ACK. Faults drawn one by one at
random times almost never meet them.

## The design

A seed draws up to eight *stories*. Each is one fault with the phones' moves that make it dangerous, and its delays
are drawn from a range, a quarter of it or a sixteenth. Two stories in five begin within 2 s of the one before.
They know nothing of each other; a tidying pass drops the steps that no longer make sense, and then writes the
scenario and reads it back, so that what runs is exactly what a file would hold. The shrinker uses the same pass,
and so may delete anything.

Each run is a forked process, since assertions abort. A seed takes about 0.13 s of one core.

Failures are grouped by their message with the numbers taken out, and a shrunk scenario must fail in the same
words. Grouping by promise alone would have hidden several bugs behind the commonest.

## The first 3,000 seeds

179 failed, in 15 kinds. Most shrank to under five events. Some were faults of the lab or the checks. These were
the router's:

| Bug | Shrunk to |
|---|---|
| Two phones with one MAC address never settled, as each renewal announced its location again (92 seeds) | 2 routers, 2 events |
| The loser of a conflict was revoked but never deauthenticated, if it had been silent for 12 s | 4 routers, 4 events |
| A claim that was saved but never acknowledged came back from disk and evicted a live holder | 5 routers, 4 events |
| A firm lease in a fragment that never had ten routers: one confirmation came before a cut, and one after a mend | 10 routers, 4 events |
| A phone that greeted a router that had just started, and then slept, got no route | 1 router, 4 events |
| A phone that crossed a split to where its lease had lapsed got no proxy ARP until it renewed | 10 routers, 4 events |
| A phone sent DISCOVER and walked on. Failing to find ten routers, the first router released the firm lease that the next had granted. | 11 routers, 7 events |
| Two phones with one MAC address were not reported again when their address changed | 6 routers, 24 events |
| A phone that came back with another lease was given the IPv6 prefix of its earlier visit | 4 routers, 6 events |
| The route of a lapsed, silent phone kept out one that arrived with its address | 4 routers, 6 events |
| The winner of a conflict lost its route to the loser's newer location, until it woke | 5 routers, 5 events |
| A router that was paused during an adoption forgot the phone | 3 routers, 4 events |

## Counting what is met

A clean batch proves nothing about a case that it never reaches, so the summary counts situations as well as
failures. It showed that those 3,000 seeds had brought two firm leases together in a small fragment only once: that
takes 20 routers, a tight pool and two cuts. With a story of its own, it came up 6 times in the next 1,000.

## Aiming at the rare cases

Batches of 20,000 seeds had one to five failures each, nearly all about conflicts, so a clean batch would have been luck. `--conflicts` draws
tight pools and more stories, among them phones that go to and fro across a split in the middle of DHCP. It meets 7 duplicates a seed
where the full mix meets 1. Once the known failures were fixed, the full mix passed 10,000 seeds and this one still failed 7 in 8,000.
It is an option, so that old seeds keep their meaning.

About a quarter of what it found were faults of the checks. Most gave a router less than the promised ten seconds, because a renewal or a change
of winner made a duplicate fall due at once. Several others were made by the fix before: the table in
[leases-and-conflicts.md](leases-and-conflicts.md#who-has-a-lease) lists them. So every change to the granter needs a batch of its own.

`--sleepers` does the same for [sleeping phones](sleeping-phones.md).

## A denser mix

With those fixed, `--conflicts` still failed 7 seeds in 160,000, and the full mix none in 60,000. That is too seldom to learn from, and too often to pass.
So the explorer was changed for a while in two numbers: 9 to 16 stories a seed, and three in five beginning within 2 s of the one before. With `--most-routers 24` a seed
costs no more. Of 870,000 such seeds, a third of them from the full mix, the first 80,000 had 10 failures, and the last 160,000 had 2. It is not an option of the command.

Half of the failures were the router's. [leases-and-conflicts.md](leases-and-conflicts.md) has them. The rest were the checks', of two kinds:

- **The check misread the record.** Events name a record only by its stamp, and stamps repeat after a power cut. A revocation read from a disk passed for a new verdict.
- **The check asked what no router could know**, such as the claim of a phone that had sent nothing. [strict-checks.md](strict-checks.md) says where that led.

A shrunk scenario is a race of milliseconds, and one more byte in a message can move it. Each fix was switched off in turn, with every scenario run against it. Of 26, eight were caught by none.
Five scenarios got a seed that meets the race again, and one fix got a unit test. One rule proved needless and went. Two fixes have scenarios that failed when they were found, and
no longer meet their race in 500 seeds: `found-lapsed-record-from-a-disk` and `found-frame-from-another-address-adopts`.

## Where it stands

This is 0.2.0; [strict-checks.md](strict-checks.md) goes on from there. `--conflicts` went from 7 failures in 160,000 to none in 40,000.
The full mix fails about as often as before, 3 seeds in 200,000, though no longer in who holds an address. It has clones, bad links and larger districts, which the denser mix reached less.

Earlier runs, each on fresh seeds:

| Commit | Mix | First seed | Seeds | Failed |
|---|---|---|---|---|
| ac789de | Full | 50000000 | 100,000 | 3 |
| ac789de | `--conflicts` | 51000000, 52000000 | 50,000 | 7 |
| 440febd | Full | 61000000 | 70,000 | 0 |
| 440febd | `--conflicts` | 60000000 | 60,000 | 3 |
| b472253 | Full | 80000000 | 150,000 | 3 |
| b472253 | `--conflicts` | 81000000 | 50,000 | 3 |
| 8a85555 | Full | 90000000 | 60,000 | 1 |
| 8a85555 | `--conflicts` | 84000000, 91000000 | 48,000 | 3 |
| 1d50554 | Full | 100000000 | 60,000 | 0 |
| 1d50554 | `--conflicts` | 101000000, 102000000, 103000000 | 160,000 | 7 |

Seed 41000641, which had failed once on older code, passes in both mixes and was never traced.

## What it could not find in 0.3.0

Testers (models) found lost leases on real daemons that a million seeds had missed. `--delays` adds the stories that were lacking, as a mix of its own, so that other seeds draw what they drew.
Each fix was then taken out again, and the first 200 seeds run. With every fix in, none of them fails.

| Taken out | Seeds that fail | What else it took |
|---|---|---|
| A late RELEASE spares a newer lease | 5 | A simulated daemon read its queues in order of arrival, so the race could not happen. With the story alone, no seed failed. `pause` now has `phones_last`. |
| A confirmation ages, and a firm lease needs routes to ten that have been there for 2 s | 7 | The check excused any exchange that began before the cut. It now goes by when the claim was written. With the last of these rules left in, no seed failed. |
| A hung write fails, and a renewal gives up on its steward | 5 | A disk that can hang, and a phone that sleeps into the last third of its lease. With only the renewal's rule out, no seed failed. |
| A lease from a disk is cut to its deadline | 10 | A station that names the dead address. The check excused a claim from a disk at every router, and now only at those whose clocks cannot date it. |

Its first 4,000 seeds found one new bug in the router, a lasting loop after a split of over 3 minutes (seed 830002237, `freed-location-crosses-an-older-one`).

Its pools are of every kind that the router knows, but its crowds are too small to fill one of over 4,096 addresses. The simulated phones never decline an address during a pause.

The exhaustive model had failed saves and stopped clocks already, and now has a confirmation that ages (`model.without_dated_answer`). It also has an ending that is read late. That is caught before the ownership
rules, so the model restates the guard, and checks the rule but not its code. Without the guard, as in 0.3.0, it loses an acknowledged lease in 11 steps (`model.without_a_guard_on_endings`).
A late ending beside a crash, a cut or a second one showed no fault in up to 7.6 million states, and nor did splits, merges, crashes and newcomers in a roomy pool and in a large, tight one.
With two requests and a wait, the search outgrew 25 million states. The model has no deadlines, and its phones share no search of an arc.

## The search before 0.4.0

At 58bc622, 18 of 100,000 seeds from `--first 970000000` failed:

| | The full mix | `--conflicts` | `--sleepers` | `--slow` | `--delays` |
|---|---|---|---|---|---|
| Seeds | 60,000 | 17,000 | 17,000 | 4,000 | 2,000 |
| Failed | 12 | 1 | 5 | 0 | 0 |

At cbb9c24, 17 of those still fail. The first three rows are the only ones that were looked into; the others are matched to a known issue by their symptoms and faults alone.

| Failed | What happens | Known issue |
|---|---|---|
| 1 | A firm lease among nine routers | `ten-routers-never-at-once` |
| 1 | Three clones do not settle | `three-clones` |
| 1 | A firm lease loses packets for 1.6 s to a rival at a merge | `tentative-rival-takes-a-firm-route` |
| 4 | A phone loses packets for 1 to 2 s in a tight pool | Probably the same, or `squatter-takes-a-firm-route` |
| 1 | Another phone gets a sleeper's packets after power cuts | Probably `sleeper-on-a-lost-lease-that-looks-older` |
| 1 | A new phone is reached in 2.2 s among slow routers | Probably `new-phone-far-among-slow-routers` |
| 5 | A new phone waits for an address | Probably `lone-router-meets-a-split-district` |
| 1 | A new phone gets no offer behind slow links | Probably `last-addresses-behind-slow-links` |
| 3 | A tentative lease is not promoted | Probably `former-owner-that-knew-its-heir` |

## Three seeds before 0.5

| Seed | What happens | Verdict |
|---|---|---|
| `--sleepers` 630202195 | A lone router's disk loses the only copy of a lease, and the address is granted again. | A [limit](limits-of-leases.md), since the phone has left and no other address is free. Shrinking it found a bug, below. |
| `--conflicts` 650101306 | A router that lost its disk takes an absent one for a former owner. That is back 1.5 s after the start of the router between them, and a phone names a lapsed address 9.5 s later. | Known: `named-address-while-a-former-owner-counts`. It holds if the start is 1.3 s earlier. It is no regression, though 81da8e1 passes that seed: the shrunk file fails on 4 of 60 seeds, and on 14 there. |
| 43102869 | Three routers that had never all met do so just after cuts. Each learns of an absent former owner, so a duplicate's loser waits 191 s for an address. | Known: `three-routers-whose-arcs-are-all-taken`. It holds if they have met before, and fails on 81da8e1 too. |

**The bug.** In the shrunk 630202195 the first phone stayed, on credit, and other addresses were free. Only the unused grade looked at locations, and a router that has restarted lends none of that grade.
So the rule that allows for a lost disk made it draw blindly. For those 3 minutes a steward now prefers, among up to 64 free addresses, one that does not have a location without a record.
It is a preference and no bar, or a station that moves from address to address could empty the pool. `lone-router-loses-its-disk-among-phones` broke `lease_saved` on 20 of 20 seeds, and now holds on 40 of 40.

## 50,000 seeds after the new rules

At e5cf3b43: 25,000 of the full mix, 12,000 each of `--conflicts` and `--sleepers`, and 500 each of `--slow` and `--delays`. None lost a lease, granted an address twice, misdelivered or looped. Eight missed a deadline. None of them is traced.

| What | Seeds | On 0.4.0 |
|---|---|---|
| A new phone waits for an address | 770300609; `--conflicts` 770260985, 770360187, 770760955 | The last three fail alike. |
| A lease is not promoted | 770900080; `--conflicts` 770160802 | The first fails alike. |
| A loser is not deauthenticated in time | `--conflicts` 770460246; `--sleepers` 770950526 | Both fail. On 30 other seeds, each scenario fails 3 times with either release. |

## What it draws in 0.5

- **Districts:** 2 to 80 routers, a quarter of them with 9 to 12; lines, strips and bushes; pools from 13
  addresses; leases from 10 s; no uplink or several; now and then IPv6, or a router with another key or pool.
- **Stories:** roams faster than the flood; roams in the middle of DHCP; splits that leave 9 or 10 routers, with
  joins just after the cut and phones that cross it; sides that have never met; firm leases that meet in a small fragment; a kill just after
  an ACK or a roam; power cuts; every kind of bad disk; pauses; one-way and flapping links; clones; phones that
  sleep or decline; stations with a static or stale address; stray packets; repeated short stalls; fades; clean restarts; downloads.
- **Exits:** four seeds in five have NAT, unless the district begins in pieces. One in four has more uplinks, long calls and downloads, and borders and providers that fail.
- **Load:** one seed in twelve has links of 50 to 300 ms or 200 kbit/s, and one in forty a crowd of up to 200. One in twenty
  shares a 6 Mbit/s channel, and one in twenty has routers that are 40 times slower.
- **Phones:** a quarter are of each make. Three reconnections in ten are by DISCOVER.

## 100,000 seeds on 0.5.0

At 1b5e72a1, 144 of 100,000 seeds from `--first 420000000` failed. They were run once, and none is traced. No seed lost a lease or an address, or ended with tables that differ.

| First break | Seeds | One of them |
|---|---|---|
| `connection_kept`: reset, since a packet left by another border | 54 | |
| `connection_kept`: hung and was not ended, or was ended early | 24 | |
| `no_long_loop`, 23 of them with plain routes. Those that were read were of packets for the internet, and lasted 1 to 1.7 s, but for one of 10 s. | 28 | 420004469; 420028140 |
| `roam_reached` | 24 | |
| `small_fragment`: a lease was not promoted, or a phone asked in vain | 12 | 420005268 |
| `conflict_settled`: a loser was not deauthenticated; clones did not settle | 2 | 420067882; 420073519 |

That is eight times the rate at 58bc622. The check of connections and the faults of borders are new since then, but they do not account for all of it.
Two smaller batches just before shrank well: seed 411007885 is a reset among two routers, and 411008357 a hang among three.

## Do the new stories find their bugs?

A model ran those of seeds 1 to 600 of `--delays` on 0.5.0's simulator. Only the first story worked as it stood.

| Bug of 0.5.0 | What the story or the lab lacked | Seeds that find it now |
|---|---|---|
| [Two stand-ins](bugs/two-stand-ins-for-one-arc.md) | Nothing | 430, 437 and 590, of 42, before the changes below |
| Ready behind a starting neighbour | No check compared `ready` with the table, so one was added there too. The link needed a delay to stall the pulls. | 11, 356, 434 and 492, of 91 |
| A merge that breaks off | Three fragments, and phones that really renew | 34, 145, 345 and 451, of 82 |

The new check at once found a rest of the second bug. Two routers with empty disks had heard each other's, and waited only for the district to join up. When a slow link brought its routes, the far one was ready before any lease came.
A router that is still waiting now looks again whenever its reach changes (`two-new-routers-behind-a-late-link`). The first guess, that its neighbour had to take back its word, changed nothing.

## Seeds of 0.5.1

A model traced these. The seeds from 9000000 are all that failed of 14,300: 8,500 of the full mix, 3,000 of `--conflicts`, 1,500 of `--sleepers`, 800 of `--delays` and 500 of `--slow`.

| Seed | What happens | Verdict |
|---|---|---|
| 7001481 | A lapsed lease is named, and is tentative among ten. | Known: `former-owner-that-knew-its-heir`. A stranger makes its owner new again, and that then takes an absent router which knew it for a former owner. |
| 7004584 | A call moves. Its router, which is its border too, has lost its daemon. The other border reboots, and the phone walks to a paused router. | Known: `quiet-call-outlasts-its-router-and-every-borders-daemon`. It holds with `--steady-calls`, without the pause, and without the reboot. |
| `--conflicts` 7100522 | A phone has no IPv6 for 2 s at a cut-off router. | Known: `phone-on-credit-with-an-old-prefix`. That router knows only its earlier lease, whose prefix runs out before the next renewal. It holds without that lease. |
| `--delays` 7101278 | A lease ran out at a router that was 40 times slower, with 400 phones on leases of 10 s. | It holds now, as does the scenario that this seed drew then, on 13 seeds. Which change mended it was not traced. |
| `--delays` 9300481; 9600364 | A UDP flow moves when a link on its way turns slow, and is taken for down. | Known: the flow was new and had had no answer. With a cut in its place the lab allows it, as in `provider-dies-as-a-new-flows-router-restarts`. |
| 9601179 | A new UDP flow moves after 45 ms, in a round of overlapping restarts. | New, and open: `new-flow-while-restarts-hide-every-border`. By reading, its router has had no border in reach for over 3 s, so the flow follows the default route, which swings when a daemon on the way takes over. |
| 9600623 | A call hangs for 41 s. | A limit: `wait-begins-again-after-a-gap`. Its phone was in another fragment, and then off the air. |
| `--conflicts` 9500743 | A loser is deauthenticated 0.5 s late after a blackout. | New, and open: `loser-at-a-router-that-loses-a-neighbour-as-it-starts`. Its router waits 4 s for that neighbour's return before it is ready. |
| 9700328 | A lapsed lease is named 9.97 s after the start of a router with an empty disk, and is tentative. | Known: `named-address-while-a-former-owner-counts`. It holds if that start is 0.6 s earlier. |
| 9600514 | Packets for a dead border loop for 11 s. | [Fixed](bugs/loop-between-runs.md#a-restart-forgot-which-run-was-the-last) |
| 9000854, 9000961, 9001414 | A router "is ready without" a lease. | The lab's fault. A daemon became ready as it was exiting, with its table, and the check took that for the next daemon's word. It now skips one such word in the first second, if the old daemon had not yet said it (`found-daemon-is-ready-as-it-exits`). |
| `--exits` 8201577 | The same, and a connection is ended late. | [Fixed](bugs/lost-connections-are-not-ended.md#two-waits-that-began-again). Both were shrunk into one file, so its name now has the check. |
| `--exits` 8100946 | A connection is ended late. Its provider is dead, and its phone was off the air while another border was dead too. | New: `wait-begins-again-though-its-exit-is-in-reach` |
| `--exits` 8200633 | A lease is tentative among ten for 3 minutes. | Known: `named-address-while-a-former-owner-counts` and `former-owner-that-knew-its-heir`, by its conditions alone. It holds if the routers had met before, or if the cut comes 14 s after their merge in place of 5. |
| `--exits` 8201706 | A SYN is never answered. | New: `hint-names-a-dead-border`. `mislead` gave it a dead exit, and no review followed. By reading, a real kernel can do so only to a flow that begins between its phone's review and the choice of the next best exit. |
| `--exits` 8201777 | With no NAT, a phone has no internet for 39 s. | New: `wiped-router-takes-a-lost-exit-to-translate`. The kernel's flows name a border of which the new daemon has never heard. It holds with the disk kept, and after a power cut. |
| `--exits --most-routers 24` 8302784 | A connection with a wrong hint is ended. Its border is paused, and its router restarts. | New: `wrong-hint-at-a-restart-beside-a-paused-border`, which holds without `mislead`. It was not traced further. |
| The same mix, 8300075, 8300203, 8300571, 8300637, 8300784, 8301161, 8302537 | Six UDP flows move, and one is ended late. | Matched by their faults alone to known issues and limits: restarts that hide every border, a long absence, borders that never met, a quiet call beside restarting borders (twice), a provider that is just back, and an exit that fails in a flow's first moments. With one loop, since fixed, these were all the failures of 3,000 seeds from 8300000. |

## The last run before 0.5.1

At 23e94328, 49 of 50,900 seeds from 20000000 failed. The aim was 100,000, but the machine was busy, so 49,100 did not run to the end of a batch. One of those, 20051451, ran and failed, which makes 50 below.
None crashed or looped. One granted addresses twice, and in two a short lease ran out unanswered.

| | The full mix | `--conflicts` | `--sleepers` | `--delays` | `--exits` | `--slow` |
|---|---|---|---|---|---|---|
| Seeds | 35,000 | 5,400 | 4,000 | 2,500 | 2,500 | 1,500 |
| Failed | 30 | 0 | 0 | 4 | 12 | 3 |

Of the 50, 48 were shrunk, and each shrunk file fails at 9499eae6 too. So does every seed as drawn, but for 20051451, and 20029709, which was not tried there.

A model sorted them, mostly by controls: the shrunk file with one fault left out or moved, on about 20 seeds. That shows which faults a failure needs, and not which line is wrong. Where a file fails on only one or two of those seeds,
its control is weak. **Four are not traced at all, and the three marked † are matched by their faults alone.** In the table, d is `--delays`, e is `--exits` and s is `--slow`.

| Seeds | What happens | It holds | Verdict |
|---|---|---|---|
| 20037805 d | Two routers of one fragment acknowledge one address, 5 s after every link has had 4 s of delay for 15 s. The holder's renewals had not reached the second router, and its lease of 10 s had lapsed. The duplicate that was followed is settled in 2.7 s. | On four other seeds. It was not shrunk, and has no sound control. | New, with no test |
| 20000012, 20014065 | A starting router is not ready until rolling restarts end, and a lease of 20 or 30 s runs out. | Without the restarts, or with leases three times as long | New: `restarts-prolong-a-blackout` |
| 20039425, 20048749 | A TCP connection is ended within a second of opening, as its border boots. | If the rest of the district stays up, in the first; without a roam or a restart on its way, in the second | New: `connection-begins-as-its-border-boots` |
| 20036909 | A young flow hangs for 37 s when two providers fail and its own returns. | If they fail 3 s later | New: `young-flow-between-two-failing-providers` |
| 20007742 d, 20051451† | A connection is ended though its exit was back for a moment. | Without that return, or with a longer one | New: `exit-returns-for-a-second`, from 19001044 e at 573fca4b |
| 20007495 | A connection is ended 10 s after its phone was last in reach of its exit. | Without that visit | New: `wait-outlasts-a-visit-to-its-exit` |
| 20010481, 20020252 | A call to a dead border is ended late. | Without the merge | New: `wait-begins-again-at-a-merge` |
| 20015126 e, 20025244 e, 20035343 e, 20029253, 20034559, 20000425† | A call that is quiet or has a gap moves across a split. The borders there have lost its copy, or the cut came before it. | The first, with time for a copy and that border left on. Three more hold with `--steady-calls`. | New: `quiet-call-crosses-as-its-copy-is-lost`, from 19006100 e at 573fca4b |
| 20005342 e, 20025227 e, 20044830 | A new flow leaves a provider that is just back. | Without a border's restart or pause, or without the provider's fault | New forms of a known issue: `new-flow-leaves-a-restarted-border` |
| 20005373 e | A sleeper's route is dropped for 1.5 s while its restarted router waits for a lost neighbour. | Awake, or if the neighbour stays | New: `sleeper-at-a-router-that-loses-a-neighbour-as-it-restarts` |
| 20006715 | Three routers from two districts call an all but empty pool full. | If they had met | New: `remnants-of-two-districts-meet` |
| 20017769 d | Tables differ in the locations of phones that are out of reach. | Without the merge of 0.9 s, or after another | New: `brief-merge-leaves-leases-without-locations` |
| 20005205 e, 20025176 e | A connection with a wrong hint is ended as its border goes out of reach. | Without `mislead` | A new form of a known issue, with no scenario of its own |
| 20008359, 20019824 s, 20031637, 20034201, 20044086, 20045360 e, 20048794 | A new flow moves when a link turns slow. | If that happens 3 s later | Known, as 9300481 above |
| 20026526, 20035217 e, 20040759 | A new flow moves among overlapping restarts. | Without them | Known: `new-flow-while-restarts-hide-every-border` |
| 20001577, 20021370, 20029971 s | A lease is not promoted. | With disks kept, in the first; if the routers had met, in the others | Known: `former-owner-that-knew-its-heir` |
| 20045303 e, 20048350 | A phone is thrown off in the instant of its return. | If it returns at another time, or with no layer 2 updates | Known: `APhoneThatHasOnlyJustReturnedIsNotThrownOff` |
| 20013741, 20016739 | With no NAT, a phone has no internet. | With the disk kept | Known: `wiped-router-takes-a-lost-exit-to-translate` |
| 20004924 e | A call is ended late. | If its phone stays on the air, or the other border on | Known: `wait-begins-again-though-its-exit-is-in-reach` |
| 20041840 | A call moves as a router resumes. | Without the pause, or the phone's return | Known: `quiet-call-returns-to-a-paused-router` |
| 20036731 | A call that began beyond a split moves. | If its phone is awake as it crosses | A limit: it looks new there. |
| 20007718† d | One phone reaches none of hundreds of others for 18 s. | With a border in reach | Probably the lab's fault. With no border its probes go to other phones, and `access_station_neighbour_limit` counts 49,122. The shrunk file fails without that, on a very poor link. |
| 20017327, 20044535; 20033908; 20029709 s | A phone has no internet for 1.0 s; a phone waits for an address; a connection is reset. | | Not traced |

Each of the ten fuzzers also ran on seed 20000000 for 3 minutes, or 15 for `mesh`, and found nothing. On so busy a machine `store` made only 2,594 runs, and `mesh` 3,753.

## Fresh seeds for 0.6

Of 57,250 seeds from 71000000 and 72000000, 119 failed. One lost a lease, and none had a duplicate, a loop, a crash or a wrong answer outside connections. `--exits` was not run.

| Commit | The full mix | `--conflicts` | `--sleepers` | `--delays` | `--slow` | Failed |
|---|---|---|---|---|---|---|
| 7f93b176 | 5,800 | 3,850 | 3,850 | 3,850 | 1,900 | 55 |
| c0f70178 | 3,600 | 2,450 | 2,450 | 2,400 | 1,200 | 28 |
| 02de919e | 3,050 | 2,000 | 2,000 | 2,000 | 1,050 | 19 |
| 2d641445 | 1,250 | 850 | 800 | 800 | 400 | 14 |
| f41d7190 | 2,300 | 1,550 | 1,550 | 1,550 | 750 | 1 |
| f23b4ba7 | 1,200 | 800 | 800 | 800 | 400 | 2 |

In 96, only `connection_kept` broke. A model sorted the other 23. Those marked † are matched by their message and faults alone. In the tables, c is `--conflicts`, d `--delays`, e `--exits`, p `--sleepers` and s `--slow`.

| Seeds | What happens | Verdict |
|---|---|---|
| 72007237 d | A phone gives up a lease from across a split, since its steward's disk hangs on the loan. | A loss, fixed in 275cec75 |
| 72000813 p | A new location takes 3 s a hop. | [Fixed](bugs/held-logs-wait-for-each-other.md) |
| 71007201, 71013473, 71013705, 71013749, 71018993, 71021953, 71030202, all d | With no border, one phone reaches none of hundreds of others, for up to 229 s. | The lab's fault, as was guessed of 20007718. Its phones remembered 16 neighbours, asked again for each probe, and ran into the limit on ARP. All hold with Linux's 1,024. |
| 71001252 c, 71003892, 71004453 d, 71036537† | In a tight pool after a merge, a loser waits 15 s or more for an address. | Open: `loser-waits-for-loans-to-other-phones`. Which loans those are was not traced. The last one's router names absent routers instead. |
| 71020489 d, 71024227† d, 71026227† d, 72000023†, 72014088† c, 72016465† d | A lease stays tentative among ten. | Like `former-owner-that-knew-its-heir`: the first shrinks to a lost disk beside an absent router. Two lose no disk, so they may be something else. |
| 71008374 | With no NAT, a call loses 1 s as a far border's provider fails. | The check expects only near borders: `call-by-a-far-border-whose-provider-fails` |
| 71010857 | Packets are lost for 2.5 s after a restart behind a thin link. It holds at 2 Mbit/s. | Open: `restart-behind-a-thin-slow-link` |
| 71031413† s | A crowd behind a thin link is reached late. | Known |
| 71033667 | A phone loses 1.5 s while a border with a dead provider restarts. | Open: `border-with-a-dead-provider-restarts` |

These had been listed as not traced:

| Seed | What happens | Verdict |
|---|---|---|
| 8800074 e | A phone is recalled as its last probe leaves. | [Fixed](bugs/last-probe-has-no-time.md) |
| 5000075 e | Rolling restarts keep a router from being ready for 15 s after a blackout, so its loser is not thrown off. It holds without them. | Only late. `address_kept` no longer breaks, and which change mended that was not traced. The shrunk file fails on one other seed in 40, and was not kept. |
| 62000323 c | The same for 7.4 s, beside a router's first start. | Only late: `loser-beside-a-first-start-after-a-blackout` |
| 99 d | Links of 200 kbit/s and 174 ms are full. Control traffic takes 62% of the worst, with thousands of alarms. It holds at 2 Mbit/s, where control takes as many bytes. | An outage: `checks-fill-a-link-that-turns-thin-and-slow` |
| 61002478 | A location stalls just after a cut, among rolling restarts. | Like `link-fails-while-the-way-round-restarts`, to which kind it shrinks |
| 63000124 | It fails at 614b0ee7, and its shrunk file still does. The default route moves in 0.8 s, but packets are lost for 2.2 s. | An outage: `no-way-out-for-two-seconds-after-a-provider-fails` |
| 62001847 p | It fails at 614b0ee7. A location takes 3 s for each of three hops, and eight holds go unanswered. | Only late. Whether the logs waited for each other or for the paused router was not traced. |

`tables_equal` also broke once under `--exits`, by the check's fault. A router had repeated a location for a change of exits, 0.6 s before the end and behind slow links. The check now allows a repeat of the last 5 s.

## The last runs before 0.6

All are `explore --exits --most-routers 16`, in the simulator. An earlier 9 of 1,400 had suggested that stamps, hails and keepalives had tripled the rate. These runs do not show that, and nor do they show a gain from the fixes, since each cause is so rare.

| First seed | Build | Failed |
|---|---|---|
| 9100000 | 3797d3bf | 5 of 2,000 |
| 9102000 | 587d9474 | 2 of over 1,000, and then stopped |
| 9104000 | df6b3ce2 | 8 of over 4,000, and then stopped |
| 9110000 | 6ce61add, with the rule of cd294663 | 12 of 6,000 |
| 9120000 | cd294663 | 11 of 4,000 |

| Seeds | What happened | Outcome |
|---|---|---|
| 9101226, 9102846, 9105457, 9107817 | Two calls moved, IPv6 stayed with a paused border, and a connection was reset. | [Fixed](bugs/hints-and-a-lost-exit.md) |
| 9111379 | An upload was reset. | The lab's phone was wrong, and is fixed. |
| 9108196, 9113785, 9121868, 9123844 | A call moved as a link's delay jumped by over 0.2 s, just after a roam or its own start. The first was traced. | As `call-with-no-hint-moves-as-its-border-seems-lost`. It is the commonest wrong move. |
| 9108218, 9123809 | A call moved to a border whose provider had just returned. In the first, it had tried that border while its own restarted. | As `one-way-call-goes-back-to-a-border-that-never-carried-it`. A fix would mark the flows that began at a silent provider, and was not built. |
| 9101041, 9112755 | A phone came back within 3 s, and its old hint awaited a lost border. With no phone there, that router had not probed the border, so it did not count as silent. The first was traced. | `call-returns-to-a-hint-for-a-lost-border`. To await only a border that has been heard since the phone came would turn some of these outages into moves. |
| 9101184 | A call had moved, and awaited its stand-in though its exit was back. | `call-awaits-the-border-that-it-moved-to` |
| 9111232 | Word of a dead provider could not pass a paused router, but the answers to probes could. | `dead-provider-beyond-a-paused-router`. A kernel would have to know that its provider is silent. |
| 9120940, 9123585, and 9105457 after its fix | A connection by a border that nobody in reach knew was reset just after a router's boot. | [A limit](limits-of-exits.md#after-a-blackout) |
| 9110849 | A stranded call's wait began again after 2 s off the air. | A limit: `stranded-call-waits-again-after-a-gap` |
| 9105515 | A call lost 1.01 s at its border's death. | Not traced |

[Known issues](../README.md#known-issues) has the rest. Of its older seeds, 72016465, 1042370, 91000184, 574782, 3100433 and 730285 pass at df6b3ce2. Their causes were never found, and may only have moved to other seeds.
71026227 still failed, and is now `lease-stays-tentative-long-after-a-merge`.

## The final daemon of 0.6

A tester (a model) ran `explore --most-routers 16` on 215cf77f, from seed 20000000, in batches of 100. The plan was 50,000 seeds, and time ran out at 27,500.

| Stories | Failed |
|---|---|
| `--exits` | 20 of 13,500 |
| `--delays` | 6 of 4,700 |
| Neither | 7 of 9,300 |

"Like" means that the shrunk scenario has the same story as a known one. Its cause was not followed through the code.

| Check | Seeds | What happened | Outcome |
|---|---|---|---|
| `lease_known` | 20009326, 20025596 | A router that started beside wiped ones, behind a slow link, was ready 0.4 s before its last leases came. | New: `wiped-router-is-ready-too-soon-behind-slow-links`, `router-is-ready-too-soon-beyond-wiped-ones` |
| `roam_reached` | 20000023 | The phone left a router before its ACK, and got another lease across a split. On a quick visit, a neighbour guessed the unused one. The phone's router later took that too, and dropped the route in use. | New: `router-serves-the-unused-of-two-leases` |
| | 20001170 | A phone on credit at the only border lost its address to a new lease. The routes were right, but the new holder got nothing from that border for 26 s. It holds without NAT, or with the first phone elsewhere. | New: `next-holder-after-a-phone-on-credit-at-the-border` |
| | 20008964, 20016039 | A phone came back to a router soon after a cut. | Like `call-returns-to-a-hint-for-a-lost-border` and `silent-phone-at-a-router-without-its-lease` |
| `connection_kept` | 20004466, 20009132 | A call moved amid three or four restarts. The first fails on 24 of 30 seeds. | New: `call-moves-as-three-routers-restart` |
| | 20000801, 20000943 | A call moved at a roam, as a link's delay jumped. | Like `call-with-no-hint-moves-as-its-border-seems-lost` |
| | 20008891, 20020396, 20020688 | A connection from beyond a split was reset early, at a router that had started within 30 s. In two, only its daemon had restarted. | Like [the limit after a blackout](limits-of-exits.md#after-a-blackout) |
| | 20002612, 20010441, 20011835 | A call stayed at a second border, hung, or went back to a provider that had been dead. | Like `call-begins-by-two-borders-at-a-merge`, `stranded-call-waits-again-after-a-gap` and `one-way-call-goes-back-to-a-border-that-never-carried-it` |
| `small_fragment` | 20000499, 20006715 | A phone waited while free addresses were on loan, or out of reach. | Like `loser-waits-for-loans-to-other-phones` and `remnants-of-two-districts-meet` |
| | 20004533, 20005135, 20014636 | A lease was not promoted after a merge or a very slow link. All had leases of 10 s. | Like `lease-stays-tentative-long-after-a-merge` |

The other twelve were not traced, and are in the [known issues](untraced.md).
