# Access interfaces as routers' own tools make them

Three ordinary set-ups failed on real daemons. Each came from a view of the access side that was narrower than the kernel's.

## A VLAN of a bridge

With `access = "br-lan.20"`, 10 of 10 frames went from one radio's station to another's, and hostapd was not found. Only ports whose master was `access` itself were looked at.

| Option | Why not, or why |
|---|---|
| Refuse it | It is how OpenWrt makes a guest network. |
| Isolate every port of the bridge beneath | That cuts the operator's LAN apart. |
| Drop the VLAN's frames between ports, by a filter on each port's way out | It is exact for trunks too. But the tag is gone by then on an untagged port, so each port needs its own settings in the program, and a switch chip forwards without it. |
| Isolate the VLAN's members | Chosen. The daemon walks down through VLANs, macvlans and bridges, and asks the kernel for the members only if it meets a VLAN. Two trunks that carry the guests' VLAN lose each other, which errs on the safe side. |

A macvlan was a surprise: it refuses a second MAC address that it has already, so the second look at it failed and took the access interface out of use.

## A bridge that answers ARP

hostapd's `proxy_arp=1` has the bridge answer for each station with that station's own MAC address, and the isolated ports then drop the frames: 0 of 10 calls. Removing hostapd's neighbour entries would race with it at each
DHCP exchange. Turning the port's flag off is one change, and loses nothing, since the gateway answers ARP and no broadcast reaches a station. `proxy_arp` and `neigh_suppress` on a port do the same harm, and go with it.
One test has real hostapd make them, and the others make them by hand.

## dnsmasq's `local-service`

dnsmasq answers only senders in a subnet of one of the router's addresses, and the gateway was a /32: 0 of 10 lookups. Telling operators to change dnsmasq would be no fix. The gateway now has the pool's prefix length, with
`IFA_F_NOPREFIXROUTE` so that the pool's route stays the hub's. The kernel still adds a route for the pool's broadcast address, which becomes a phone's when the pool grows, so the address is replaced then.
