# A portal inside a wide pool passed `--check`, and no phone reached it

**Found by** a tester (a model), on real daemons, with `pool = "10.0.0.0/8"` and the manual's portal at 10.99.0.1. Every phone stayed captive, with no fault.

**Cause.** Phones have the pool's mask, so they seek such a host by ARP, which only the gateway answers. Only a resolver there was refused.

**Fix.** One test now serves the resolvers, `portal`, `portal_page` and `portal_prefixes`. An entry of `open_prefixes` there draws a warning, since it cuts nobody off.

**Cost.** A file with such an address is refused, and `--stage` says so first.

**Test.** `test_a_portal_among_the_phones_own_addresses_is_refused`.
