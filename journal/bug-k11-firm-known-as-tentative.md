# K11: a small fragment refused a firm lease that it knew only as tentative

**Found by** the lab and the audit, whose checks then excused it. The promises tester (a model) showed it again.

**Cause.** The router trusted its own table, though the phone may have been promoted across a split since.

**Fix.** Fewer than ten routers refuse a phone that names an address only if its claim cannot have been promoted unseen. Either the ring has fewer than ten routers in all, or this
router gave the last ACK and the phone has not been away, but for being thrown off in the last 3 s.

**Rejected.** No NAK at all among fewer than ten. Every tentative loser would then take 5 to 10 s to give up.

**Cost.** A tentative loser that has roamed or been away in a small fragment is deauthenticated and gets no answer, as a firm one does. Among ten its NAK waits for a ballot.

**Still so.** The firm phone renumbers all the same: to serve it would be to share the address. A fragment that has never heard of ten routers still refuses it.

**Test.** `promoted-beyond-a-small-fragment`.

**Expected to fail.** `firm-lease-in-a-fragment-that-never-knew-ten`.
So is `listed-phone-returns-promoted`, which a later leases tester (a model) found on real daemons. A phone that walks off with no word stays listed, so its router takes it never to have been away, and refuses it.
