# The audit took an advertised route for a lease

**Found by** CI, in the short audit: `ipv6.form`, `lease_known.in_table` and `conflict_settled.not_silent` each broke once, for a phone with the gateway's address.

**Cause.** A router now [asks a silent phone for its prefix](../../docs/phones.md#ipv6), and for that advertises the gateway's /64 as on-link and not autonomous. The audit took every advertised prefix for a lease.

**Fix.** The audit passes over that one advertisement, in exactly its documented form. Any other prefix, flag or lifetime is judged as before.

**Test.** The short audit, in the runs where a router asks.
