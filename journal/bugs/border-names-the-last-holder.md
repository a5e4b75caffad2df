# A border went on naming an address's last holder

**Found by** the audit in CI, and then by two testers (models).

| How it showed | Cause |
|---|---|
| A phone from across a split got nothing that the internet opened, if a squatter or an earlier lease had used its address. | The border never replaced its noted phone by one that it knew only from a location, since the sweep could spare flows only by a MAC address. |
| One next holder in 60 had its first connection reset at its first roam. | A bare packet's binding was given the noted phone's tag, which was still the last holder's. The first wrapped packet then looked like a rival's. |

**The rule.** A binding names a phone only if a packet did, and a guess refuses no packet. A flow that names nobody is the noted phone's for as
long as the note stands, so one step, `Succession`, ends all others' flows before the note changes. It is worked out afresh from the note and
the table at each review. A flow that came from outside, and that no phone has sent on, names nobody.

A heir that is known only from a location spares every flow that names a sender. That is safe, since a border with no lease names each answer.
A second sweep follows when its lease comes. At first that was skipped for an address with no live flow, and a tester (a model) showed that a
connection which had been idle for two hours then reached the next holder. By reading, a step back to 0.6.0 between the two sweeps skips it too.

| Not chosen | Why |
|---|---|
| One name of 15 bits, or the whole MAC address, in place of the two tags | During a switch, kernels of two releases forward for each other. A tag that the other release does not know looks like a rival's, and resets connections. A tour also leaves no room for six bytes. |
| No guess at all for a bare datagram flow | After a merge, a rival's call from the same port was drawn to that border. The guess now only withholds a bid, and is read from the note as it is then. |

**Wrong guess.** That the simulator's three lines for the note would still do. They changed it with no sweep, and two scenarios moved a call.
It now runs the daemon's own `Holders`, so the explorer covers this too. Two expected failures then held on 300 seeds each:
`next-holder-after-a-phone-on-credit-at-the-border` and `call-begins-by-two-borders-at-a-merge`. The old model may have been their whole cause.

**Still open.** Until the heir's lease comes, a spared flow of the last holder's goes on naming that one. So its peer cannot open a flow to the same port, even where
`inbound_from` would let it. The audit's phones all use one port, and it met this in one run of about 30, which was void. The expected failure is in `test_next_holder.py`.
A datagram that may come in unasked could name nobody, or a location could carry its phone's sender tag. Neither has been tried.

A sender's tag has 12 bits and a socket's peers a filter of 32, as [before](next-holder-gets-old-data.md).

**Cost.** One more walk of a border's connections for each batch of leases that follow their locations. It was not timed.

**Tests.** `BorderTables`, `Succession`, and the tests of a squatter and of a long idle connection in `test_next_holder.py`. The other test there of a phone from beyond a split held before too,
and guards the sweep that spares named flows.
