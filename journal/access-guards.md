# Rate limits on the public side

## The problem

Anyone can join the Wi-Fi, and a lease is expensive: ten routers confirm it, two write it to flash, and all 1,200 store
it. Two loads look alike at one router. A ferry brings hundreds of new phones within seconds, and one laptop can make up
MAC addresses faster than that. A limit must pass the first and blunt the second, and must never delay a roam.

## What was chosen

These options were weighed by argument. Only the last was built.

| Option | Why not, or why |
|---|---|
| One budget for the router | One station spends it, and every phone there stops renewing. |
| One budget for each station | A made-up MAC address gets a fresh budget. |
| Both, with every phone charged to both | A flood of made-up addresses drops the ARP request that shows a roam. |
| Both, with the router's budget charged only for stations that hold no lease | Chosen. A flood delays only phones whose leases that router does not know. |

- **The limit is on addresses taken, not only on DHCP.** A frame from an unknown address makes a tentative claim, so
  that a phone can cross a split. Without a limit, plain ARP would drain the pool.
- **The router is charged for an exchange, not a message.** A router that starts answers nothing for some seconds, and
  its residents retry meanwhile. A thousand phones that each send six messages cost 1,000 of the burst of 2,500.
- **A DECLINE past the limit is dropped.** The phone keeps its lease and is offered the same address. A station that
  declines once a second for an hour removes 32 addresses.
- **The sustained rate of new addresses was first 25 a second.** Writing out its worst case showed 94,000 leases an hour
  from one router, more than the district's own 60,000 and in every router's memory. It is now 10, or 40,000 an hour.
  The burst of 4,000 is what serves a ferry: `arrivals` brings about 330 phones to each router.
- **Stations are forgotten by generation.** There are two maps, and the older is dropped every two minutes or 2,048
  stations. That needs no timer and no scan.

## Measured

One x86-64 core, `-O2`, best of five, with an authority that does nothing:

| | Answered | Dropped by a station's limit |
|---|---|---|
| ARP request | 274 ns | 76 ns |
| DISCOVER | 1,456 ns | 132 ns |

600 stations take 134 kB of heap. A minute of 10,000 made-up addresses a second, each with a solicitation and a DISCOVER
with the longest client identifier, peaks at 4.3 MB.

## What it does not do

Nothing at this level tells a made-up MAC address from a real one. A sender that keeps at it crowds out new phones at its
own router for as long as it stays, and senders at seven routers could fill a /14 within the hour.

## Listed stations come first

The router's budget was one queue for everyone without a lease. A station that sent 300 DISCOVERs a second from made-up
MAC addresses spent the burst of 4,000 addresses in 14 s, and then took each of the 10 tokens a second before an honest
phone's retry could. No new phone at that router was served. The router had the means to tell them apart all along,
since hostapd lists the stations that have really associated.

| Option | Why not, or why |
|---|---|
| Serve only listed stations | A phone on a cable, or at a hostapd that is not attached, would get nothing. A first frame can also outrun the event. |
| A second budget for unlisted stations | It doubles what one router can take from the pool, and is either too small for a router with no hostapd or too large for a flood. |
| One budget, of which unlisted stations may use only the top tenth while any station is listed | Chosen. Each refill goes to listed phones first, and a router with no hostapd is as before. |

With the same flood for 50 s in a ring of 12 real routers, 35 of 35 honest phones at that router were served, and
the district held 936 leases at the end. A station that associates under each made-up
name is still listed, and only `max_num_sta` and the time that an association takes hold it back.

## Rations bound what is held

A rate bounds nothing that can be renewed. Ten new addresses a second are 36,000 in an hour, and renewals were free, so the hoard had no end.

| Option | Why not, or why |
|---|---|
| Unlisted stations start with a tentative lease in every pool | The first plan. A renewal, or an INIT-REBOOT that names a free address, makes that lease firm, so it costs the sender one more frame. |
| Unlisted stations never get a firm lease | A phone on a cable would lose every conflict and, if it runs Android, have no IPv6. Renewing every two minutes still has no bound. And on a real radio a made-up address must associate before it can send, so it is listed. |
| Firm only after a minute's stay | It takes the firm first lease from every phone, which the promises rest on. |
| A token bucket of address-seconds, which renewals may overdraw | It has the same bound at length, but twice that in the first hour, and a crowd in a small fragment would drain it. |
| Count the running leases that were asked for here | Chosen. The bound is exact, holds with or without hostapd, and no honest router comes near it. A phone on a cable, or whose report is late, is firm like any other. |

A request counts whether or not it is answered. Counting ACKs would miss a claim that is saved while its sender abandons the exchange.

In `Hoarder.*`, a sender makes up eight addresses a second and renews each as late as it can. Unlisted, it has 256 firm and 1,024 tentative leases after two hours, of 57,600 that it asked for.
If it associates under each name it has 4,096 of each. The cost is one entry for each running lease that was asked for at the router, and no timer.

**Left.** A sender that takes leases at one router and renews them at another can gather 8,192 more in each lease length. A restart forgets the count until the leases are renewed.

## Beside other programs' filters

| If another program has | The daemon |
|---|---|
| An `ingress` queue on the access interface or one of its ports | Puts the guard there |
| An `ingress` queue on a mesh interface | Puts the guard there, but does not use the link, since `mesh_out` needs `clsact` |
| An egress filter of priority 1 | Puts `mesh_out` behind it. Packets on which that filter gives a verdict are not paced. |
| An ingress filter of priority 1, or anything else that keeps a guard off | Keeps that interface down until the guard can go on, and logs why. hostapd or an 802.11s mesh may then need starting again. |

Stations on one radio are kept apart by `ap_isolate=1`, which the daemon sets. The rate is kept for 512 groups of MAC
addresses, so a station that floods slows the few that share its group. One router delivers to at most 8,192 phones. It lists at most 1,024 addresses of its
own; on a lamppost, a packet for any other is forwarded. Fragments after a packet's first pass to an open port, and so do routers' ICMP errors.
