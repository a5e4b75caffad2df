# K28: leases are known late behind a lossy or thin link (open)

**Found by** the lab, on a community's map and in long splits.

**Behind a lossy link.** Where 80% of attempts are lost, a lease takes over 5 s on half the seeds. At 87% it does on all of 100.

**After a merge.** Two routers, with 3,000 tentative phones at one, are apart for 55 s. Their tables agree 1 s after the merge over 2 Mbit/s, after 6 s over 500 kbit/s, and after 19 s or more over 300.

**Worse than was known.** A model that wrote these tests found that over 200 kbit/s they still differ after 57 s, with the link full. About 1,000 leases have by then run out at the other router, which drops their
phones' packets. 0.3.0 does the same. With `link_kbps = 64` and no split, the other router learnt none of the sampled phones' locations in six minutes. Neither was traced.

**Tests.** `leases-behind-a-very-lossy-link`, `renewals-come-late-after-a-merge` and `catch-up-never-ends-on-a-thin-link`, all expected to fail.
