# Claims, firm leases and conflicts

This is 0.2.0. [one-ownership-rule.md](one-ownership-rule.md) says what replaced much of it, and why.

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

No exchange of messages can prove that ten routers were joined at one instant. Nine prompt answers to one request leave a
window of one round trip, in which one router must drop out and another return. The explorer hit it with a 200 ms pause, so
an answer that takes over 150 ms says nothing about the time of the request.

The first rule was that nine must answer *one* request. On links with 10% loss and no retries that seldom happened, and a settled
fragment gave tentative leases. Now each router's answers give a span, from its first to the last request that it answered,
and nine spans must share a moment. Spans only grow, so every retry makes progress, and the special second proof is gone.

A span hid an outage: one router answered before a cut and after the mend, and another only in between. Routes were no help, since they stayed stale for a second.
Limiting the gaps in a span would fail on lossy links. So each answer says how long ago a link of its router came up, and no span may cross that moment.

### Making it fast

`arrivals --seed 101` in the simulator, at full size:

| Commit | Change | DHCP p99 | Control share | Flash a day |
|---|---|---|---|---|
| 3f09d8f | Rounds paced by a bucket, nine a second | 257 ms | 15.0% | 185 MB |
| 4495824 | Loans, and eight rounds a second | 183 ms | 14.5% | 156 MB |

Timing each stage on a district of 380 routers showed where the tail was. The nine answers took 66 ms at the 98th percentile and
the witness 28 ms, but a third of all grants then waited for a distant steward, up to the limit of 150 ms. These were tried there:

| Option | DHCP p99 | Share | Outcome |
|---|---|---|---|
| As it was | 223 ms | 13.6% | |
| Borrow only from emptier and larger arcs | 220 ms | 13.5% | Refusals fell from 143 to 53, but they were not the tail. A wrong guess. |
| The same, with 13 rounds a second | 183 ms | 15.3% | One target for the other |
| The same, with fewer and fuller frames | 245 ms | 17.3% | Letters waited, and so were sent again |
| **Loans of 8 addresses in advance** | 164 ms | 13.4% | Chosen |
| Loans, asking nine routers and no spare | 263 ms | 13.6% | Every loss costs a retry |
| Loans, 7 rounds a second | 193 ms | 12.7% | Eight was chosen |

The demo's p99 of 950 ms was one round just after the cut, waiting 700 ms for a steward on the far side, with every phone in that
round behind it. Now each grant waits only for its own steward, and for 150 ms; the demo's p99 is 200 ms. A flat 150 ms (1a046ce) let 126
duplicates through while 2,500 routers admitted 2,000 phones a second, so the wait grows with load and with the district.
When addresses are scarce it is 2 s, and a steward that is still catching up can object. Its silence is how several routers came to
grant the last address at once (`race-while-stewards-start`).

On sparse days DHCP's p99 was 87 to 273 ms. Routers beyond a cut link keep their discounted metrics, so half of the nearest 11 can be a long
way round. Nine then answered by the second request, but the first of them were asked again only with the third. On a cut ring of 40
(`join-beside-a-cut`) that took 500 ms, 360 when they are asked again at once, and 200 when a retry also asks more the more are missing (50973f8).

Flash in `arrivals` stays a miss. 50 MB a day leaves each of the 60 routers about four syncs a second, for its own grants and those
that it witnesses. Two syncs in turn at that pace cannot fit in 250 ms. The figure scales a 30 s burst to a whole day.

## Who has a lease

The granter had gathered special cases for recalled and lapsing claims in three places. One question replaces them: *has this phone
the lease?* If it names the address unprompted, yes. If it starts from DISCOVER, only if a claim is surely running. Otherwise it is a new phone.

The independent check's seed 609 was one of those cases. Just after a blackout a phone sent DISCOVER, the other routers were not ready
yet, and its recalled firm claim was replaced by a shorter, tentative one. The phone left before that ACK, and still counted on its
firm lease. Now such a request waits for routers that are not ready, and a replacement lasts as long as what it replaces.

| Choice | What went wrong without it |
|---|---|
| DISCOVER gets a new claim, stamped 1 s ahead | A release or revocation of the old one, still on its way, ended the new lease. Stamping only the renewal ahead cured releases, but not revocations. |
| In a conflict the old claim is renewed as well | The winner lost its place when its old claim ran out. Renewing only that one let a refusal from across a split end the new lease. |
| DISCOVER ends the firm records that were saved but never acknowledged | They came back from the disk, and promoted a tentative lease. Publishing them as recalled lets the ordinary release end them. A release that ends all renewals up to its own stamp could end one made under a slower clock. |
| A claim from a disk is not sure, even once revived | Downtime had stretched it, and a phone whose lease had ended got a firm one among two routers. |
| A late ACK's claim is sure once it has been used | The two shared one flag at first. In a split most ACKs are late, so phones that reconnected with DISCOVER lost their firm leases. The lab's phones never do that; the independent check's do. |
| A late ACK is published as recalled | A lease whose phone had walked on evicted a live phone. Demoting the claim afterwards would need a merge rule that is not transitive. |
| A late exchange is dropped if the phone has a newer record | It released the lease that the next router had just given. |
| Only use, or an answer to a probe, revives | Reviving on association, or on a stale station list, brought back leases that nobody had heard of. |

## Waiting before a revocation

Both phones were renumbered when each one's router heard the other's better claim first.

| Option | Why not |
|---|---|
| Revoke only when caught up | That includes locations and renewals, 9 s after a long split, against a target of 5. And a router cannot see a backlog two hops off. |
| A revocation is void if its winner is revoked | The NAK may have gone by then. |
| Let the address's steward decide | Just after a merge, routers do not yet agree who that is. |
| **Wait 3 s, only if the verdict is open to doubt** | Chosen. Opposite verdicts need a winner with a worse claim too, or a verdict that has turned, and the router can see both. |

A winner with two addresses also waits, while its own router asks which it uses. Guessing from stamps released the one in use after
a restart had slowed one side's clock.

The 3 s run from when the doubt arose. Counted from the verdict, they were long over for one that had waited for ten routers, and a
merge of three fragments renumbered both phones.

That missed opposite verdicts where neither router could see a reason for doubt. One had judged a newcomer just before the merge, and its revocation was still 30 hops off.
So a router also waits for the first 2 s of news that is over 1 s old. Timed from each verdict, the wait would add 2 s to a full-size merge; timed from the first
news, it is over before the claims have crossed. A small merge pays: `duplicate-after-merge` settles in 2.7 to 3.0 s, where it took 1.0 to 1.2 s.
Dropping requests in that time left a phone that was backing off unanswered for 16 s, so they are held.

## A winner that may have left

The claim of an absent winner with two addresses was released, on a guess. A wrong guess left a duplicate that nobody knew of. It is now revoked, so either way one phone loses and is told.

A refusal voids a phone's older claims by their stamps, and after a power cut the older claim can have the later stamp. Ranking a phone that has lost before below all others would
settle that, but a firm lease would then lose to a tentative one. Lifetimes order the two on any clock, since a refusal and a firm claim both last one lease. They are not the same on every router,
so they decide who is revoked, and stay out of the merge rule.

## Claims with one name

Stamps tick four times a second and repeat after a power cut, and a phone is offered the address that it had. So two routers made the same claim in about one `--conflicts` seed in 200,000, and an ending of one ended both.

| Option | Outcome |
|---|---|
| Stop withdrawing a grant that was opposed | Done. It caused two of the six cases, and the witness's copy evicts nobody anyway. |
| The granter restores its claim if the phone is still there | Tried. It did nothing for a phone that slept or walked on. |
| Jump the clock by a random amount at each start | More clocks apart, which is the cause of other failures |
| The granter's id in the name | It would end the matter, for a third more memory in each lease. |
| **Four bits of salt** | Chosen. They came out of the time from grant to renewal, so a lease held for over three days is no longer packed. One such case in 16 remains. |

[sleeping-phones.md](sleeping-phones.md) covers the phones that answer nothing.

## What the explorer found

In order. Each is now a scenario in `tests/scenarios` or a unit test, unless the fixed batch of seeds covers it.

| Failure | Cause | Fix |
|---|---|---|
| A lease was lost | A phone released, and rejoined elsewhere 28 ms later. The release had a later stamp than the renewal that it had never heard of. | A release ends only the renewals that its router knew. |
| A firm lease in a fragment of 9 | Answers from before a cut and after a mend, 165 ms apart, were added up. | Nine must answer one request. |
| A phone was evicted by a lease that nobody held | A claim was published before its witness had answered, and then never acknowledged. | Publish with the ACK. Withdrawing the witness's copy was tried next, and failed when the link was cut; so a witness publishes its copy as known only from a disk. |
| The same, after a restart | A disk held a claim whose ACK never left, and the phone's retry revived it. | Only a phone that is sending from the address revives a contested claim. |
| A new firm lease among 7 routers | A phone released, and its DISCOVER outran the release, so the old claim was renewed. | Start the exchange again if the release arrives during it. Asking ten routers at every DISCOVER was tried first, and ended the firm leases of phones that reconnect that way. |
| Both phones lost, in a merge | Two routers each heard part of the story and revoked at once. | Wait 200 ms before revoking, and [longer in doubt](#waiting-before-a-revocation). |
| A silent loser was never thrown off | Its station was forgotten at the moment its claim was revoked. | Keep it until it has been deauthenticated. |
| Both phones lost | A phone crossed a split, was refused, and renumbered. After the merge its old claim evicted the winner. | A revocation voids the phone's older claims on the address. |
| A duplicate went unreported | Claims known only from a disk were assumed stale, but the phone was standing at a dead router. | They are reported against a live claim, and lose. |
| A firm lease was revoked among 3 routers | An adopted tentative claim outranked the same phone's recalled firm one. | Once a phone is seen, all its claims on the address count as seen. |
| A phone lost its route with a valid lease | It had renewed across a split, and the copy here expired. | Ask a hosted phone when its lease expires, and adopt it if it answers. |
| A departed phone's address was never freed | The fix for sleeping phones made an old frame count as use. | Adopt only a phone seen since the lease ended. |
| Clones never settled | Each renewal announced the route again. | Not while giving way. |
| Clones fought for 10 s unreported, in 5% of runs | Word of a defeat came before the winning location. The router that gave way saw its own location still standing, and took the route back. | It waits for the winner. None of 600 runs fails. |
| A phone flipped between two leases | A half-finished exchange left a second lease, and its prefix was advertised on a guess. | Wait 500 ms before advertising a guess, and ask before switching. |

The [independent check](independent-check.md) found three that the lab had excused: INIT-REBOOT after crossing a split was
refused for an address that was only resting, or only recalled; a lease that its phone had abandoned evicted a live holder; and
when each phone lost on its own side, the two sides named different winners for good.

Later batches, most of them with `--conflicts`, found these:

| Failure | Cause | Fix |
|---|---|---|
| A loser was refused late | It was between routers when it was thrown off, or came back in the quiet time, or in silence. | Throw it off again if it does not ask within 0.7 s of coming back. |
| A phone was in no table for 2.5 s | It had renewed across a split, and adoption began only when the claim lapsed. | Ask in the claim's last second. |
| A duplicate went unreported | A phone's request met a failing disk, and its address went to another while it backed off. | Adopt it. A named address also beats a mere offer. |
| The same | Both claims were known only from disks. | Report them after 4 s, and revoke neither. |
| A promotion among two routers | A firm claim whose save had failed was written with the next success. | Keep a record only once it is synced. |
| A refused phone's claim evicted the winner | It was newer than the claim that was revoked. | The NAK revokes all that came before it. Doing so at the revocation would let a small fragment end a firm lease that was promoted elsewhere. |
| A loser never got its route back | The winner had gone, and nobody asked. | Remember that it was losing. |
| A released lease was adopted | The release named a lease that was unknown there. | It ends the adoption too. |
| A lease ran out with no conflict | Two phones at one router took the route in turn, which used up the adoptions. | A phone that has not used its lease takes no route from one that is being adopted. |
| The same | A router with a full disk kept offering the address, so its steward opposed the phone that had it. | An opposed reconnection is adopted, like one whose save failed. |
| A tentative lease among 15 routers | One of the first nine to answer died, and only those that lagged the ninth were asked again. | Ask again all that lag the last. |
| An expired lease was adopted, and evicted a phone | Its frame had waited through a pause. | DISCOVER ends an adoption. |
| A quiet phone lost its route | Its own older release arrived, and it was forgotten without being asked. | Ask it first. |
| No IPv6 after a return across a split | Its router had never missed it, and so did not advertise. | Advertise when it asks for the gateway. |

A [denser mix](explorer.md#a-denser-mix) found these:

| Failure | Cause | Fix |
|---|---|---|
| A loser was thrown off late, or never | Deauthentications that missed it counted as defiance, and a route's reminder shared its timer. | Count one only if the phone has come back, and start afresh after an absence. |
| A phone that waited for a full pool was thrown off at every router | It was taken for a silent loser. | Not one that is discovering. |
| A lease that nobody held evicted a phone | A frame from the phone's other address counted as use. | Adopt only the address that it sent from. |
| A duplicate went unreported | A late grant replaced the disputed address that the phone was using. | Ignore that grant, hosted or not. |
| A firm lease was renewed as tentative | A merge brought it while the tentative record was being saved. | Start the exchange again. |
| A firm lease became tentative at a DISCOVER | Its late ACK was never confirmed, since an older claim hid that it was recalled. The independent check found it. | Probe while any claim is recalled. |
| A phone was refused an address that was free | It had lost it there, and been given it again across a split. | After its NAK, only a holder bars it. |
| A cut went unnoticed for 9 s | An answer had waited through a pause, and set the round trip to 2 s. | Limit samples from before the session. |

The fuzzer found one more: two stations sending from one unleased address ousted each other for ever, inside one call.

## What cannot be done

A router that restarts alone, with a disk that lacks a firm lease, renews it as tentative. It cannot tell that phone from
one that is lying, and a new firm lease in a small fragment would break another promise.

Nor can a router that died between its sync and its ACK know which came last. A promotion that ten routers confirmed, but that
the phone never heard of, may therefore be renewed as firm in a small fragment: the other choice would end real firm leases.

Nor can it tell a phone that reconnects from one whose release is still on its way. If the release comes after the ACK, the
phone has its firm lease back, however small the fragment.

A fragment that knows one claim only from a disk names the other, live phone as the winner. If the first phone turns up with a firm lease before
it has been revoked, the winner changes, and the ten seconds start again.

An ACK is not itself acknowledged. A phone that leaves within 250 ms of asking may or may not have had it, so its lease stands, and can win a conflict.

A firm holder that steps into a fragment where a tentative phone has its address is only a new claim there, and loses. Nothing that a phone
sends says whether its lease is firm.

Two pauses that overlap by less than 150 ms can give a firm lease although ten routers never ran at once. One seed of the denser mix did so. A router could report
its own lateness as it does a link's return, but on a loaded machine that would restart rounds in every burst. It was not tried.

After a power cut, a DISCOVER cannot win back an address from a station that was adopted meanwhile (the independent check's seed 3048). The lease may have run out in the dark,
and the station may be a real phone from across a split.

If every router within reach has a failing disk, nothing is acknowledged, renewals included. A copy in a neighbour's
memory would survive the loss of the granter, and the granter's disk would survive a power cut, but neither survives both.

## The exact waits and endings in 0.6

A phone that has a lease to lose is not kept waiting for a silent steward or ballot. It does wait for a witness, so
a short lease can run out.

| It waits for | At most | And then |
|---|---|---|
| The steward, for a lease that runs here | 2 s | It is renewed. |
| The steward, for a lease that ran out here in the last minute | 3 s, or 4 s for a renewal | It gets its address tentatively, unless this router has called that lease over in a canvass. |
| The steward's disk, for an address that it is using | 1 s | The loan is made, as when that disk fails. |
| Ten routers | Three fifths of the time that it has left, which is 5 s if it is reconnecting | It stays tentative. The late answer can promote its next renewal. |

| The phone | Its claim |
|---|---|
| Leaves | Runs out by itself. |
| Sends a RELEASE | Gives way to a tentative, doubted one, which loses to any other. That keeps the address for as long, since nothing could order a RELEASE against requests at other routers. |
| Loses a conflict | Is revoked by the router that tells it. |
| Wins a conflict, but fails a challenge | Gives way as at a RELEASE. If that would still bar the other phone, it ends, but no DISCOVER gets the address until it would have run out. |
| Sends a DECLINE | Keeps the address out of use for the rest of the lease, and for at least 10 minutes if leases are that long. It ends no renewal that reached a router after it. |

In a nearly full pool, a station that the access point does not list starts with a tentative lease, so that made-up MAC
addresses soon give their addresses back.
