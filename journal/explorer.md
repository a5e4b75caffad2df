# The explorer: stories, not single faults

## The problem

The promises break in races a few milliseconds wide, such as a kill just after an ACK. Faults drawn one by one at
random times almost never meet them.

## The design

A seed draws up to eight *stories*. Each is one fault with the phones' moves that make it dangerous, and its delays
are drawn from a range, a quarter of it or a sixteenth. Two stories in five begin within 2 s of the one before.
They know nothing of each other; a tidying pass drops the steps that no longer make sense, and then writes the
scenario and reads it back, so that what runs is exactly what a file would hold. The shrinker uses the same pass,
and so may delete anything.

Each run is a forked process, since assertions abort. A seed takes about 0.13 s of one core.

Failures are grouped by their message with the numbers taken out, and a shrunk scenario must fail in the same
words. Grouping by promise alone would have hidden several bugs behind the commonest.

## The first 3,000 seeds

179 failed, in 15 kinds. Most shrank to under five events. Some were faults of the lab or the checks. These were
the router's:

| Bug | Shrunk to |
|---|---|
| Two phones with one MAC address never settled, as each renewal announced its location again (92 seeds) | 2 routers, 2 events |
| The loser of a conflict was revoked but never deauthenticated, if it had been silent for 12 s | 4 routers, 4 events |
| A claim that was saved but never acknowledged came back from disk and evicted a live holder | 5 routers, 4 events |
| A firm lease in a fragment that never had ten routers: one confirmation came before a cut, and one after a mend | 10 routers, 4 events |
| A phone that greeted a router that had just started, and then slept, got no route | 1 router, 4 events |
| A phone that crossed a split to where its lease had lapsed got no proxy ARP until it renewed | 10 routers, 4 events |
| A phone sent DISCOVER and walked on. Failing to find ten routers, the first router released the firm lease that the next had granted. | 11 routers, 7 events |
| Two phones with one MAC address were not reported again when their address changed | 6 routers, 24 events |
| A phone that came back with another lease was given the IPv6 prefix of its earlier visit | 4 routers, 6 events |
| The route of a lapsed, silent phone kept out one that arrived with its address | 4 routers, 6 events |
| The winner of a conflict lost its route to the loser's newer location, until it woke | 5 routers, 5 events |
| A router that was paused during an adoption forgot the phone | 3 routers, 4 events |

## Counting what is met

A clean batch proves nothing about a case that it never reaches, so the summary counts situations as well as
failures. It showed that those 3,000 seeds had brought two firm leases together in a small fragment only once: that
takes 20 routers, a tight pool and two cuts. With a story of its own, it came up 6 times in the next 1,000.

## Where it stands

At 1d91368, `explore --first 7000000 --seeds 20000` fails on five seeds, all under `conflict_settled`:

| Seeds | Failure |
|---|---|
| 7003772 | The loser was between routers when it was deauthenticated, and came back. It was refused 3.4 s later, by a NAK alone. |
| 7006912, 7017697 | At the end, a phone's router has no live lease for it. In the first, it had walked back across a split, and was being reached. Not traced further. |
| 7012015 | Both phones were refused. |
| 7015252 | The loser was not refused in time. Not traced. |

The batch before, from 6000000 at 0e77924, failed on one. In 6000110 a phone with a lease from another fragment was backing off
at a router that had restarted with an empty disk, which could report the duplicate only when the phone next asked.

Other batches of 20,000 on the last few commits had one to five failures each. What was fixed is a `found-*` scenario or is
named in its commit. What was not is under "What cannot be done" in [leases-and-conflicts.md](leases-and-conflicts.md),
apart from one seed that was not traced (5000959 at 54fab38, packets between two phones lost for over a second).
