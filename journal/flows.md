# An exit for each flow

**The problem.** With NAT at each border, a connection is reset by the first packet that leaves by another. 0.4.0 lost one in five within a minute of a rush ([NAT in the lab](nat-in-the-lab.md)).
So a phone's router must know where each of its flows began, from the first packet after a roam, even if the old router is dead.

This is the reasoning behind the first version, 89cc5916. **The options that lost here were judged on paper, and not built,** so no choice has a measured gain of its own. Their figures are arithmetic.

## What a router keeps

| Option | Verdict |
|---|---|
| One table of 5-tuples for the router | About 64 bytes a flow in the kernel. One phone can push out another's, and a handover must search for its flows. |
| Buckets with no fingerprint, each with an exit | Nothing is ever pushed out. But a new flow that falls in a bucket whose exit is lost waits 30 s with it. |
| A set for each phone, which drops its least recently used flow | A burst of browsing would end the idle push channel. |
| **A set for each phone, of 8-byte entries, where flows that find no room share one exit** | Chosen. At the bound, a phone has in effect a home border. |

The set had 48 places, so that it fits a kernel allocation of 512 bytes. A border with 2,500 phones then holds 1.3 MB.

- A UDP flow is named by the phone's port alone. A call tells its peer the address that a STUN server saw, so both must be reached by one exit (RFC 4787).
- A DNS question is a whole connection, and is not recorded. It is known by its header as well as its port, so a VPN on port 53 keeps its exit.
- IPv6 and untranslated IPv4 are recorded too, since a provider's modem may translate. They move at once if their exit is lost.

## The packet that comes before the set

| Option | Verdict |
|---|---|
| Send it to the best exit | Resets the connection whenever the roam has changed the best exit, which a quarter do in `rush`. |
| Hold it until the set comes | Every call waits a round trip at every roam. |
| Send it by way of the old router | About as slow, and it is lost if that router is dead. |
| **Send it as a guess, which a border lets out only if it knows the flow, and keep a copy** | Chosen. Only a wrong guess waits. |

A border refuses a guess for a flow that has been silent there for 30 s, since it may have been ended and have begun again elsewhere.

## Fetching the set

The plan was to put the set in the answer to the express handover. But that answer is not sent if the new router has published again, and a repeat of it cannot say whether the phone has been at a third router meanwhile.
So the old router sends the set unasked, when another location replaces its own, whether the notice or the flood brought it. Only that location's router may take the set for complete. One that the phone has already left passes it on.

If the old router does not answer, the borders know.

| Option | Verdict |
|---|---|
| A bit on the flooded location, which only borders with flows answer | Cheapest. But a new flow could only be shown new by silence, and the flood may take most of the 2 s that it has. |
| A question for each phone to each border | 144,000 messages for 3,000 phones and 24 borders. |
| Asking the nearest border, which asks the rest for all its routers | Fewer headers, but one more thing that can be dead. |
| **Paced rounds, each asking every border about all of a router's phones in doubt** | Chosen. Four rounds a second, and a silent border is waited for 1 s. |

## A call that walks across a split

Nobody in the new fragment has heard of it. TCP shows that it is old by having no SYN. A datagram's header shows nothing, yet an old flow must wait and a new one must work within 2 s.

Telling nearby routers of lasting flows beforehand would cost about 18 messages a roam for two hops. It would miss every call that began, or came near, after the cut. So it was not built.

The router goes by rhythm. A call that a phone brings is heard within 0.5 s of its arrival, and goes on for a second with no pause of 250 ms though nothing answers. A new connection waits for its handshake. Two pairs of histories stay alike:

- An old flow that is quieter than that looks new, and moves to another address.
- A new stream that starts in that half second with no handshake looks old. It waits 35 s, and is ended.

The wait is 35 s for a promise of 30, since word of a mended link comes late. It is counted for each flow and handed over with it, so that neither a roam nor an old split shortens or restarts it.

## What the first version did

Simulated, with NAT, 300 routers, 6,000 phones and 50 s. One run of each, on seed 4101.

| | `rush` | `storm` |
|---|---|---|
| Connections; resets that broke the promise; resets that it allows | 57; 0; 0 | 26; 0; 5 |
| Roams; p99 gap | 4,069; 27 ms | 4,214; 86 ms |
| Control share of the busiest link | 3.9% | 10.1% |
| Guesses; packets sent again | 96; 0 | 6,352; 4,629 |
| Inquiries; questions to borders | 304; 2,236 | 2,566; 8,507 |

Each router makes one inquiry for its own flows as it starts, so `rush` needed about four for phones. The runs had only four roams during calls, too few to compare a call's gap.
`storm` broke `no_long_loop`. In a like run the cause was the lab, which took a guess and its copy on one link for a loop.

## Wrong guesses

- **That the named scenarios showed much.** `walk-between-providers`, a cut and a lost border all held at the first run. The explorer with `--exits` then failed 52 of 300 seeds.
- **That a router which knows one border has nothing to mistake.** Fragments that have never met each know one, and a phone that crossed between them was reset. Two routers and one roam show it.
- **That 48 places are plenty, and an overflow harmless.** Only 42 are open to new flows, and a UDP flow holds its place for 30 s at least, so 1.4 new ones a second fill them. A new datagram cannot be told from one of the overflow's, so all then
  took its exit: calls on fast trams went 13.2 hops, where the nearest border was 3.5 away. On real daemons a border's restart broke the calls in an overflow.
- **That a set from an earlier visit can only help.** It brought closed connections back as open, for two hours, and filled a phone's set in 90 s.
- **That the rhythm test would be rare.** It applies to every arrival while any border is out of reach, which probably explains most of the storm's inquiries and packets sent again.
- **That a border's firewall can simply reset TCP that its NAT does not know.** An unwrapped packet can reach the wrong border, if a second border's default route arrives before its standing.

## A full set

The first sets never pushed out a flow that had been used in the last 30 s. On real daemons, with four new flows between faults, a set was full within 90 s. A call then landed in the overflow, which waits only 1 s for a lost exit.
Four runs of four broke a call, after 80 to 220 s.

| Option | Result |
|---|---|
| Seven rows and not three | Not built [until later](browsing-phones.md). It doubles a border's memory, no longer fits one message, and only moves the bound. |
| Forget the least recently used, as a NAT does | Not built. A phone with 200 live connections would lose most of them at every roam. |
| **Push out a flow that has its overflow's exit** | Chosen. That forgets nothing, and a flow in use takes a place back with its next packet, so no ages need comparing. The same run lasted 409 s, or 120 faults. |

What ended that run was most likely a second fault, which a short test then showed. A phone walked across a cut to a border that had once overflowed, and the router there took that overflow for the call's exit.
An overflow names no flows, so it now counts only on the old router's word, or when every border has answered. The run then held for its whole ten minutes.
The first form of that rule also gave a waiting call to an overflow that arose later, and a simulated scenario caught it.

Linux 6.1 refused the first build: clang had turned the row's number into a mask, for which that verifier's bound is one row too high. 7.3 loaded it.

## The storm that the questions broke

Every small run held. But in a full-size simulated `storm` (seed 5306) the cut runs through the crowd, which is then twelve hops from a border, behind one link. Each row is one run, and adds to the row above.

| Change | `roam_reached` broken | Control, busiest link | Ordinary roams, p99 | Every roam, p99 |
|---|---|---|---|---|
| 0.4.0, without NAT | 0 | 13% | | 0.61 s |
| Ask every border about each phone whose old router failed, or that sent a datagram | 14,473 | 60% | | |
| Not about a lone datagram, and otherwise only the four nearest | 6,292 | 60% | 9.4 s | 11.0 s |
| Two rounds a second, and no haste toward a border that has not answered | 1,164 | 27% | 3.9 s | 5.1 s |
| No guesses in a split | 71 | 25% | 4.1 s | 4.6 s |
| Three such inquiries for each router, and then one in 5 s | 1 | 19% | 727 ms | 1.35 s |
| **None in a split** (chosen) | 0 | 15% | 41 ms | 1.14 s |
| None ever | 0 | 13% | 45 ms | 0.83 s |

Asking fewer borders gained less than expected, because a round was charged by its share of the borders: a sixth of them were asked six times as often. Counting routed messages by topic showed 900 answers a second on the one link.

The wait matters as much as the bytes. A phone that is kept waiting tries again five times a second, and each try crossed the link once as a guess and once more when it was sent again.

**The price** is that a quiet UDP flow is no longer looked for when its old router dies in a crowd or a split. Calls and TCP still are. The cure is for the border to speak first, since only it knows that there is anything to say. [That came later](border-speaks-first.md).

With that rule, fresh full-size seeds with NAT held every promise in the simulator, in one run each:

| Workload and seed | Every roam, p99 | Control, busiest link |
|---|---|---|
| `storm` 8811 | 99 ms | 12% |
| `rush` 8812 | 26 ms | 8% |
| `day` 8813 | 29 ms | 7.5% |
