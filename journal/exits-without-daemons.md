# Exits that need no daemon

**Problem.** Under 0.5.1, daemons copied each phone's flows from router to router and from border to border, and a new flow waited for them.
That gave 23 known wrong answers and 15 outages, 57 named durations, half of the control traffic on a storm's busiest link, and most of the broken promises among slow routers.

**Chosen.** A location lists its phone's borders. A packet whose exit is unknown visits them in the kernel, and a receipt fills a cache. [Exits](../docs/exits.md) has the rules.

| Option | Why it lost |
|---|---|
| One exit for each phone | A steady walker's path is 6.4 hops and a tram's 15.5, against 3.5 and 5.2 with a list (by a model of the traffic). |
| Asking connection tracking from BPF | Linux 5.15 cannot, and it knows a socket only peer by peer. |
| No cache | Every packet would depend on every listed border, and prods need a connection's ends anyway. |
| Cuts to the old design | A new flow would still wait for its handover. |

## Where the first design was wrong

It had *weak* entries for flows that a partial tour had placed, and stopped a datagram's tour at the first firm one. A rough patch of it failed 5 of 400 explorer seeds, and it admitted two moves with no fault.

- **Weak entries went.** Whether a tour was partial is a fact about the past that a router often cannot know. Every datagram's tour now visits all live listed borders, and they bid: answered first, then oldest. Going back is then no case of its own. The price is a longer first trip.
- **QUIC's shortcut went** with them, since a port that is reused would have begun at two borders.
- **Racing tours.** Two first datagrams that began at different borders each found nothing, and opened the flow at both. Each stop now marks the flow for a second.
- **The list gave 3 bytes to a border.** It has 12 bits, and a name stands for all who share it, so a collision costs only a longer tour.
- **The kernel was to end connections.** It cannot tell a dead border from its own stale tables, so the daemon does. No packet waits for that.

## What the explorer found

All with `explore --exits --most-routers 16`. 0.5.1 fails about one seed in 400.

| Build | Failed | Causes |
|---|---|---|
| First | 15 of 1,500 | A probe did not take the tour's path, so a border whose routes were stale seemed live. Untranslated flows stayed at a doubted provider. A phone came to a router that had not yet heard of a merge. |
| Second | 11 of 2,000 | A doubted border was toured as an extra. A mark named a border that had just died. |
| 614b0ee7 | 11 of 3,000 | A tour's legs to and from a border with no daemon were not those that probes had tried. A half-open connection at one border outbid the open one, as an acknowledgement drifted into its window. |
| bbf01f67 | 15 of 1,200 | The test is harder here: districts that begin in pieces have NAT, and the lab's phones answer prods, which they had taken for answers. The causes are below. |
| 552fe15d | 8 of 4,000 | One call in five now sends only keep-alives. Five failures were of connections. |
| With the check's mends | 8 of 4,000 | Five were of connections, and one of those is [a limit](limits-of-exits.md#after-a-blackout). |

| What happened | Cause | Rule |
|---|---|---|
| A call moved among overlapping restarts | Every router in reach had restarted, so the phone's location was lost, and its list with it. The new daemon also took over before it had heard of every border. | It asks the last daemon's programs for each plan, and takes its disk's borders to be only just lost. |
| A call stayed away after its router restarted | A plan's revision was a hash of the run's number plus the arrival's. The next run's first arrival had the last one's second revision, so a stale hint passed. | They are hashed apart. |
| A call stayed away after a border started afresh | Flows of unknown age counted as an hour old, and so outbid their true exit. | The first sweep comes before the new programs take over. With no programs to ask, a flow counts as 35 s old. |
| A call with rare keep-alives never went back | A border's bid fell once it had been idle for 35 s, though the outage was shorter. | A bid has the idle time too. A younger one wins only if it was itself in use for 35 s. With no such rule at all, a program that had reconnected from the same port would have been broken again. |
| A call moved as a link turned slow | A jump of 268 ms is silence, and the route was gone for 0.9 s. | A flow with a hint waits 4 s for an exit that has stopped without a word. A dead border then costs it about 4.5 s in place of 1.1. The first plan was to call any jump of 100 ms a cut, which a second reader refused. It is now 1 s. |
| A connection by a border that nobody had heard of was reset after 10 s | Only the phone's first router knew it for a stranger. | The 10 s apply only just after a blackout. Allowing them once a phone had stayed for 34 s failed, since a router does not always see a phone leave and return. |
| A wait began again at a roam | A keep-alive is numbered one too low, so the answer to the next prod looked like progress. | One byte is no progress. |
| Flows by six borders were reset or moved | The list had four places, and one more that did not follow the phone. | It has five, and a name for "every border". Each border knows the next by id, so a tour of all needs no longer header. Copying that phone's flows, or a longer header, would only have moved the bound. |

Asking an unlisted exit for a receipt failed: a border with a dead provider still gives one, so its own phones' uploads were never ended.
Two seeds were the simulator's fault, whose tracking forgot quiet UDP after 30 s. Others were the check's, which took an answered keep-alive for progress, and missed a loss of under 100 ms.

Two wrong guesses: that the reset came from straight segments, which skipped the gate (they now meet it), and that only the way back from a stopped border needed to be the probed one.

## A starved storm

`storm --routers 150 --phones 12000 --seconds 31 --slow 80` in the simulator, at dcc5f8ad, one run each. The breaks with NAT that were read are new flows that wait 2 to 3 s as routers die. They are not traced.

| Seed | 9101 | 9102 | 9103 |
|---|---|---|---|
| `roam_reached` broken, with NAT | 146 | 1 | 1 |
| Without | 986 | 0 | 1 |

On seeds 9211 to 9213, after the rules above, each run with NAT had one new flow that waited 2.1 to 2.4 s as routers died. Without NAT they had 1, 0 and 0 breaks. So NAT still adds one.

## The long split

A `split` of 60,000 phones on 150 routers with 24 uplinks was squeezed into 210 s (seed 9202, one run). Tables were equal 11.4 s after the mend, where 0.5.1 took 17 to 18 on other seeds. The aim is 7 s, and `lease_known` broke 33 times.

Squeezing also makes 66,000 far roams in 6 s. That broke `roam_reached` 19,254 times, with control at 64% of a link, where 0.5.1 broke it ten times on another seed.
[Tours filled the links](bugs/tours-fill-the-links.md#after-a-burst-of-far-roams).

## What real daemons found

- An ICMP error from a phone that had roamed left by the wrong border. Errors now tour.
- Four choices among 512 slots lost 7 of a phone's 300 listeners' hints. It is eight among 2,048.
- A border announced a lost translation before it had erased the binding, so the prod's answer was taken.
- After a blackout, a connection whose hint was new waited 34 s, and up to 64 s with TCP's backoff. It now waits 10 s if every border serves and its router knows no exit for it. Without that last condition, it reset connections to a network that their border lacked for a while.
- At the switch from 0.5.1 no phone has a list, and a call moved if its router was ready before its border. Tours now end at the missing borders for 3 s. Doing so after any start held up new flows in splits. And 0.5.1's programs, until the new ones took over, let tours out as plain packets.
- Probes took a tour's way to a border with no daemon, and hinted packets the straight way, which could be stale (2 of 17 audits). A probe now takes both.
- A split took a lost border off a full list, and it found no room on its return, so connections were reset (2 of 3 runs with nine borders). A fifth border is now toured unlisted; that was not run again on real daemons.
- The hub's program took 154,000 steps of Linux 6.1's verifier. Hiding a few small numbers from it made that 112,000.
- A prod acknowledged all that the phone had sent. Linux ignores that in a keep-alive, but by reading, BSD's stack would drop data that the server never got.
- A touring IPv4 datagram with an unfinished checksum was summed twice when it was split.

The longest gaps of real programs behind three NATs, in seconds, from one run each. "Lost" is no progress in 60 s, from clients that do not reconnect. TURN was an allocation and not a whole WebRTC call.

| | TCP | QUIC | TURN | WireGuard | strongSwan |
|---|---|---|---|---|---|
| Seven roams | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 |
| Its border's restart | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| A split of 10 s | 17.1 | 1.4 | 10.1 | 1.0 | 10.0 |
| Its border's death | lost | 1.1 | lost | 1.1 | lost |
| The same under 0.5.1 | lost | lost | lost | 35.5 | lost |

A TURN client that would reconnect at 0.5.1's "port unreachable" after 35 s now gets no such error while another border works.

## The known bugs

| Bugs | Outcome |
|---|---|
| W23, W24, O9, O15 | Fixed. Their system tests are plain. |
| W27, W29, W31, W33, W38, W39, W40, W41, O10 to O13 | Their scenarios hold, and are plain. Those of datagram flows may rest on the changed promise: the flow moves, and is checked to go back. |
| W25, W26, W30, W34, W35, W37 | Gone with the changed promise, for which a stopped daemon counts as out of reach. Their scenarios hold with no `never_began`. |
| W21 | Gone with it too: a call that moves at an unreported return goes back once its border says that it is unlisted. It never had a test. |
| W32, W36, W42 | Each has a test again, on the new design. |
| O4, O5, O7 | Gone, since no datagram flow is held. Their unit tests went with the old code. |
| W22 | Had been fixed before. |
| W28, W43, O14 | [A border's own](bugs/next-holder-gets-old-data.md) |
| O1, O2, O3, O6, O8 | Open. The first three are not the exits' doing. |

## Corners of the rules in 0.6

The first datagrams of a flow may be on different tours at once. Each stop marks the flow for a second with the exit that it expects, so that they agree.
The wrapping names the phone, so a border does not confuse two that have one address.

After a doubtful arrival, the other borders on a tour are those that the phone's last router may have taken, if a listed border has just been lost, or one that has just come back.
A daemon that restarts takes over its predecessor's lists. After a switch from 0.5.1, which has no lists, such a flow waits up to 4 s for borders that are not serving yet.

Datagrams of a translated flow with a hint move after 4 s, unless its exit says that it has failed. The 4 s outlast a link whose delay has jumped by up to a second, which routers first take to be cut.
