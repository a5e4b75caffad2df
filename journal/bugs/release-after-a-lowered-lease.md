# A released lease came back from a disk after `lease_s` was lowered

**Found by** the core tester (a model), as a lead. A unit test with whole routers showed it. It was not tried on real daemons.

**How it showed.** A phone got an hour's lease, renewed it for 20 s, and released it. Its first granter, which had been off, started a minute later, and the hour's lease ran again.

**Cause.** The table kept both records, and the release ended each. But the later ending replaced the earlier, and lasted only as long as the short renewal.

**Fix.** An ending lasts as long as the longest record of its claim. That holds for declines and revocations too.

**Cost.** Such an ending stays in the table for the old length. A declined address is out of use for as long.

**Test.** `Releases.AReleaseOutlastsALeaseFromBeforeTheLengthWasLowered`.
