# After 16 blackouts the table's copy lost its newest leases

**Found by** a tester (a model), once in 79 blackouts, and reproduced by a model from its reading of the cause.

**How it showed.** After the seventeenth blackout within an hour, a cut-off router lacked the leases and renewals that had been made since the sixteenth.

**Cause.** Each blackout begins an era, and a clock keeps 16. Those that had once dated records of the copy ranked above any new one, so the newest was dropped. The copy skipped every record of an era that it did not know.

**Fix.** The era in which a lease file was written ranks first, and one that dates nothing any more loses its place. A record whose own era has been dropped is dated by the entry that it was written in.

**Cost.** Such a record keeps the lifetime that it had when power failed, as one in a lease file does.

**Test.** `FarCopy.KeepsEveryLeaseThroughManyBlackouts`.

## Two other leads of that tester

**A declined lease came back.** `StaysDeclinedThoughItsRouterWasOffThroughTwoBlackouts` reproduces it, and is expected to fail. The ending names the claim that replaced the old one, and after another blackout no clock can order the two.
Ending the old claim by its timestamp was considered. A side's clock may lag, so that could end a lease which the phone took later, and a lost lease is worse than an address that stays taken.

**A wiped router makes a small side call itself whole.** It still does. That word no longer makes a router ready, or a lease firm, [before the leases of those in reach have come](../when-a-merge-is-over.md). Such a side merges as one that had kept running would.
