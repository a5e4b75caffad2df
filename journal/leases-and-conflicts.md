# Claims, firm leases and conflicts

## The problem

Routers grant on both sides of a split, restart with any disk, and have no clock to trust. Yet no acknowledged lease
may be lost, and all must name one winner for each duplicate.

## A set of records, not a register

One last-writer-wins register for each (address, phone) is the obvious table. It fails when stamps do not follow real
time: a fragment that restarted has a slow clock, so its newer renewal loses to an older one and the lease ends early.
Taking the greater expiry in the merge fails too, since the losing record is never passed on.

So records never change, and one is dropped only for another that is later *and* outlives it. The property test then
found that the rule was not transitive: a short renewal displaced a release, which had displaced a long renewal, so
what survived depended on order. Now only an ending displaces an ending.

Lifetimes are relative. An expiry on the logical clock would be simpler, but a router that starts alone with an empty
disk has a clock near zero, and all its leases would expire at the moment of the merge.

## Ten routers

| Option | Why not |
|---|---|
| Count the routes | Stale for half a second after a cut. The test `stale_fragment_count` shows the check catching it. |
| A token that walks through ten routers | About 14 packets in place of 35, but one loss restarts the walk, and the delays add up. Not built. |
| **Ask the nearest eleven at once** | Chosen. DHCP p99 was 44 ms on a full-size ordinary day. |

No exchange of messages can prove that ten routers were joined at one instant. Nine answers to one request leave a
window of one round trip, in which one router must drop out and another, gone for under half a second, return. The explorer
hit it with a 200 ms pause, so an answer that takes over 150 ms is now asked for a second time.

## What the explorer found

In order. Each is now a scenario in `tests/scenarios` or a unit test, unless the fixed batch of seeds covers it.

| Failure | Cause | Fix |
|---|---|---|
| A lease was lost | A phone released, and rejoined elsewhere 28 ms later. The release had a later stamp than the renewal that it had never heard of. | A release ends only the renewals that its router knew. |
| A firm lease in a fragment of 9 | Answers from before a cut and after a mend, 165 ms apart, were added up. | Nine must answer one request. |
| A phone was evicted by a lease that nobody held | A claim was published before its witness had answered, and then never acknowledged. | Publish with the ACK. Withdrawing the witness's copy was tried next, and failed when the link was cut; so a witness publishes its copy as known only from a disk. |
| The same, after a restart | A disk held a claim whose ACK never left, and the phone's retry revived it. | Only a phone that is sending from the address revives a contested claim. |
| A new firm lease among 7 routers | A phone released, and its DISCOVER outran the release, so the old claim was renewed. | Start the exchange again if the release arrives during it. Asking ten routers at every DISCOVER was tried first, and ended the firm leases of phones that reconnect that way. |
| Both phones lost, in a merge | Two routers each heard part of the story and revoked at once. | Wait 200 ms before revoking. |
| A silent loser was never thrown off | Its station was forgotten at the moment its claim was revoked. | Keep it until it has been deauthenticated. |
| Both phones lost | A phone crossed a split, was refused, and renumbered. After the merge its old claim evicted the winner. | A revocation voids the phone's older claims on the address. |
| A duplicate went unreported | Claims known only from a disk were assumed stale, but the phone was standing at a dead router. | They are reported against a live claim, and lose. |
| A firm lease was revoked among 3 routers | An adopted tentative claim outranked the same phone's recalled firm one. | Once a phone is seen, all its claims on the address count as seen. |
| A phone lost its route with a valid lease | It had renewed across a split, and the copy here expired. | Ask a hosted phone when its lease expires, and adopt it if it answers. |
| A departed phone's address was never freed | The fix for sleeping phones made an old frame count as use. | Adopt only a phone seen since the lease ended. |
| Clones never settled | Each renewal announced the route again. | Not while giving way. |
| A phone flipped between two leases | A half-finished exchange left a second lease, and its prefix was advertised on a guess. | Wait 500 ms before advertising a guess, and ask before switching. |

The [independent check](independent-check.md) found three that the lab had excused: INIT-REBOOT after crossing a split was
refused for an address that was only resting, or only recalled; a lease that its phone had abandoned evicted a live holder; and
when each phone lost on its own side, the two sides named different winners for good.

The fuzzer found one more: two stations sending from one unleased address ousted each other for ever, inside one call.

## What cannot be done

A router that restarts alone, with a disk that lacks a firm lease, renews it as tentative. It cannot tell that phone from
one that is lying, and a new firm lease in a small fragment would break another promise.

Nor can a router that died between its sync and its ACK know which came last. A promotion that ten routers confirmed, but that
the phone never heard of, may therefore be renewed as firm in a small fragment: the other choice would end real firm leases.

Nor can it tell a phone that reconnects from one whose release is still on its way. If the release comes after the ACK, the
phone has its firm lease back, however small the fragment.

A fragment that knows one claim only from a disk names the other, live phone as the winner. If the first phone is in fact
using a firm lease in another fragment, the winner changes when they merge. All routers agree in the end, but the explorer
reports it, about once in 20,000 seeds. Rarer still, a merge brings each of two routers the other phone's better claim first,
and both phones are renumbered.

If every router within reach has a failing disk, nothing is acknowledged, renewals included. A copy in a neighbour's
memory would survive the loss of the granter, and the granter's disk would survive a power cut, but neither survives both.
