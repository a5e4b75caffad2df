# A router that went back to 0.3.0 alone brought a lifted ban back

**Found by** the tester of the operator's tools (a model), on real daemons.

**Cause.** 0.3.0 dropped a ban's name, so it came forward under a new one, which the district's unban had not named.

**Fix.** `notices` has a record for each standing ban, which 0.3.0 carries without knowing it: the name, the phone, and the stamp of the phone's own record. If that stamp is unchanged, the ban comes forward under
its name. If not, 0.3.0 has given or lifted it, and its record counts as before.

**Cost.** About 35 bytes for each ban. With over 512 bans there is no room among 0.3.0's records, so the names go into a second file, `ban-names`, which 0.3.0 leaves alone. That costs one more sync for each change.
`notices` still hands them over as if they were lifted, so a router without that file brings them forward under new names, and loses none. By reading, a lifted ban can still return by such a router: one that learnt the
bans only under 0.3.0, or whose files were restored under a running daemon. `ManyBans.*` and `test_many_bans.py` are the tests.

**Rejected.** Packing several names into one record: routers would group them differently, and the merged records would push bans out. Having an unban also lift the name that 0.3.0 would give: that takes a span for each unban.

**Later.** Another tester (a model) found that this fix lost a standing ban. Two sides went through 0.3.0 apart, and each repeated the ban. One replaced the name by a stamp of 0.3.0; the other kept the name and lifted
all lower stamps. At the merge each lifted the other's. A name of this release now lifts no stamps. Those that were truly lifted before it are handed over as spans, among the same 384.
`ABanStandsThatWasRepeatedOnTwoSidesWhichWentBackApart` and the test after it show the loss.

**Left.** A router of 0.3.0 that has never heard of the ban may give it again with no higher stamp, which leaves no trace once the two meet. An unban of the first then lifts both, as it would in 0.3.0.

**Tests.** `ARouterThatWentBackAloneDoesNotBringALiftedBanBack` and the four after it in `notices_file_test.cpp`.

**The second file lost bans,** as the tester of these fixes (a model) showed on real daemons. A backup from before the upgrade, restored on one stopped router, lifted 520 bans in the whole district.
`ban-names` was newer than `notices`, and a name whose phone had no record there read as an unban. A name now counts only if its phone is still banned under the same stamp. For any other, `notices` decides alone, as it did
before there was a second file. So with over 512 bans whose names make over 384 spans, an unban given under 0.3.0 may have to be repeated. The test is `ManyBans.NamesBesideAnOlderFileLiftNoBan`.
