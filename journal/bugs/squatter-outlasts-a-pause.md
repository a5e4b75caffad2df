# A station kept another's address at a router that had the lease

**Found by** the audit on starved daemons. A station got two packets of a phone whose lease was new, and sent from others' addresses. That record was not kept, so a model read the code for every way there.

**Cause.** A station is served on credit at an address that nobody claims, and a review ends that when a claim comes. A router that has stood still for 5 s must catch up again, and made no review meanwhile.
So for 1.5 s or more it delivered to a station that its own table barred. A starved router can be in that state again and again.

**Fix.** A review withdraws a barred station's routes in any state. Only taking a route, and throwing a phone off, wait for the whole table. If the station's own claim was still to come, it has its route again once the router has caught up.

**Guessed wrongly.** The first test let the lease begin after the station had come, and held without the fix: the holder's location was the later one, and took the route. The station's must be the later, and the holder's router slow to take it back.

**What remains.** Until the lease reaches the station's router, that router serves it, and so does the kernel while the daemon stands still. No router could do better there:

| One history | The other |
|---|---|
| Another phone has just been granted the address, and the station has set it by hand. | The station itself has just been granted it next door, or beyond a split, and has outrun the flood. It must be reached in 2 s. |

The audit takes a lease to be known after 5 s, which a starved router can miss. So either of the two may be what it saw.

**Test.** `SquatterAtAStarvedRouter.*`, whose longer stall failed.
