# A silent phone kept a prefix that another fragment had told it

**Found by** the explorer, `--conflicts`, seed 734000063. It is partly fixed, and that seed still breaks `roam_reached`.

**How it showed.** A phone had leases in two fragments, which in this seed have different pools. It passed silently through the one that it was not using, and was told that lease's prefix.
Back in the other, it had IPv4 at once and no IPv6 for 8.5 s. The lab's phones keep only the prefix that they were told last.

**Cause.** Its router had kept the route, and so had no news to advertise. Only a request for the gateway brought a new advertisement.

**Fix.** A new association is welcomed like a first one, with the same waits before a guess is advertised.

**Cost.** One more advertisement at each reassociation.

**Test.** `Unleased.OneThatAssociatesAgainInSilenceIsToldItsPrefixAgain`. The seed's first shrunk scenario holds too.

**Still open.**

- A router that does not know the phone's lease has no prefix to advertise, so the wrong one stays until DHCP renews: `tests/known/phone-on-credit-with-an-old-prefix`. No fix was tried.
- In the whole seed, the router sends nothing after the ACK's own advertisement. By reading, it waits for a sign that the phone heard that ACK, and asks by a ping, which the lab's phones do not answer over IPv6.
  An association cannot be that sign, since the phone may be back with another lease.
