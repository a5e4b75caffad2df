# K19, the rest: two waits added up, a silent loser, and a fault of the check

**Found by** the explorer.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| `--sleepers` 53251020 | A barred phone was given 9 s to ask again, and then its router waited for the rival's last 2 s. It had nothing for 11.8 s. | The second wait may not prolong the first. | `two-waits-before-a-loser-is-told` |
| `--sleepers` 75001341 | A silent phone with a lost lease and a won one was taken to use the won one, and never asked about the other. | In part: it is probed at the lost address every 2 s, and told once it answers. | `TwoLeases.OneThatWakesInSilenceIsAskedAboutTheEarlier` |
| 91001613 | The check took an IPv6 packet from an earlier lease's prefix as showing the phone's present address. | An IPv6 packet counts only for a phone that has had no other address. | `found-old-prefix-is-no-word` |

**Cost.** A phone may be thrown off up to 2 s before its rival's claim would have lapsed. A sleeping loser with a second lease is sent a probe every 2 s. The lab does not record which prefix a packet came from,
so the check also passes over those from the right one, for a Linux phone that has changed address.

A loser that ignores probes is told if [the order of its leases](k14-thrown-off-on-a-guess.md) shows which it uses.
