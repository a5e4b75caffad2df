# After the pool grows, older phones cannot reach its former last address

**Found by** the operator tester (a model), on real daemons. 0.3.0 does the same.

**Cause.** The address can now be leased, but is the broadcast address of phones that still have the old mask.

**Not fixed, and not tried.** Every router would have to know the former pool, also one that is new since the switch. It touches one address, until the older phones take the new mask.

**Test.** `test_an_older_phone_reaches_one_that_asks_for_the_last_address_of_the_former_pool` is expected to fail.

**Fixed in 0.5.** No router need know the former pool: none hands out the last address of any smaller one. That is 14 addresses of a /14, and one of a /27. A phone that has one keeps it.
