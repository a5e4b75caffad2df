# N33: made-up MAC addresses kept listed phones waiting

**Found by** the clients tester (a model), on real daemons.

**How it showed.** Under 400 router solicitations a second from made-up addresses, listed IPv6-only phones waited 5 to 30 s or more for a prefix.

**Cause.** Listed stations came first in the rate limits, but not in the advertiser's table. Nor did they in the table of DHCP exchanges, which made-up addresses can keep open, or when `Presence` forgot stations.
Hosted phones also counted against the strangers' 4,096 places, so a router with that many took no new IPv6-only phone.

**Fix.** Listed stations have room beyond the bound that others can fill, and are forgotten last. Strangers' places are counted apart.

**Cost.** Higher bounds: 20,480 phones in the advertiser and 14,192 exchanges, which only thousands of listed stations can reach.

**Tests.** `GuardTest.MadeUpAddressesLeaveAListedPhoneRoomInEveryTable`, `GuardTest.ManyGuestsLeaveRoomForANewIpv6OnlyPhone` and `Misbehaving.MadeUpAddressesPushOutNoListedStationEvenIfItsLeaseIsUnknown`.
