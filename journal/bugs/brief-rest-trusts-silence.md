# A brief rest took silence for a lease's end

**Found by** `slow-news-with-every-router-in-reach`, which [the first fix](lapse-taken-for-an-end.md) left open.

**Cause.** With `lease_s` under 180, an address rested for only 10 s while every router was in reach. But reach says nothing of how long news takes. Over 38 links of 1 s, a renewal was still on its way when the steward lent the address again.

**Fix.** Every address rests for 3 minutes, unless every router says that its lease is over (`ownership/canvass`). The steward asks only when a phone asks for that address, or no other is free.

| Option | Result |
|---|---|
| Always rest for 3 minutes | Built first, as one line. Three scenarios that reuse addresses broke, since phones then wait for minutes beside free addresses. That weakens `small_fragment`. |
| Scale the rest by the measured round trips | Not built. They do not show a flood's backlog, and so it is one more guess. |
| Ask whether a claim runs, with a plain yes or no | Wrong by reasoning. A lease can pass from a router that has yet to answer to one that has. So each answer says for how long there has been none, and must reach back to the question. |
| Canvass for leases of any length | Not built. Among 1,200 routers each address would cost 2,400 letters, to save 5% of a full pool. For the same reason a district of over 256 routers waits, whatever its leases. |

A router that has answered must not [renew that lease with no steward](overload-ends-short-leases.md). The model finds a duplicate in 510,000 states without that (`kept_word`), and a beaten lease in 17,000 without the canvass.
The model no longer lets a router know that it is behind, which had hidden this bug from it.

**A record that came after the answer.** A router could answer while a dead lease's record was held up on the link to it. It then noted no promise, since it knew of no lease, and later renewed that one with no steward.
It now notes the promise in any case (`Overload.AndOneWhoseRecordCameOnlyAfterThat`). That was found by reading, and shown only in that unit test.

## A former owner that is back

Seeds 61001561 and, with `--sleepers`, 61001595 missed a promotion after a router lost its disk. No lease was lost. In each, an Android phone named an address whose lease had run out.
Its steward was new again, and [took an absent router for a former owner](former-owner-counts-too-long.md). That had been back for 6.6 s in one and 10.0 s in the other, and the steward waited 10 s for its leases.

It now canvasses the fragment instead. If that takes over 0.5 s, the lease is tentative as before. `named-address-after-two-lost-disks`, `named-address-after-a-lost-disk-in-a-split` and `named-address-while-a-former-owner-counts` failed before.
