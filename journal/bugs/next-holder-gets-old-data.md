# An address's next holder was sent the last one's data

**Found by** the exits tester and the phones tester (both models).

**Cause.** A border tracks a connection for five days, and nothing ended it when its address changed hands.

**The rule.** A border notes each address's holder in `control.tracked`, which outlives the daemon, and ends its connections only when another holder is shown.
While it cannot be sure of the holder, its kernel wraps each answer with the noted phone's tag, and the router that delivers it compares. That is so after the known lease's end, during a sweep, and with no daemon.
The border cannot tell a renewal beyond a split from a new holder, nor a roam from a lost conflict. The last router can, since it has the phone's MAC address.

## What it replaced

0.5.1 decided at the border alone, and each mend needed another.

| Mechanism | What it broke |
|---|---|
| Withhold an address that changes hands, and sweep | A new holder's first packets outrun its lease, so its first connections opened and were swept: for 4 of 6 phones at ten hops. |
| So sweep when the lease runs out | A phone that had renewed beyond a split lost its idle connections. The audit saw it with `--acts revoke` on seeds 2 and 4. |
| So wait while flows are in use, and for two minutes after a tenth of the routers go or return | One router in 21 was no split. And a new holder could come in the wait. |
| So spare the flows that had only just begun | It guessed by their age. |
| With no daemon, let nothing in after the lease's end | A phone that had renewed unheard lost 1.3 s at a restart, and 9 s at a stop of 8 s. A conflict's winner still got the loser's data, since no lease had ended. |

All five are gone. Until the sweep is over, a new holder is answered only in flows that name it, and the sweep spares those.

**Not chosen.**

- Going by locations: at a merge a loser's location may win for a moment, and the winner's connections would go.
- Naming the phone in every answer: that takes 8 bytes of each, and each router's hub, to guard against a rare state.
- Letting answers in only while the phone sends on that flow: an idle connection's push would wait for the next renewal.

**Cost,** by reading; none was measured.

- While a border's daemon is stopped, its answers are 8 bytes longer, and pass the hub at each router.
- The connections of a phone that has gone stay until they have been idle for two hours, where they went with its lease. An address with no live flow is cleared within seconds.
- A border has 2 MB for a /14, in place of 1 MB.
- Each batch of changes takes a walk of the whole table, and each lease and roam a read of eight bytes of the file.

## A next holder waited for the daemon

Every answer was named for the phone that the daemon had noted, so a next holder or a conflict's winner got none by a stopped border.
Whose an answer is, is a fact about its flow. So a binding's sender now comes first, and the noted phone has only the flows that show no other.

- **IPv6 had no room for the sender.** A wrapped packet's flow label has it. Some servers choose a machine by the label, and a flow is bare while its phone is at the border itself, so the border clears every label.
- **One border gets bare packets.** A router that drops an answer for another holder wraps its own phone's packets from then on, by clearing one word of its plan. That costs the first answer.
- **A socket's binding stands for all its peers,** and two holders may both use port 4500. The new sender's peers go into a Bloom filter of 32 bits, which lets the last holder's peer through about once in 1,400 times if there is one new peer, and more often with many.
- **A bare packet's flow had no sender,** so after a merge a rival's call from the same port took it for its own, and moved (`rivals-call-from-a-piece-with-one-border`). Such a flow is now the noted phone's.
- **Questions have no binding,** so those of any other than the noted phone get one. ICMP errors go by their quote, and later fragments by their first.

| Not chosen | Why |
|---|---|
| Wrapping every packet with one border | It costs every district for a rare state, and a stock Babel router's exit would pass the option to the internet. |
| A receipt from the router, that the address has a new holder | It must find the border, and the flow that drew it is still of unknown owner. |
| Delivering an answer if the router has a hint for it | Datagrams have none with one border, and the daemon's sweep would still end the new holder's connections. |
| A map of its own for such flows | The next daemon would have to copy it, as it does the bindings. |

**Two holes went with it.** A router beyond the border unwrapped an answer before it split it, so the fragments had no name. It now stays wrapped as far as its phone's router.
And IPv6 of 1,280 bytes went bare on a link with no room for the wrapping. The name is now folded into its header. Wrapping the packet again before the split took 22,000 steps of Linux 6.1's verifier.

**What is left.** A sender's tag has 12 bits, so one next holder in 4,096 passes for the last. It then waits for the daemon, whose sweep spares nothing.
At the switch from 0.5.1, one wrapped IPv6 flow in 256 has a label that looks like a tag. It is named wrongly until its phone sends by a new router, which matters only while its border is unsure.

**Tests.** `test_next_holder.py`, and those of next holders, of the winner and of the unheard renewal in `test_tracking.py`.

## The rule in 0.6

A border forgets a phone's connections when its address passes to another phone, or when it has no lease and they have
been idle for two hours. While it cannot be sure who has the address, it names each flow's phone in its answers, and the
router that would deliver one to any other drops it. That is so once the lease that it knows has run out, and
whenever its daemon is stopped. So a phone that has renewed beyond a split goes on, and a next holder needs no daemon. With one
border, that holder's first answer is lost, and its packets are then wrapped to name it. Phones' IPv6 leaves with no flow label.
