# A location names its phone, and a rival's is held back

## The problem

At a merge, the later location of an address wins. If that was a squatter's or a tentative rival's, a firm lease lost its packets until its router heard, and took the route back.
In `squatter-takes-no-firm-route` and `tentative-rival-takes-no-firm-route`, a call lost 4.5% and 4.25% of 8 s. The [first attempts](bugs/k18-rivals-location-at-a-merge.md) failed because a squatter looks like a phone that has crossed the split.

Routes cannot loop only because all routers put an address's locations in one order. Claims differ from router to router during a merge, so no order may depend on them.

## The options

| Option | Outcome |
|---|---|
| One location for each address and phone; follow the winner's | Reasoned through. A router that has the claim and one that lacks it follow different locations, and can point at each other until the claim arrives. |
| Put the claim's rank in the location, and order by that first | Reasoned through. A phone that crossed the split has no rank there, so its old location takes its packets. |
| Refuse the rival's location | Reasoned through. It makes no loop if the record is never passed on. But the router could not vouch for that log, and tables never agree if the firm phone's router is dead. |
| Name the phone, and take the route back without asking | Built. Alone it gains nothing in those two calls: the loss is the time that the location takes to reach the firm phone's router. It is what lets [contests go](silent-phones.md). |
| **Also hold the rival's log until the firm phone's router has outbid it** | Chosen. Neither call loses a packet. |

A hold only delays a record, as a slow link might. The order is unchanged, so the proof is too. The price is that the rival's router's later locations wait for a round trip, and 3 s at most, in a merge that is allowed 10 s.
The firm phone's router answers even if the phone has left. Otherwise each router along the way would wait its 3 s in turn.

## Bytes

| Name | Cost |
|---|---|
| The MAC address | 6 bytes, on a record of under 4 |
| One bit on each record, and 15 more for a phone with no undisputed firm lease | Built. A flooded roam rose to 4 bytes, which `Codec.AFloodedRoamTakesUnderFourBytes` caught. |
| **The same, but only in a run that has such a phone** | Chosen. An ordinary roam pays nothing. `Location` stays at 12 bytes. |

## What the explorer found

Leaving the firm holder unnamed was the source of three of four faults. "The firm holder" means whoever the publisher thought it was.

| Scenario | Fault | Fix |
|---|---|---|
| `found-firm-rivals-location-precedes-its-claim` | A firm rival's location was taken for the sleeper's own, once and for all. | Whose it is, is worked out anew at each look. |
| `found-revocation-makes-a-roam-look-like-a-rivals` | A tentative rival's revocation looks like a firm one's. The phone's old router took the route back. | A location is named whenever its address has any other phone's record. |
| `found-one-router-alone-knows-a-former-holder` | One router still had a lapsed claim, and fought the phone's own locations for 4 s. | A take-back from a named location is named. |
| `found-usurper-in-an-express-handover` | Outbidding at once reused the buffer of the run that was being taken, and a log lost records. | The warning waits for a timer. |

The model was not used: it has no locations. The simulator looks for loops in the tables throughout each run.

## Holds that added up

The explorer's 12,000 seeds missed this, and the audit on real daemons met it in 2 runs of 8. After a merge one router's locations crossed the other side at one hop every 3 s, and the far end had them after 13 s.

In the run that was traced, the firm phone's router had been on the rival's side all along, and had taken that location long before. It therefore had nothing to outbid, and never answered. Each router waited its 3 s in turn.
Answering that case too would have left the next unanswered one just as bad. So the 3 s now count from when the rival's router comes in reach, which is nearly the same moment everywhere.
The price is that a location which catch-up brings later than that is not held. `ARivalGetsNoPacketsOfAFirmLeaseThatHasYetToCross` shows that with 60,000 leases, and is expected to fail. No small test shows the holds that added up.

## An answer ends each hold

The 3 s from the merge let a rival take a firm lease's packets in any longer merge. Now the router that is asked always answers, by a later location or by conceding, and the 3 s are only for one that is in reach and silent.
The limit from the merge is gone, with its time for every anchor. `LaggingSide.HoldsDoNotAddUpAlongAPathIfTheHostConcedes` has eight routers in a line.

Plain routes had the same 3 s, from when their link came up, and nobody can be asked about one. They now count from when that link's claims have nearly all crossed.

The same hold mends a merge after a power cut. One side's clock is then behind, so a phone that crossed to it has a lower version than its old location, which took its route for 0.2 s.

| Which locations to hold | Outcome |
|---|---|
| All that catch-up brings | Reasoned through. Each phone that crossed would cost a question from every router, in the merge that is busiest. |
| Only at the phone's own router | Reasoned through. The routers before it would still turn its packets away. |
| **Those from before the clock's jump that are older than the one in force has been known** | Chosen. An ordinary merge has no jump, and a flooded roam costs one comparison. |

**What failed.** At first a router that had any later location did not concede, since the flood would bring that. But it could be in the very log that was held, and each router then waited its 3 s. Three explorer seeds in 4,500 showed that.

## A rival that has left

`found-revocation-makes-a-roam-look-like-a-rivals` broke `address_kept` on 8 of 150 seeds. A sleeper had gone from router 11 to 3, and 11 was cut off before it heard. At the merge 11 met a rival's
location, and outbid it by one version. That also beat or tied with router 3's, which asked its sleeper by deauthenticating it.

The first guess was a fault of router 11. But for all that it knows the sleeper is still there, and is owed its packets. Router 3 sees a version within a second of its own, which may be a real sighting.
That is like the stated limit for a rival, but the check allows it only for one that had *used* the address in the last 10 s. This rival had left before its ACK, and a location outlasts its phone.

| Option | Outcome |
|---|---|
| A router takes no route back for a silent phone until its tables are in step | Reasoned through. A sleeper that stayed loses packets meanwhile. If the rival's location is the latest, both routers still outbid it, and tie. |
| A location carries its sighting's time beside its version | Not built. It would settle this without the phone, for one more field on the wire and in every table. The sleeper is back in 0.1 to 0.8 s as it is. |
| The check accepts any rival that the address ever had | No. It would excuse a router that outbids the phone's own location. |
| The check looks for the take-back itself | Built, and all of 300 seeds held. The second reader refused it: the second option would cure the fault, so this is an allowance in place of a fix. |

So it is open. `rival-that-has-left-puts-a-sleepers-place-in-doubt` fails on 40 seeds of 40, with exactly one recall on each.

## What is left

There is no hold with plain routes, or against a rival whose own lease is firm. One rival in 32,767 has the firm phone's hash. In each case the packets go astray as before, until the firm phone's router hears.
