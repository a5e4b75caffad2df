# N8: a tentative lease was promoted in the middle of a merge, and beat the firm one

**Found by** the leases tester (a model).

**Cause.** Routes and confirmations cross a healed link before the claims do, and promotion asked only for the confirmation.

**Fix.** A confirmation says whether its router is behind. Once a merge has brought a fragment up to ten, no lease is made firm until a ballot, 2 s or more later, finds nobody behind. New leases are treated alike.

**Guessed wrongly.** At first any router that was behind within 3 minutes of the merge counted. The explorer then found promotions put off by a neighbour's restart, in 2 of 5,000 seeds.

**Cost.** Leases that the smaller side grants or renews in those seconds stay tentative until their next renewal.

**Test.** `Absence.NoLeaseIsPromotedWhileAMergeMayYetBringItsRival` covers the granter's rule. `no-promotion-as-strangers-merge` has a merge that is long enough for the rest, and came with [the case that this fix missed](promoted-as-strangers-merge.md).

**The fix caused a bug,** found by one run of the audit. A router learns that its merge is over only when it next asks for a confirmation, and took any router that was a few records
behind at that instant for one in a merge. So the first new phone at a small side's router could get a tentative lease long afterwards. Now only a gap of over 0.5 s counts.
`first-join-long-after-a-merge` fails on 10 of 400 seeds without that, its own among them, and on none with it. That this was the audit's failure is likely, but not proved.
