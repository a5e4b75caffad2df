# K12: both phones of a conflict are renumbered

**Found by** the audit. The promises tester (a model) showed it on real daemons.

**Cause.** The winner crosses the split to where its rival's lease stands, is refused there, and takes another address. A refusal ends only the claims that its router knows.
At the merge the winner's unused claim still beats the other phone, and keeps the address until it lapses.

**Options that lost.** An ending for a claim that its router never saw would have to be ordered by stamps from clocks that were apart, and could end a firm lease that was granted later.
Ending the claim when its phone answers from another address was considered, and not built: the winner would then rest on who is present, and a clone's answer would end a lease that is in use.

The routers of the rival's side have the same table in two histories. In one, the phone that they refused has taken another address. In the other it has a clone, or has crossed back and been
acknowledged again, and is using the first address beyond the split. Nothing orders that ACK against their NAK, and ending the claim would lose a running firm lease.

A record of the NAK could lower the claim's rank, and end nothing. In the test the other phone's lease is tentative, so in the second history a running firm lease would still lose to a tentative one.
Between two firm leases it would be safe, since one must lose. But the record must run out, and the winner would then change back if the refused claim had been renewed. It was not built.

**Fix.** The winner's router asks it for both addresses. If it answers only from the other, the router treats the first as [released](released-lease-wins.md). That ends nothing, and the phone's next request would undo it.
The rival's router waits 2 s before it throws the rival off, if the winner has another lease. The rival has no packets meanwhile, which is about 0.7 s.

**What failed.** A claim that was released already was released again at each review, which ended the phone's open exchange. The tester of this fix (a model) saw six renewals of six go unanswered
(`Street.APhoneRenewsThoughAnotherAddressHasOnly…`).

**A winner that sleeps or has left** gives no answer. And a tester (a model) saw awake ones renumber their rivals too, in 5 and 9 of 90 conflicts on 22 real daemons.
The winner's location came before its claim and took the route, and only a station with a route was spared.

**Second fix.** The router that heard the phone's DISCOVER remembers when. It releases any contested lease that was granted before then, if the phone has a later one. Lifetimes follow real time on both sides, so that needs no stamps.
An ACK beyond the split after that is a later record, which the release does not end. A station that has just lost its route is spared too.

**What is left.** That router's memory ends with its daemon, and holds 4,096 phones. A sleeper is then not known to have moved on. A clone that uses the first address elsewhere loses it.

**Tests.** `both-phones-renumbered`, `both-renumbered-while-the-winner-sleeps`, `both-renumbered-after-the-winner-has-left`, and `thirty-winners-took-other-addresses`, in whose four draws 4 to 9 rivals were renumbered, and now none.
`both-renumbered-after-a-restart` is expected to fail.

A winner with only IPv6 never gives way, as the record's tester (a model) showed on real daemons. Its router cannot tell it from an idle dual-stack phone that still uses the first address. `AWinnerWithOnlyIpv6ThatHasTakenAnotherPrefixLeavesItsRivalTheFirst` is expected to fail.

At first any later lease counted. So a request that was repeated during a slow save made a phone forfeit the very lease that it got, as the tester of this fix (a model) showed. The router now notes which address it gave
(`ARepeatedDiscoverDoesNotForfeitTheLeaseThatItGets`).

**In 0.6** [a challenge](../challenges.md) replaced the rules for a winner that may be unused, and mended the conflicts that are called open above.
