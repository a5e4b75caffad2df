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

All five are gone. A new holder gets no answer until the sweep is over, so it has no open connection that the sweep could end.

**Not chosen.**

- Going by locations: at a merge a loser's location may win for a moment, and the winner's connections would go.
- The sender's tag in a border's bindings: packets carry it only in IPv4, and only where there are several borders.
- Naming the phone in every answer: that takes 8 bytes of each, and each router's hub, to guard against a rare state.
- Letting answers in only while the phone sends on that flow: an idle connection's push would wait for the next renewal.

**Cost,** by reading; none was measured.

- While a border's daemon is stopped, its answers are 8 bytes longer, and pass the hub at each router.
- The connections of a phone that has gone stay until they have been idle for two hours, where they went with its lease. An address with no live flow is cleared within seconds.
- A phone that gets an address within those two hours loses the answers that come before the border has heard of it and swept. A SYN is then repeated after a second.
- A border has 2 MB for a /14, in place of 1 MB.
- Each batch of changes takes a walk of the whole table, and each lease and roam a read of eight bytes of the file.

**Still open.** Such a phone, or a conflict's winner, gets no answers by a border whose daemon is stopped. Its packets would have to name it in both families, even with one border.
By reading, an answer loses its tag if a router beyond the border must split it, or if it is IPv6 and a link has no room for it within 1,288 bytes.

**Tests.** Those of next holders, of the winner and of the unheard renewal in `test_tracking.py`, and the expected failure in `test_open_tracking_bugs.py`.
