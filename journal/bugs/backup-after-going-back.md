# After going back to 0.3.0 and forward again, an old backup brought a lifted ban back

**Found by** the operator tester (a model), on real daemons. It also saw a confirmed ban lifted; that half went with [the file that 0.3.0 can read](bans-lost-going-back.md).

**Cause.** An unban names the bans that it lifts. 0.3.0 drops the names, so the bans came forward under new ones, and nothing said that the backup's were over.

**Fix.** `notices` has a record for each span of names, which 0.3.0 keeps and passes on without knowing it. When a file of 0.3.0 is read, those names are lifted, and its own records say who is banned.

**Cost.** About 20 bytes for each run that gave a ban. Only the last 384 spans are handed over.

**Tests.** `NoticesFileTest.*`, and the end of `test_bans_outlast_a_switch_back_to_the_last_release`.

Standing bans now [keep their names](ban-returns-with-one-router.md).
