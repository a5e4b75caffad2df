# Ask the winner's router before any refusal

Since 0.7 [only a RELEASE makes a winner give way](bugs/guess-ends-a-lease.md). This is the design before that.

## The problem

Seven known faults had one form: a lease that nobody used beat one in use. Four mechanisms guessed whether a winner was in use, each from one router's memory or clock.
The router that heard a DISCOVER remembered it, the winner's router probed a phone with two leases, the loser's router spared its phone for 2 s, and either's wall clock could release a recalled claim.
Each failed where its router had restarted, had only IPv6 to go by, had a wrong clock, or acted before an ending arrived.

## The rule

The loser's router asks, and waits. [Leases](../docs/leases.md#challenges) has the rule. Nothing is done about a conflict whose loser is absent.

| Choice | Others, all reasoned through |
|---|---|
| The challenger writes the outcome. | If the winner's router did, the loser would wait for the flood too, behind a merge's backlog. |
| A claim that still bars its challenger is ended. | "A released claim bars nobody" needs no message, but gives the address away from under a dual-stack phone that still uses its prefix. |
| The judge is the winner's host, or else the claim's publisher. | At a merge the loser's location has often replaced the winner's. The publisher is on the winner's side, and so has an ending that is still crossing. |
| A later lease is found in the table, by when it was granted. | One router's memory of a DISCOVER ends with its daemon. |
| Landmarks travel with the former eras, and the latest counts. | To send the wall clock with the challenge fails when the judge lacks the landmark too. With the earliest, one clock that was wrong would mislead both routers alike. |

A lost claim whose phone is heard at another address is released in the table, and a released one raises no suspicion. That replaces word from each router to the next, which died with its router.
To revoke it would have needed ten routers, if it was firm.

## What it costs

An address whose claim was ended may be claimed again by its first phone, at a router whose news is slow. So no DISCOVER gets it until the lease would have run out, and a phone that names it gets a tentative lease
with no generation, which loses to the first. Without the first of those the model finds a lost lease in 20,000 states.

A sleeper with two leases is taken to use the later. That is wrong for an idle dual-stack phone that was given a second lease for its prefix, and for a clone. It costs them an address only if another phone is using it too.
Two histories give the routers the same claims and the same silence. In one the phone left its first address, and its rival must keep it. In the other it kept the first for IPv4, or its clone did, and the rival must renumber.

On the same 500 explorer seeds:

| | `--conflicts`, before | After | `--sleepers`, before | After |
|---|---|---|---|---|
| Deauthentications | 1,629 | 1,590 | 1,948 | 1,840 |
| NAKs | 1,018 | 956 | 1,095 | 1,083 |
| Failed seeds | 0 | 0 | 0 | 0 |

Those figures include the next change, and that of [held locations](locations-name-their-phone.md#an-answer-ends-each-hold).

## No NAK in a small fragment of a larger district

A small fragment refused a tentative loser that it believed never to have been away. A phone that returns asleep, to a radio with no layer 2 update, leaves no trace of its absence, and may have been made firm meanwhile.
The brief says that existing leases are never revoked there, and that a loser is told to renumber. Only the first can be broken for good, so the router now gives no NAK. The loser is still deauthenticated, gets no answer, and takes another address by DISCOVER
5 to 10 s later, as a firm loser always did. `loser-stays-in-a-small-fragment` demands that, and no NAK. A district that has never had ten routers still refuses at once.
