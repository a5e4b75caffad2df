# Which address a phone uses

## The problem

The ownership rule says who wins each address. It does not say which of its addresses a phone is using, and a router needs that twice: to advertise one IPv6 prefix, and
to decide whether the phone has lost a conflict and must be deauthenticated. A phone can hold two leases, one from each side of a split, or one that it never heard of.

The short audit failed about one run in four. Reading one failure at a time had stopped paying, so 42 runs were made side by side and sorted by kind, again after each fix.

| Commit | Held | What most of the rest were |
|---|---|---|
| 4048199 | 13 of 25 (overloaded machines) | Lost probes; IPv6-only phones thrown off |
| 4048199, with the first rules below | 16 of 28 | Lost probes, 9 |
| cd33351 | 77 of 84 | No lost probe. Checks that asked what no router could know, and a phone judged by its last visit |
| 1610735 | 76 of 84 | Those checks again, disk copies of a claim that disagreed, and phones that waited for an address |
| c33045c | 80 of 84 | A declined address granted, by a fix made meanwhile; the wrong one of two on credit thrown off |
| 51d9e5f | 102 of 105 | Requests left unanswered by a steward |
| d17b2be | 105 of 105 | |
| eba92a8 | 328 of 332 | Three checks that were too narrow, and one guess about a phone with no IPv4 that had sent nothing yet |

The checks were corrected along the way too, each by someone who had not written the router; [that list](independent-check.md) says how. So part of the rise is theirs.

The commonest kind was not about addresses at all: see [the routing lock](the-routing-lock.md#the-root-queue).

## What was wrong

- **A phone with no IPv4 never says that it has moved.** It answers probes from its link-local address, and the kernel forwards its packets unseen. So the router went on believing
  in the old prefix, and threw the phone off 0.7 s after it had taken up the new one. Three special cases had been added for this, each for one trace.
- **A router that was starting withdrew prefixes** on the word of half a table.
- **A phone was judged by its last visit.** An access point reports nothing when a station that it lists comes back, so the old address was still on file when its DHCP request came.
- **A solicitation made claims for phones that have DHCP:** a second lease for one on credit, and renewals across a split, which then outlived the phone's release.
- **A firm lease of a phone with no DHCP stopped being renewed** once it had less left than a tentative one's length, because the renewal guessed the kind from the time left.

## Options

| Option | Outcome |
|---|---|
| Ask the phone: ping it from a global address, so that it answers from the prefix that it prefers | Not built. It needs a global source on the access side, and rests on phones answering such pings. |
| Probe both addresses, and evict only a phone that answers from the lost one, or from neither | Not built. Linux answers for a stray address too, so it needs a second wait after the first. |
| **Note whether the phone has shown IPv4. If not, the prefix that it was last told is the one that it uses.** | Chosen. One ARP probe finds a dual-stack phone that has only been quiet. |
| The same, for a free prefix too | Failed in the next batch: a phone that brought a lease from across a split was moved to an older one. It now claims the prefix that it brings. |
| Give a phone that has shown IPv4 no lease by soliciting, ever | Failed a system test. With no hostapd a loser cannot be thrown off, and a solicitation is its only way back to IPv6. |
| Treat every DHCP request as proof that the phone uses no address | Failed a named scenario. An iPhone resumes its address on the gateway's ARP answer while it is still asking. |

## What is left to a guess

A sleeper with two leases has shown nothing, so the router takes the one renewed last. That is wrong when the later one was saved after the phone had walked away. Ending an exchange when the
access point reports a disconnection mended one of five such explorer failures; in the others nothing was reported. To evict on any lost claim would throw a firm loser in
a small fragment off at every roam. A lost tentative claim ends at the phone's next ACK, so that one is now taken first. It mended all six such seeds.

## Two on credit

When two phones used one unclaimed address, the one that was awake was deauthenticated, and a silent one was taken to have left. That was backwards. To deauthenticate a phone that has gone
costs nothing, and a sleeper that is still there has no other way to learn. Now the silent one is made to ask, and the other only if both are awake.

## Clones

On a line of 50 routers two clones traded the route for 1.2 s, and packets chased it. A router now gives way after taking a route back twice, not three times.

That uncovered an older fault. A router that had given way, and whose phone then slept, lost the contest even with the later sighting. And clones that ask for the gateway twice a second
seem to arrive each time, so on slow routers neither ever gave way (5 of 20 full audits). A phone that hovers arrives too, but it does not answer at the router that it has just left. Three such answers now mark a clone.

## The cases at the edge

- A phone that has a lost lease beside a won one, and ignores probes at both for 0.7 s, is deauthenticated so that it asks for one. If it comes back silent, the gaps double from 3 s to 24 s.
- A phone that sends from an address that it does not win has 0.7 s to answer a probe from one that it does, since one packet may be a stray.
- A sleeper is told the prefix of its only lease, but one with several is told none until it wakes. A router that is starting withdraws no prefix until it is ready.
- A phone that has shown IPv6 and no IPv4 has no DHCP to go back to. It claims a free prefix by greeting the gateway from it. If the prefix is taken and the phone has
  another lease, an advertisement moves it there, with no deauthentication.
