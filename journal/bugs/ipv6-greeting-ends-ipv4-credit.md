# A search for the gateway in IPv6 ends a phone's IPv4

**Found by** a tester (a model), on real daemons.

**How it showed.** A dual-stack phone across a split had its IPv4 on credit, and a second lease for IPv6. Its kernel looked for the gateway from that prefix. It then got no IPv4 packets while it sent none.

**Cause.** `AddressUse` keeps one address in use for both families. Only that one gets credit, so `Presence::review` withdraws the other.

**Still open.** The address in use should be kept for each family. That has not been tried.

**Test.** `test_ipv4_stays_on_credit_when_its_phone_looks_for_the_gateway_in_ipv6` is expected to fail.
