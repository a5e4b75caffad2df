# A guess ended a firm lease

**Found by** the explorer, and shown on real daemons by a tester (a model). A phone's REQUEST waited 1 s in a stalled router, while the phone walked on, got a firm lease and fell asleep.
A second phone named that address and got it. The first was thrown off and refused, with 3,500 s of its lease left.

**Cause.** A [challenge](../challenges.md) ended a silent winner's claim on three guesses.

| The guess | Wrong when |
|---|---|
| A later lease shows that the phone has left this one. | It never heard of the later one, that is its clone's, or it is only for a prefix and 0.5.1 wrote the file. |
| So does an answer from another address. | It has a clone, or uses both. |
| Most wall clocks show that the lease is over. | They share a time service that is ahead. |

[Each earlier mend](silent-winner-gives-way.md) had narrowed one of them.

**Fix.** A winner gives way only if its router has a release or an ending of that very claim, has no other claim of that phone on the address, and is not delivering to it there. The challenge names the claim, where it named only a stamp, which a lagging clock can make too low.
The comparison of grants, the probes, the vote of clocks, the landmarks' travel and the nonce's bit for a prefix are gone.

**Cost.** The rival of a lease that was abandoned with no RELEASE, or that ran out in a blackout, is renumbered though nobody uses the address. The brief allows that. So [both phones of a conflict](k12-both-phones-renumbered.md) can be renumbered again. A ruling takes one round trip, where it could take 0.7 s more.

**Tests.** `unheard-later-grant-ends-a-firm-lease`, `Challenges.*`, `DualStackChallenges.*` and `WrongClocks.*`. Under the old rule the model loses the lease in 7,808 states, once seconds may pass (`model.challenge_beside_an_unheard_grant`). No search had let them pass beside a challenge.
