# A small fragment gave a firm lease just after the last one had ended

**Found by** the record's tester (a model), four times in its recordings.

**How it showed.** A phone sent DISCOVER within 2 s of its firm lease's end, and three routers gave it another firm one.

**Cause.** The router rightly wrote a tentative claim. Before the ACK it looks again for a firm claim that still runs, and took the rank from the old claim and the lifetime from the new one.

**Fix.** Only firm claims count for that lifetime.

**Test.** The scenario `discover-just-after-a-firm-lease` failed on 6 seeds of 6, and holds on 12 of 12.

**A wrong guess.** Each hop was thought to lengthen the claim by a tick. A rule that went by its stamp changed nothing, and a line of 50 routers holds without it.

## The opposite fault

**Found by** the audit's `small_fragment.renews_firm`, by chance: a DISCOVER in a firm lease's last 0.4 s got a tentative one.

**Cause.** The router guessed the lease's end from its claim. But a phone counts from the ACK, which leaves up to 2 s after the claim is made, and no other router knows when. So any guess inside that margin takes a running lease's rank away.

**Fix.** The guess is gone. A live firm claim is renewed as firm, whatever the request.

**Test.** `AFirmLeaseStaysFirmAtADiscoverInItsLastMoment`, with an ACK that is 1.9 s late. It fails without the fix.

**Cost.** This undoes the first fix: for 2 s after a lease's end, its phone gets a firm one again. That is [the limit of a lease's margin](../limits-of-leases.md), and the address is still that phone's on every router.

**A replaced test.** `discover-just-after-a-firm-lease` asked 0.8 s after the lease's end, which no router can tell from the last moment of a lease whose ACK took 1 s. It now asks 2.3 s after, which is 0.3 s after the claim's end.
