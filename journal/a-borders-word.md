# A border claims only what it has, and is what it says

**Problem.** Testers (models) broke working connections on 0.6.0 with no fault, or with one graceful restart. The causes were three guesses.
A binding claimed any flow with its name. A router judged a border by what it had seen of it before. And any receipt counted as progress.

## Whose a segment is

| Option | Outcome |
|---|---|
| Keep the peer's last sequence number | Not built. One stray segment from outside would make the true exit deny its connection. |
| Keep the phone's last acknowledgement | Chosen. Only the phone sets it, and it needs no new field. Within 128 kB ends the tour, within 64 MB bids by nearness, and further is a denial. |

A dead twin still fits loosely once in 32. It then wins only if the true exit is not on the tour. A number that was copied from the last daemon's programs ranks, but denies nothing, since those go on forwarding after the copy.

## Whose a datagram flow is

| Option | Outcome |
|---|---|
| A binding is born again after a gap of 35 s | Built, and taken out again. A tester (a model) showed that a call that pauses is then younger than a border that was away, and so was never told that it had lost. |
| The loser erases its binding | The next sweep copies it back from connection tracking. |
| The loser notices that a tour passed and did not return | A lost tour would look the same. |
| A binding that was never answered bids nothing | A flow with no answers would move at each roam, and never go back. |
| A binding has an age once it has carried datagrams for 3 s | A flow that had sent one unanswered datagram did not go back, which `connections-outlive-a-cut` showed. |
| The loser is told, and keeps an entry with no age | Chosen, with a rebirth only after a long outage of the border's own provider. The stop that outbids it sends the tour back by it, once, if it has a daemon and a route. |

An unanswered binding has no age if all its datagrams left in its provider's last outage, and any other counts from its first answer. Only the phone's datagrams keep it in use.

## A border's state

A router used to keep a doubted border's flows only if it had last seen that border fit. Deleting that memory was not enough: 2 of 600 explorer seeds then sent calls
back to a provider that had worked for 0.4 s. So the memory moved to where there is one copy. A border that was silent says so until it works,
and one that is starting has its last run's silence.

A border with no daemon keeps its rank while no other works. At first any such border could be chosen before it had answered a probe. By reading, a split would then have tried each lost border in turn, so only the last choice is trusted so.

A tour's plan is now a pure function, and the tests try every part that six borders can have. A shorter layout for a border with no daemon was a mistake: it ended at a stop that might have no route to that border, which the explorer found.

## The wait

A receipt ends a wait only if its border has a daemon and a provider that is not silent. That made it safe to ask an unlisted exit for a receipt, which
[had failed before](exits-without-daemons.md#what-the-explorer-found), and so the daemon's guess that such a flow works could go. The flag is the bit that a packet uses for its last chance,
since 0.6's programs would take a new kind of receipt for a denial during a switch.

At first a silent last resort never ended a wait, and the same tester made two short cuts add up to a reset. It now does after 10 s, or at once if it is the only border.

The 10 s after a blackout are gone. Such a connection now hangs for 34 s from its first segment after the boot, where it hung for 10.

## Stopped daemons

A trail through a silent neighbour ended after 10 s, while its border counted as live for 30. It now lasts while that kernel is heard, for up to 35 s. A fixed 35 s would have sent packets toward
a dead router for that long. The lab now excuses a move only where the kernel could not stand in.

Longer trails also lengthened every outage in which probes passed and tours did not, from 10 s to 30. The explorer found two such in 1,000 seeds. A tour went straight from one border with no daemon to
another, and now passes the best border between them. And a border beyond a paused router answered probes though it knew that its provider was dead.
A tour with no room for those calls still takes an untried way, and a stopped kernel does not hear of a roam. So a phone that has roamed since the stop trusts that border for only 9 s, much as before.

A call still moves for a moment if its phone returns to a paused router, whose list is old. Touring every border from there would lose all new flows if one of them had died.
