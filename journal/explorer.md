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

## Aiming at the rare cases

Batches of 20,000 seeds had one to five failures each, nearly all about conflicts, so a clean batch would have been luck. `--conflicts` draws
tight pools and more stories, among them phones that go to and fro across a split in the middle of DHCP. It meets 7 duplicates a seed
where the full mix meets 1. Once the known failures were fixed, the full mix passed 10,000 seeds and this one still failed 7 in 8,000.
It is an option, so that old seeds keep their meaning.

About a quarter of what it found were faults of the checks. Most gave a router less than the promised ten seconds, because a renewal or a change
of winner made a duplicate fall due at once. Several others were made by the fix before: the table in
[leases-and-conflicts.md](leases-and-conflicts.md#who-has-a-lease) lists them. So every change to the granter needs a batch of its own.

## Sleepers

The [independent check](independent-check.md) kept finding sleeping phones without routes, where the explorer found none: its sleepers seldom
had moved. `--sleepers` puts half of all arrivals to sleep within 3 s. A first version, which did that in half its seeds, failed 46 of 4,000.
Over half of those were phones that no router can serve, and became two allowances in the checks. The rest led to
[the rule for sleepers](leases-and-conflicts.md#sleeping-phones). What is left was not excused, so the mix fails about one seed in 1,000.

Fixes in this corner broke one another. Taking a route at once from a router out of reach cured one finding, and let a router that a phone had left
take its route. Forbidding that outright lost winners whose rival's router had died, in 4 of 4,000 seeds, until a live rival was made an exception.

## Where it stands

[docs/promises.md](../docs/promises.md#known-failures) has the run on the final code, and the kinds of failure that remain. The failing seeds there
are 90037272 (a cut and a mend 61 ms apart), 91009517 (a firm renewal back from the disk) and 91030882 (clocks apart after a power cut). The ten with
`--sleepers` were not traced. Earlier runs, each on fresh seeds:

| Commit | Mix | First seed | Seeds | Failed |
|---|---|---|---|---|
| ac789de | Full | 50000000 | 100,000 | 3 |
| ac789de | `--conflicts` | 51000000, 52000000 | 40,000 and 10,000 | 7 |
| 440febd | Full | 61000000 | 70,000 | 0 |
| 440febd | `--conflicts` | 60000000 | 60,000 | 3 |
| b472253 | Full | 80000000 | 150,000 | 3: 80015442, 80017213, 80120304 |
| b472253 | `--conflicts` | 81000000 | 50,000 | 3: 81024013, 81025464, 81031584 |
| b472253 | `--sleepers` | 82000000 | 20,000 | 27 |
| 8a85555 | `--conflicts` | 84000000 | 8,000 | 1: 84001596 |

All ten failures at ac789de are fixed: four in the router and six in the checks. Yet the full mix fails about as often as it did then, one seed in 50,000, so the tail is long.
Seed 41000641, which had failed once on older code, passes in both mixes and was never traced.

Four later seeds were not traced either: 80120304 (two clones move the route, with plain routes), 81024013 (a phone is not served in a nearly full
pool), 84001596 (no IPv6 packets after a roam, with plain routes) and 63059821 (a loser is not deauthenticated, with `--conflicts`). Two are faults of the checks that were left alone: 60049241 compares tables just as a recalled
claim runs out, and 63024202 blames a router for a loser that came back with no sign.

The commonest of the real ones is the firm renewal that comes back from a disk. Letting a later release erase it was not tried, since it could also erase a renewal
that is about to be acknowledged. It gives a phone its own address for longer, and makes no duplicate by itself.
