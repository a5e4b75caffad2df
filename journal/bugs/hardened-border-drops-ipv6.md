# A border that drops unicast in multicast frames carried no IPv6

**Found by** a tester of real firewalls' habits (a model). With `drop_unicast_in_l2_multicast=1` as the IPv6 default, or on the uplink, 0 of 10 pings came back, with no fault.

**Cause.** [The latch](flushed-border-is-open.md) calls each frame a multicast. IPv6 applies that setting before the firewall can take the latch off, and IPv4 after.

**Fix.** The daemon clears the setting on the hub and the uplink. `uplink_in` drops unicast IPv6 that really came in such a frame, so the hardening holds.

**Test.** `test_ipv6_passes_a_border_that_drops_unicast_in_multicast_frames`.
