# One working disk renewed nothing

**Found by** a second reader (a model) of [the rule of two disks](overload-ends-short-leases.md#one-disk-was-all). 0.5.1 had renewed in this case.

**Cause.** That rule asked for more than `lease_saved` does, which is a disk other than the granter's. It paid with `address_kept`, which owes an answer while any neighbour's disk works.
A special case then spared a pair of routers, and gave the duplicate back to them.

**Fix.** An ACK needs another router's disk again. The second disk decides only how much the phone is told. If a stand-in is still the only one after 2 s, the claim has its full length,
but the phone gets what its lease has left on two disks, or a tentative lease's length if that is more. The pair's case and the retries of the router's own disk are gone. Every neighbour is now asked, and not only eight.

**Why that length.** Suppose that the stand-in's disk is lost in a blackout. The disks that failed earlier have a claim that ran when they stopped, and time has stood still for them.
It runs on after the start, and its address then rests for 3 minutes. With `lease_s` under 180 the rest can be 10 s, but a firm claim that is renewed on time has half of its length left.

| Rule | One disk among three or more | That disk is lost in a blackout |
|---|---|---|
| 0.5.1: the second disk gets 1 s | Renewed | A duplicate, for up to a whole lease |
| Two disks, except in a pair | The lease runs out | A duplicate in a pair |
| A short lease on one disk (built) | Renewed | None, unless the earlier claim can be dated |

The stopgap's 30 s was not used, by reasoning: Android takes any lease for 60 s at least, and Apple's phones wait 60 s to repeat a renewal.

**Cost.** Such phones renew every minute, and so do those in a pair whose router's disk takes over 2 s. A router whose own disk is the only one still answers nothing, as in 0.5.1.

**The check.** `answer_due` owed a renewal at a faulty disk only to a phone that its router had named the winner of a conflict, and so hardly ever. It now goes by whether the router knows the lease.

400 random scenarios put 2 to 12 routers on leases of 30 to 300 s, and failed up to all of their disks. With the new check, 115 broke a promise before the fix, and 10 after it.
In those that were traced, seven of the ten, a reconnection was told its time left or the stopgap, which the lab takes for a tentative lease if it is half of one or more.

**Tests.** `renewals-beside-the-only-disk-that-works`, `pair-loses-the-only-disk-that-works` and `renewals-are-whole-beside-two-disks-that-work`.

## What was left

[A later rule](../one-disk.md) mends the first two.

A router from beyond a split has a clock that ran on, and dates the earlier claim as over. A phone that names the address then gets it (`stand-ins-disk-is-lost-after-a-long-split`).
The same holds for the 30 s that a reconnection is told after a restart (`stopgap-is-lost-with-its-routers-disk`). A witness could say at once that it has the claim already, but that is a new message.

By reading, an advertisement goes by the claim's length, whether or not that has a witness.

A claim from a file of 0.5.1 has [a random bit](silent-winner-gives-way.md#a-later-lease-for-a-prefix) for whether DHCP is behind it. To distrust that bit in every recalled claim would let an unused prefix
beat a lease in use after each blackout, for the sake of half a lease after one upgrade. It was not built.
