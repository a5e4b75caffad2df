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
| bbf01f67 | 15 of 1,200 | The test is harder here: districts that begin in pieces have NAT, and the lab's phones answer prods, which they had taken for answers. The causes are below, and open. |

- **A call moves in a brief false loss** (5 seeds): a link turns slow, restarts overlap, or a daemon crashes and starts. It goes back. Letting confirmed hints keep to a silent exit for 4 s mended two of five shrunk cases,
  since a young flow has no receipt yet and a restarted router has lost sight of the border. It would also have put off recovery from a death from 1.1 s to about 4.5 s, so it is not in.
- **A connection by a border that this side has never heard of is reset early** (3 traced of 5). The phone's first router there treats it as a stranger, but its location does not say so to the next.
- **A call does not go back** after its router restarts in a split (2). Not traced.
- **A tour crosses a thin link that the phone's own upload fills** (1), and new flows wait for 2.7 s.
- One outage in IPv6, seed 920478, is not traced. Seed 900074 is the check's fault or the router's: a download was ended 10 s after an idle visit.

Two wrong guesses: that the reset came from straight segments, which skipped the gate (they now meet it), and that only the way back from a stopped border needed to be the probed one.

## A starved storm

`storm --routers 150 --phones 12000 --seconds 31 --slow 80` in the simulator, at dcc5f8ad, one run each. The breaks with NAT that were read are new flows that wait 2 to 3 s as routers die. They are not traced.

| Seed | 9101 | 9102 | 9103 |
|---|---|---|---|
| `roam_reached` broken, with NAT | 146 | 1 | 1 |
| Without | 986 | 0 | 1 |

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
| W32, W42 | Not shown to be fixed. Neither has a test now: the first's scenario needed an address to be reused within 4 s, and the second was one seed. |
| W36 | A binding keeps its sender's tag, and the next daemon copies it. Its unit test went with the old code, and has no successor. |
| O4, O5, O7 | Gone, since no datagram flow is held. Their unit tests went with the old code. |
| W22 | Had been fixed before. |
| W28, W43, O14 | [A border's own](bugs/next-holder-gets-old-data.md) |
| O1, O2, O3, O6, O8 | Open. The first three are not the exits' doing. |
