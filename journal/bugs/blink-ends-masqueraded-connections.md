# A blink of the uplink ended the connections that began under 0.5.0

**Found by** a tester (a model), after an update.

**Cause.** 0.5.0 masquerades, and Linux forgets such a translation as soon as its address or its link goes.

**Fix.** The first daemon after 0.5.0 notes all of its phones' translations, and drops each from that list when it has ended. If the uplink goes down, it puts back those that are missing, with their address named.

**Not chosen.** Replacing them at the update: a packet that came between an entry's removal and its return would draw a reset, with no fault at all.

**Cost.** 32 bytes for each such connection, and another walk of the table every 40 s until the last has ended. One that ended in the last 80 s is put back too.

**Still open** (shown by the phones tester, a model). Nothing is put back if the uplink returns before a check has seen it go, as when a DHCP client's script flushes the address and adds it again.
To act on the kernel's notice would save only idle connections, since a busy one draws its reset first. That was not tried.

**Test.** `test_a_connection_that_began_under_the_last_release_outlasts_a_blink_of_the_uplink`.
