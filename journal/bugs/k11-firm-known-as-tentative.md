# K11: a small fragment refused a firm lease that it knew only as tentative

**Found by** the lab and the audit, whose checks then excused it. The promises tester (a model) showed it again.

**Cause.** The router trusted its own table, though the phone may have been promoted across a split since.

**Fix.** Fewer than ten routers refuse a phone that names an address only if its claim cannot have been promoted unseen. Either the ring has fewer than ten routers in all, or this
router gave the last ACK and the phone has not been away, but for being thrown off in the last 3 s.

**Rejected.** No NAK at all among fewer than ten. Every tentative loser would then take 5 to 10 s to give up.

**Cost.** A tentative loser that has roamed or been away in a small fragment is deauthenticated and gets no answer, as a firm one does. Among ten its NAK waits for a ballot.

**Still so.** The firm phone renumbers all the same: to serve it would be to share the address. A fragment that has never heard of ten routers still refuses it.

**A phone that stays listed.** A later leases tester (a model) showed on real daemons that a phone which walks off with no word stays listed, so its router took it never to have been away.
Such a phone is promoted when it renews, and so has missed its renewal here. Being thrown off now counts only before that renewal is due. A tentative loser that has slept through it gets no answer, and takes 5 to 10 s to give up
(`loser-that-slept-through-its-renewal`, expected to fail). So does an Android phone with a lease of under 60 s, which renews late: the explorer's seed 960010285, with `--conflicts`.
A phone that asks by INIT-REBOOT beyond the split, and comes back before then with no DHCP and no word from the access point, still looks like one that stayed, and is refused
(`promoted-phone-returns-unnoticed`, which failed on 20 of 20 seeds until [a later fix](loser-back-from-across-a-split.md)).

Trusting no stay was tried again, and undone. That scenario then holds, but `loser-stays-in-a-small-fragment` fails, since its loser is never told. In 1,000 explorer seeds with `--conflicts`, 1,162 losers got a NAK in place of 1,229,
and 108 phones took a second address in place of 92. The two scenarios are the two histories: a phone that is silent for some seconds has slept, or has been promoted beyond the split. It renumbers in both, with or without the NAK.

**Tests.** `promoted-beyond-a-small-fragment` and `listed-phone-returns-promoted`.

**Expected to fail.** `firm-lease-in-a-fragment-that-never-knew-ten`. Two routers see the same frames and messages in two histories. In one they are the whole district, and a tentative loser was
out of range for 11 s: it must be refused. In the other there are ten more, which they have never heard, and those made its lease firm: it must not be. An INIT-REBOOT does not say how long the lease was.
Silence would be right in the second, and would leave every such loser in a small district untold.

**In 0.6** a small fragment [trusts no stay](../challenges.md#no-nak-in-a-small-fragment-of-a-larger-district), and `promoted-phone-returns-asleep` holds.
