# A router that went back to 0.3.0 alone brought a lifted ban back

**Found by** the tester of the operator's tools (a model), on real daemons.

**Cause.** 0.3.0 dropped a ban's name, so it came forward under a new one, which the district's unban had not named.

**Fix.** `notices` has a record for each standing ban, which 0.3.0 carries without knowing it: the name, the phone, and the stamp of the phone's own record. If that stamp is unchanged, the ban comes forward under
its name. If not, 0.3.0 has given or lifted it, and its record counts as before.

**Cost.** About 35 bytes for each ban. With over 512 bans there is no room among 0.3.0's records, and they all come forward under new names.
A lifted ban can then return; `ARouterThatWentBackAloneWithOver512BansBringsNoLiftedOneBack` expects that failure, as does `test_many_bans.py` on real daemons.

**Later.** Another tester (a model) found that this fix lost a standing ban. Two sides went through 0.3.0 apart, and each repeated the ban. One replaced the name by a stamp of 0.3.0; the other kept the name and lifted
all lower stamps. At the merge each lifted the other's. A name of this release now lifts no stamps. Those that were truly lifted before it are handed over as spans, among the same 384.
`ABanStandsThatWasRepeatedOnTwoSidesWhichWentBackApart` and the test after it show the loss.

**Left.** A router of 0.3.0 that has never heard of the ban may give it again with no higher stamp, which leaves no trace once the two meet. An unban of the first then lifts both, as it would in 0.3.0.

**Tests.** `ARouterThatWentBackAloneDoesNotBringALiftedBanBack` and the four after it in `notices_file_test.cpp`.

**Tried and undone.** The names of over 512 bans were kept in a second file, which 0.3.0 leaves alone. That mended the case above, but a restore replaces only one of the two files. Two testers (models) showed on real daemons what followed:

- A backup from before the upgrade, restored on one stopped router, lifted 520 bans in the whole district. A name whose phone had no record read as an unban.
- With that mended, a backup from a time on 0.3.0 brought a lifted ban back everywhere. The newer file's unbans read as names that had been handed over.

Each takes only a restore, so both are worse than the old bug.
