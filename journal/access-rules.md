# The exact rules on the phones' side

[The manual](../docs/phones.md) has what an operator acts on. These are the rules of `src/access` in 0.5, with their reasons.

## DHCP

| The phone sends | The router |
|---|---|
| DISCOVER | Offers the phone's own lease, or else a free address: the one that it wishes for, if it can. It is silent while it catches up, and when the pool is full. |
| DISCOVER with rapid commit (option 80) | Sends an ACK once the lease is saved, or an offer if a new address took over 250 ms to find. |
| REQUEST, in any state | Sends an ACK once the lease is saved, whichever router made the offer or the lease. It sends a NAK for an address outside the pool, one that is another phone's ([if it may be firm, only among ten routers](../docs/leases.md)), or, in INIT-REBOOT, one that this phone has declined. |
| RELEASE | Stops delivery until the phone is heard again. The lease [runs out by itself](../docs/leases.md), though RFC 2131 §4.3.4 would free it. |
| DECLINE | Ends the lease and keeps the address out of use for a time. |
| INFORM | Sends the settings, with no lease. |

Replies carry the mask (option 1), router (3), resolvers (6), MTU (26), lease time (51), T1 at 1/2 and T2 at 7/8 of it (58, 59),
the phone's own client identifier (61) and the captive portal (114). An offer names the firm lease's length. The ACK
may be for a shorter, tentative lease.

## ARP

| A request for | Is answered with the gateway's MAC address |
|---|---|
| The gateway | Yes |
| An address that another phone holds, a second lease of the asker's, or one that has a route but no lease known here | Yes |
| Any other pool address | Only if it is unicast: the phone is refreshing its cache, and the table may lag |
| The address that the asker uses, any address in an announcement, or any but the gateway's in a probe | Never |
| Anything, from an address that another phone wins | Never, unless it is known to use a lease of its own as well |
| Anything, from an address outside the pool | Only a request for the gateway, from a phone that has its lease here |

The last two exceptions are for Linux, which asks from the source of the packet that is waiting, even one that has strayed from
another interface. Silence would hold up the phone's other packets. The stray packet itself is dropped. The kernel, which answers
while the daemon is away, makes only the second, and for any station.

Linux empties its ARP and IPv6 neighbour caches at a roam. Its next request is often lost between the two access points, and it waits a
second to repeat it. So the gateway also answers unasked, in both protocols, 20, 45, 90 and 220 ms after hostapd reports a connection, if
the phone holds its address. Once the phone has been heard, the next answer is the last. It does the same for the last four other phones that this one has asked for, if it asked for
one in the last 30 minutes. The old router sends those to the new one, once, so the second's wait returns if that message is lost.

## IPv6

With `ipv6` set, each lease also names one /64 (RFC 8273): the pool's nth address goes with the nth /64. It is
advertised to that phone alone, and roams with the lease.

| In a router advertisement | Value |
|---|---|
| Flags | M and O clear. The prefix is autonomous and not on-link. |
| Router and resolver (RDNSS) lifetimes | 1 hour, never zero |
| Valid lifetime | What is left of the lease, up to 1 hour |
| Preferred lifetime | 3/4 of that |
| Hop limit | 255, since paths across a district can be longer than 64 hops |
| Captive portal (option 37) | As in DHCP |
| Sent | On arrival, solicitation and renewal, and when the phone asks for the gateway by ARP or from its link-local address. A new prefix or a longer lifetime is repeated after 2, 8, 32 and 128 s. Then every 5 to 10 minutes, or after a quarter of the remaining lease if that is sooner. |

- **An IPv6-only phone** gets a lease 1 s after it solicits, if it then answers a probe or solicits again, unless it has started DHCP or
  is using an address that is in dispute. It uses up one IPv4 address.
  With 2/5 of the lease left, the router asks the phone whether it is there, and renews the lease if it answers.
  A phone that has used IPv4 is first asked by ARP, and is left to DHCP if it answers that.
  One that sleeps until the lease has expired gets another when it next solicits a router, or sends beyond the link from its link-local address.
  Asking for the gateway from that address does not count, since a phone from across a split does so too.
  A solicitation for the gateway, from a prefix that nobody is known to hold, asks for that one. So a phone that crosses a split keeps its prefix.
  So does an answer from a phone that is using such a prefix, unless it also answers ARP. It is probed after 2, 4, 8 and 16 s, and then every 10 s.
- **A station that has shown no address** is asked for its prefix: every 10 s while its access point lists it, and when it searches for the gateway by multicast.
  The router pings it from the /64 that goes with the gateway's IPv4 address, and advertises that /64 as on-link for a minute, so it answers solicitations for its address there. An answer from a link-local address asks for a lease.
- **A dual-stack phone** has one lease, whichever protocol it starts first. If IPv6 came first and DHCP then names some
  other address, that may be a lease from across a split. The phone gets it if it is free, and the first lease runs out by itself.
  While it uses an address for IPv4 that only other phones claim, its solicitations get it no lease.
- **After a renumbering**, the old prefix is advertised with both lifetimes zero beside the new one, by whichever
  router the phone is at. The phone stops opening connections from it, and the router does not forward it. A lease that
  only runs out is not withdrawn, since the phone may have renewed it elsewhere. A loser's prefix is withdrawn at once, and so is
  another phone's that a station sends from. That is repeated, at most once a second, for as long as the station sends from it.
  An idle loser with no IPv4 is told every 2 s for a minute, and then each minute while it may be here.
- **A silent phone** may have another lease than its router thinks. One that arrives asleep gets no advertisement until it
  speaks or answers, and one that has said nothing since its first ACK gets only the one that goes with the ACK.
- **Android ignores a prefix that is valid for under 180 s.** A tentative lease lasts 120 s at most, so Android has only
  IPv4 until its lease is firm.

## hostapd

hostapd is the program that runs an access point. The daemon listens on its control sockets, and so finds a phone that
arrives without sending anything. By default it uses `/var/run/hostapd/NAME`, for `access` and each of [those
ports](../docs/phones.md). Where Wi-Fi 7 adds a socket `NAME_linkN` for each link, it uses those. A socket that was once found is expected from then on, even after a restart. If
you remove a radio, take its port out of the bridge and reload.

| hostapd says | The router takes it that |
|---|---|
| `AP-STA-CONNECTED`, or `EAPOL-4WAY-HS-COMPLETED` | The phone has arrived. A WPA3 or OWE phone that returns while it is still listed causes only the second. |
| `AP-STA-DISCONNECTED` | It has left, unless another of this router's radios lists it. |
| Its list of stations, read on attaching and every 30 s | These may be here, and any others have left. |

The daemon sets `ap_isolate=1` through the socket whenever hostapd reports a station, at most once a second. It cannot do so on a radio whose socket it does
not reach, and hostapd does not say whether the driver obeys. So set it in hostapd's file too, which also covers the time while no daemon runs.

It also gives hostapd its [802.11k neighbours](../docs/phones.md#less-time-off-the-air).

hostapd lists a phone that has roamed away for five more minutes. So the old router [deauthenticates it](../docs/roaming.md), 0.3 s after it
learns of the roam. A phone that has gone ignores this.

## Bounds

A restart of the daemon begins a new count of its rations. The kernel has a rate limit of its own in front of the daemon's, which a
flooding station shares with one other in 512.

| Table | Bound | When it is full |
|---|---|---|
| Stations' budgets | 4,096 | The half that has been silent longer is forgotten. |
| Stations that the router has heard of | 8,192 | Those with no lease are forgotten first, and listed ones last: `stations_evicted`. |
| Stations that hostapd lists | 8,192 | Others are treated as unlisted: `access_stations_full`. |
| Open DHCP exchanges, 16 s each | 6,000, the last 1,000 only for phones with a lease, and 8,192 more for listed stations | New ones are dropped: `dhcp_exchanges_full`. |
| Phones that get router advertisements | 8,192, and as many more for listed stations. Unlisted ones with no lease have 4,096 places of their own. | Others get none: `nd_phones_full`. |

Malformed frames count under `access_bad_header`, `access_bad_arp`, `access_bad_dhcp` and `access_bad_nd`. A frame
whose ARP sender or `chaddr` is not its own source counts under `access_bad_source`. One that waited over 2 s, as after
a pause, gets no answer and counts under `access_stale`. So does a RELEASE or DECLINE that is read only after a later lease on its address.
A renewal is taken however late it is if its lease is running, and for 16 s if the address has no lease here.

## Departures from the RFCs

| RFC | tidemesh | Why |
|---|---|---|
| 2131: a client is its option 61 | It is its MAC address. Option 61 is only echoed. | Routes and presence go by MAC address. |
| 2131: stay silent at INIT-REBOOT with no record of the client | A free address is granted. | The lease may be from across a split, and silence costs 5 to 10 s. |
| 2131: broadcast replies | An IP broadcast travels in a frame to the phone's own MAC address. | Wi-Fi retries only unicast frames. |
| 2131: relays and plain BOOTP | Dropped. | The sender must be on this radio. |
| 2132: send the options in the client's list | All are sent, in one order. Resolvers and the portal are left out if they do not fit the client's message size. | There are only five. |
| 2131: an ACK should agree with its offer | The lease may be shorter. | Whether it is firm is known only after the request. |
| 3396: join an option that comes in pieces | Only option 61 is joined. | The others that are read have four bytes at most, and the RFC demands joining only of servers that use long options. |
| 5227: a probe for an address in use is answered | A probe for another phone's address gets no answer. | The table finds duplicates. A stale answer would make the rightful holder decline. |
| 768: check UDP checksums | Not checked on DHCP. | Over a virtual link they arrive unfinished. Radio frames have their own CRC. |
| 4861: at least 3 s between unsolicited advertisements | As little as 1 s. | They are unicast. |
| 8273: set the O flag | It is clear. | There is no DHCPv6. Resolvers are in the advertisement. |
| 4861: delay solicited advertisements | Sent at once. | They are unicast, and there is one router. |
