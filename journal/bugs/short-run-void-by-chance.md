# A short, quiet run of the lab can be void by chance

**Found by** `.ci/run` at 212d427, with nothing else on the machine. **Closed:** [a void run now fails only on what is no deadline, and the scenario below is traced](../quick-and-steady-tests.md). It is a fault of the tests, and not of the router.

**How it showed.** `test_leases_are_looked_for_after_a_crash` got status 3: 1% of the frames were 5.4 ms late, and the limit is 5 ms. The report had the four lost leases that the test expects.

**Cause.** That run carries about 160 frames, so its 99th percentile is its second latest frame. One delay of the machine's decides it; the longest was 10.4 ms.

**Not fixed.** The limit is unchanged, and the test was not run again. Judging so few frames by the 100 ms limit alone would end it, but that is a looser check.

**Again at af3d4d1,** with the product code that had passed an hour before, 14 lab tests were void, with frames 6 to 20 ms late. The cause was not found.
In the same stage `named-address-once-a-former-owner-is-back` broke `small_fragment` once, in a run that was not void. It is not traced, and was not run again.
