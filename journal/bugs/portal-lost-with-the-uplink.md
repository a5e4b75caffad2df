# The portal and the resolver were out of reach

**Found by** the tester who played an engineer, and the author of the guards (both models).

| How it showed | Cause | Fix |
|---|---|---|
| A border's uplink failed, and no phone reached its LAN. | `leave_here` let nothing out. With one border no route led there either. A border that started so announced nothing. | A border lets out what is for its own networks. Those get an exit whenever no usual one would lead there. |
| A lamppost with the resolver's address, such as 192.168.1.1, dropped its phones' questions. | Any packet for an address of the router met its guard. | One that the guard would drop is forwarded if a border has announced that network. |
| A roam to a border's access point reset a connection to another border's portal. | The border took the packet before it was steered. | TCP for an announced network is steered there too. |

A public network that lies on the uplink, or behind a tunnel, is withdrawn while the uplink is down, so that it is still tried over the internet.

**What that broke** (found by a tester of the fixes, a model). A network that all borders have was steered to a spare with no uplink while the main one restarted, which reset its connections. Waiting until all say that they are down did not help, since a restarting border says so too. It is now steered only if there is one border.
A connection to such a network hung with its border's uplink. The border now lets it out, and in IPv4 the phone's router does not end it. And a lamppost forwarded packets for its own address on an opened LAN, which came back by the cable; only the resolver's and the portal's are forwarded now.

**Cost.** With several borders, a phone at a border's access point reaches that border's portal by `tidemesh0`, as other phones do.

**Tests.** `test_beside_a_lost_uplink.py`.
