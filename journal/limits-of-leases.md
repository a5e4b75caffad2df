# What no router can know about a lease

[Promises](../docs/promises.md#limits) states these limits. For each, here are two histories that give a router the same packets, disk and clock, and call for opposite answers.
The tests are marked as expected to fail. Four have since been narrowed or ended: [firm among nine](bugs/firm-among-nine.md), [dead leases](bugs/lease-outlives-a-blackout.md), [the DECLINE](bugs/decline-undoes-a-renewal.md) and [the side that forgets](bugs/side-forgets-its-leases.md).

| Limit | One history | The other | Tests |
|---|---|---|---|
| A dead firm lease counts again | The router was off for two hours, and starts alone. The lease on its disk is over. | It was off for two seconds. The lease runs, and must be renewed as firm and kept from others. | `IsNotRenewedAsFirmByARouterThatStartsAlone`, `DoesNotBarARunningOneThatWalksToARouterThatStartsAlone` |
| A dead lease wins if it is restored in a blackout | Every disk was lost, and another phone got the address. In a blackout, one router is then given its old backup. | The two leases came in the other order, and it is the other routers that were given old backups. | `ALeaseFromBeforeEveryDiskWasLostLosesThoughRestoredInABlackout` |
| A DECLINE undoes a renewal | The phone renewed at one router, where the request waited, and then declined at another. The lease must end. | It declined, got the address again from a third router that neither has heard, and renewed at the first. | `model.renewal_crosses_a_decline`, which now holds |
| A lease wins, and is renewed as firm, for 2 s after its end | Its ACK left as soon as the claim was saved, so it is over. | The ACK waited 1.9 s for a witness, so it still runs, and must beat a tentative one and stay firm. | The audit, as `_in_its_margin` |
| One address on both sides | Another phone has the address beyond the cut. | Nobody has, and this phone's lease is running. With no answer it would lose it. | `one-address-named-on-both-sides`, `first-start-behind-silent-links` |
| The only copy is lost | A lone router's lost disk held a lease on this address, whose phone is asleep or gone. | It held none, and the address is free. | `lone-router-loses-its-disk-while-phones-sleep` |
| A small fragment refuses a firm lease | The phone was promoted beyond the cut. | It is a tentative loser, and must be told. | `firm-lease-in-a-fragment-that-never-knew-ten`, `promoted-phone-returns-asleep` |
| A second lease | An idle phone has an IPv4 lease that is unknown here. | It has only IPv6, and needs a lease. | `AnIdlePhoneWithALeaseAcrossASplitAndNoPrefixGetsNoSecondLease` |
| No answer | The steward has hung. | It is slow, and has just lent the address to another phone. | `AnUnknownLeaseIsAnsweredThoughItsStewardIsSilent` |
| A side forgets a phone | The phone came with a running lease, and the power went before the write. | It came after the power had gone, or has no lease. | None: no scenario can tell them apart either. |

## What was tried

| For | Change | Result |
|---|---|---|
| A dead firm lease | Wall-clock time, true on every router at boot | It ends the limit, but a lone lamppost has no such time. [More](claims-from-disks.md) |
| Firm among nine | Bridge only one missed ballot | From 13 failing seeds of 101 to none. But a line of ten with 45% loss then gets no firm lease on 4 seeds of 5. |
| A small fragment refuses | Never send that NAK | It mends both tests, and breaks four scenarios with tentative losers. The phone is renumbered either way. |
| A side forgets a phone | A shorter wait before the write | From 5 s to 0.25 s took flash writes from 49 to 91 MB a day. No wait closes the window, since a sync takes time, and only holding the phone's packets until then would. |

## A finding in a lease's margin

One run of the audit broke `address_kept.holder` at a merge. A firm lease ended at about 87.2 s. The other side had never heard of it, and gave its address out tentatively at 87.7 s. They merged at 88.2 s,
and the firm claim won until its margin ran out a second later. The new phone was neither refused nor thrown off, and was promoted at its next renewal. The audit had not allowed for the margin.

A renewal in that second would have been refused, so it now waits until the margin is over. Ranking such a claim below the others lost by reasoning: a tentative lease would then beat a firm one that still runs.
