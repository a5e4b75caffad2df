# A declined prefix is not withdrawn after a roam

**Found by** a tester (a model), on real daemons.

**How it showed.** A dual-stack phone declined its address just after a roam, and got another. It still preferred the declined prefix beside the new one, and every packet from it was dropped. A phone that misses the withdrawal and then roams fares the same.

**Cause.** A router withdraws only a prefix that it has advertised, or that `AddressUse::lost` lists, and that leaves out declined claims.

**Still open.** Each advertisement should withdraw the prefixes that its phone has declined. That has not been tried.

**Test.** `test_a_prefix_is_withdrawn_though_its_address_is_declined_at_another_router` is expected to fail.
