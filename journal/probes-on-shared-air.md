# A ferry on one channel

`ferry --routers 120 --seed 302 --channel-kbps 6000` broke `roam_reached` three times, and we looked for a fault in routing. There was none. The routes were in place, and the router
next to the uplink could not get at the air: the uplink took 44% of it and that router 31%, for the lab's probes alone, and their neighbours the rest. Its queue overflowed, and its pacer then dropped about half of what came.

One seed had also hidden how common that is. These are seeds 301 to 316, in the simulator. Air is the mean over the seeds. A channel that is nearly full is chaotic, so a seed or two either way means nothing.

| Router | Seeds broken | Control's air, p50 / max |
|---|---|---|
| As it was | 7 | 9.1 / 29% |
| **With [quicker detection](slowest-reroutes.md)** (b97cef4) | 6 | 11 / 31% |
| Fewer checks of heavy traffic (5938f85) | 6 | 10 / 32% |
| One check in 90 ms, and three times the patience on a busy radio | 7 | 9.7 / 29% |
| That, with no pacer and no echoes | 6 | 9.1 / 25% |
| That, with the pace never under a quarter | 8 | 9.9 / 30% |
| No alarms from the kernel at all | 6 | 6.7 / 21% |
| Control frames take no air, which no router could do | 2 | 0 |

So seeds 303 and 306 offer more than the channel carries, and 302, 304, 312 and 313 leave less than the flood and the handovers need. A probe takes 260 µs from every router in range, at every hop. The lab also adds to an overload, since it
probes a roam until delivery has been steady for a second. We left the lab as it was, since its sample of 2,000 roams is part of the figures' definition. A full-size run was given up after 14 minutes.

## The share of the air

Checks of one-way traffic are the difference between 6.7% and 11% at the median. Each is two frames of about 370 µs, for traffic that may be one frame of 260. The lab's probes all go one way, where a phone's
traffic does so only where its two routes part. The target of 8% and a reroute in 100 ms cannot both be had with these frames.

| Design | Verdict |
|---|---|
| Fewer checks while answers wait for the air | Built. But the wait shows only at the busiest tenth of the routers, so the median stays. |
| The receiver sends a Hello every 45 ms, or its kernel a bare frame | Not built. By arithmetic it takes about as much air, since a flow of 20 packets a second needs one for each packet. It would save wake-ups. |
| Ask the radio whether its frames were acknowledged | Not built. It takes no air, and is the design to try on 802.11. The lab's TAP devices have no such signal. |

## Recovery

36 and 64 real daemons on one 2 Mbit/s channel still recover from a second of interference. In virtual time, 64 routers reach each other within 10 s of a 5 s jam, at 2 and at 6 Mbit/s. In the 5 s after that they offer
0.79 and 0.59 of the channel, against 1.11 and 0.81 before, and 0.35 and 0.2 as usual.
