# Checks that do not follow the router

## The problem

At 0.2.0, 20,000 fresh explorer seeds passed, on a router that lost a firm lease to any station with a static address
after a power cut. There were two causes.

- **The explorer's phones were all honest.** None brought an address that it had not been given, none gave up INIT-REBOOT, and
  no link was slower than 20 ms.
- **The checks had followed the router.** Whenever a seed failed and the router "could not have known", the check gained an
  allowance in the router's own terms: recalled claims, late ACKs, reopened verdicts. There were about 35. A loser was
  whoever a router *named* the loser, so a firm lease lost to a tentative one held every promise. Each resume restarted a 5 s
  allowance, so a router that stalled every 3 s was never judged.

## What replaced them

**Bids.** Only a DHCP request can make a claim, so the phones now record each request that they send. From those alone the lab
works out which claims *may* exist (`claims.cpp`), as it already worked out which leases a router *must* know (`knowledge.cpp`).
A lease may be lost only to a claim that may exist, and a known firm lease only to one that may be firm. That one question
replaced `contested`, `beaten`, `recalled`, `unseen`, `reopened`, `was_firm` and their helpers.

**The outcome, not the verdict.** `roam_reached` used to read routers' conflict events to decide who was owed packets, and excused a loser
for ever. Now a phone in a conflict either gets its packets or is deauthenticated within 10 s, whoever wins. The check needs no
verdict, and it is the one that catches a firm loser left without service.

**Time that the router had.** A request must be answered within 10 s of the router's running time, summed over short pauses.

**Slow links stretch deadlines, and nothing else.** The options were to stop the clock while a link is slow, which checks no
deadline at all on a link that stays slow; to work out a slack for each pair of routers at each moment; or to add one slack to every
deadline of the run. The last is 25 lines, and is zero in every generated workload. Its cost is that one slow link loosens the whole run, so
the explorer gives slow links to only one seed in twelve.

## What they find in the old router

The ownership code of 0.2.0 (9e51378), in the tree of 6a5a6e5, with seeds 1 to 1,000 of each mix. A seed counts under its first
failure of each check. These were run before the explorer had fades, restarts, slow routers and the shared channel, so the same
seeds now draw other scenarios.

| Seeds with | The full mix | `--conflicts` | `--sleepers` | `--slow` |
|---|---|---|---|---|
| Any failure | 189 | 240 | 223 | 202 |
| A claim that no request asked for | 128 | 134 | 123 | 113 |
| Packets given to a station that may not have them | 16 | 25 | 35 | 8 |
| A lease revoked for a claim that may not beat it | 5 | 13 | 21 | 6 |
| An ACK of an address known to be taken | 10 | 17 | 28 | 8 |
| An address granted twice in one fragment | 12 | 18 | 18 | 62 |
| A firm lease refused or revoked in a small fragment | 2 | 23 | 9 | 4 |
| A loser left connected | 8 | 11 | 12 | 1 |
| A phone left with no answer | 23 | 13 | 9 | 8 |
| An outage | 38 | 20 | 14 | 15 |

Of ten failures of service and reach that were shrunk, seven came from pauses of under 5 s and at least two from a stray packet. Thirteen of the
fourteen scenarios written for these faults fail on that router. The other, `reconnect-by-discover`, covers something that it did well.

One of them showed a hole in the new check. `expired-lease-on-a-disk` lost its lease and the promises held, because "the granter knew
the earlier lease" was asked at the time of the later grant, when it had already expired there. It is now asked just before the earlier lease ends.

## On the new router

The first batch of the full mix, once short pauses were mended, failed 3 seeds in 3,000. About 70,000 seeds were run in all, of every mix, while both sides were being fixed.

The two worst faults were in how the disk and the new rule meet, which the exhaustive model does not hold:

- A router that was both an address's steward and its witness erased the claim when it loaded its file, since the end of its loan had the same name.
- A release took up to 30 s to reach a witness's disk, but the address rested for only 10 s. After a power cut the released firm claim beat the next holder.

Most of the rest came from the new phones. An iPhone that gets an ARP answer uses its old address while it is still asking, and
sends one renewal a minute. A stray packet could cancel the very probe that would have cleared its phone.

The checks were wrong about as often as the router, and always by forgetting a way to make a claim or a reason to be silent: a
router solicitation, neighbour discovery as a renewal, a DISCOVER whose first address turned out to be taken, a daemon that works on
after SIGTERM, a Linux phone that says nothing at a roam. Each is now either part of the record or a row of
[the allowances](../docs/promises.md#allowances).

A second reading against the old checks, by a model that had not written these, found seven places where they had become looser. The
worst was that nothing failed a router for refusing the *winner* of two firm leases. Closing it led to a check on deauthentications, which end a
stay and so had hidden the outage that they cause. That check alone found five faults.

**A scenario can lose its subject and still pass.** When the later grant began to win, the absent phones of `absent-loser` became the winners,
and its `expect` lines still held. Only a deliberate fault that went uncaught showed it. Of 209 shrunk scenarios, 15 were kept; the others
were races against rules that are gone, or could not show that they still met their race. All were run once on the new router first, and four failed on real faults.

**The checks did not shrink as hoped.** Conflicts went from 581 lines to about 270 with clones, and who is owed packets from 185 to about 125. But
requests, slow links, short pauses and deliveries to the wrong station are new, so the folder is somewhat larger than it was.
