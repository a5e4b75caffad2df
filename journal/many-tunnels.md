# One border with 255 tunnels

## The problem

A district that wants one public address wires every uplink to one border. It had room for 16 interfaces and 64 neighbours, and 1,200 routers have 24 uplinks.
Raising the two constants would have charged every lamppost for it.

## What the bounds were hiding

| Where | With only a higher constant | Now |
|---|---|---|
| Four sets of neighbours in each Babel destination | 128 bytes in place of 32: 5.8 MB more for 60,000 phones in plain mode | One byte for each neighbour that there is, and two counts |
| Five arrays by neighbour | Four times the size | They grow with use. |
| The kernel programs' search for an interface | 255 steps for each packet that is not from the mesh, and the verifier walks each inlined copy | It stops at the number configured, in one function that is verified once. |
| The review of interfaces every 50 ms, and each multicast | Every neighbour for every interface: 65,000 steps | One pass over each |
| A survey's row, of 900 bytes at most | 255 links take 1,500, and the whole page would be refused. | Links beyond 64 follow in further rows. |
| The 256 guarded addresses of a router | A border has one for each tunnel. | 1,024, allocated on use |

One radio still takes only 64. With 255 on one lossy 2 Mbit/s channel, three links were not up after a minute: its timers and budget are not made for that.

## Measured

`test_many_tunnels.py` runs 256 real daemons, with VXLAN over a cable of its own for each. On a busy machine all were ready 12.5 s after the first began. A download outlived a roam
and the border's restart. At rest the border took 18% of a core, which includes the kernel's work for both ends of each tunnel, and 12.2 MB. Each of the others took 0.4% and 6.6 MB.

A lamppost pays nothing. In `rush` on 40 real daemons, three runs each in turn, the largest took 8.7 MB before and after. The busiest took 1.2 to 1.4% of a core before, and 1.2% after.
