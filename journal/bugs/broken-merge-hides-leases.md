# A merge that broke off hid leases from the next

**Found by** the tester of the table (a model).

**How it showed.** Of three fragments, east met west for a moment, and then merged with middle for good. It lacked over 1,400 of middle's 1,500 leases 45 s later.

**Cause.** East's pull skipped claims that west had renewed, and the link failed before the renewals came. East's marks were then as high as middle's. The
audit, which should have mended that, left any large difference to the logs. It also looked at one slice in 2 s, so among 60,000 leases a small difference took an hour.

**Fix.** Marks are no longer taken for proof. The ends of each link that comes up [compare their whole tables](../../docs/table.md#anti-entropy), until they agree. The audit
leaves a difference to the logs only while the marks differ too, and answers with as many messages as it takes.

**What lost.** Going back to a trusted mark when a session ends. The routers behind the puller have by then taken its marks, so all would have to go back, or new
leases would have to wait at the first router for the last renewal.

At first only the router that answered looked at the marks. Just after a link returns it has not yet heard its neighbour's, and it sent its whole old
table up a link of 300 kbit/s, which made a merge take 12 s in place of 9 (`merge-over-a-thin-link`). Now both ends look.

**Cost.** When a link comes up, each end reads its table twice, 32 slices at a time, and with 60,000 leases about 32 short messages cross each way. Hidden leases come about 2 s after
the rest of a merge. A router of 0.5.0 does not answer, so beside one only the slow audit finds them.

**Tests.** `WholeTable.AMergeThatBreaksOffHidesNothingFromTheNext`, `NorDoesItHideAFewLeasesAmongMany` and `TheAuditMendsADifferenceOfAnySize`.
