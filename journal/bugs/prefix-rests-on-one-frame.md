# A phone's IPv6 prefix rested on one frame

**Found by** the clients tester (a model), on real daemons. Four finds had one cause: the router acted once, at an event, and the phone had no way to ask again.

| How it showed | Cause | Test |
|---|---|---|
| The advertisement that made a lease firm was lost, and the address ran out within a minute. | The next was timed by the new lifetime, which the phone had not heard. | `NdTest.RepeatsALongerLifetimeBeforeTheShorterOneEndsAndThenGrowsQuiet` |
| An IPv6-only phone crossed a split, missed one probe, and lost its prefix under a call. | Only an answer claims a prefix, and the probe went once. | `Unleased.APhoneOnCreditIsAskedUntilItClaimsItsPrefix` |
| After `dhclient -r`, the prefix ran out under an upload. | The RELEASE counted as IPv4, so the phone was left to DHCP. | `Unleased.OneThatHasTurnedIpv4OffClaimsThePrefixThatItGoesOnUsing` |
| `dhcpcd -6` came while the daemon was away for 15 s, and never got a prefix. | It solicits for 12 s, and a station with no lease was sent nothing. | `Unleased.ASilentStationIsAskedForItsPrefixForAsLongAsItIsListed`, `test_dhcpcd_gets_a_prefix_after_it_has_given_up_soliciting` |

**Fix.** The router goes on for as long as the need lasts.

- An advertisement with a new prefix or a longer lifetime is repeated after 2, 8, 32 and 128 s. So is the first at each router, which cannot know what the phone was told elsewhere.
- A phone on credit is probed after 2, 4, 8 and 16 s, and then every 10 s. If it ignores ARP for 3 s, an IPv6 answer claims the prefix.
- A listed station that has shown no address and no IPv4 is asked for its prefix every 10 s, by a ping from a global address. The answer's source tells a phone with no prefix from one whose lease is across a split.
  By reading, that also serves a phone that gave up while the pool was full.

**Cost.** Up to four more advertisements at each roam and renewal, and two frames every 10 s to each such station. dhcpcd waits about 20 s after the daemon is back.
A phone that sends from a prefix after releasing its lease gets that lease again.

**What failed.** At first the ping came with only a default route to answer by. dhcpcd installs none while it has no prefix, so the advertisement now puts the ping's source on the link.
Taking any IPv6 answer for a solicitation was not tried: it would give [a second prefix](router-probe-brings-a-second-prefix.md) across a split.
