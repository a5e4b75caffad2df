# The code against its specifications, and the lab against its own

## The problem

The router's tests use phones and neighbours that were written beside it, and the explorer draws only the districts that
its author imagined. A mistake shared by both sides passes them all. So the code was read against outside texts, and the
lab was given scenarios from a generator that knew only the file format.

## What was compared

| Subject | Read | Not read again |
|---|---|---|
| Babel | The authors' drafts: RFC 8966 §4 up to the Route Request (rfc6126bis-20), RFC 8967 §4 to §6, RFC 9229 and RFC 9467. The packet parsers of babeld and BIRD. | The published texts and their errata. RFC 8966 §3 was compared with notes on it. |
| DHCP | RFC 2131 §4.2 to §4.3.2, and quotations of RFC 3396 §4 | RFC 2132, 4039, 6842 and 8910, and Android's and Apple's clients, were compared from notes and memory. |
| ARP | Quotations of RFC 5227 | Its §2.5 is from memory. |
| IPv6 | RFC 4861 §6.2 and quotations of §7.1.1, RFC 8106 §5, RFC 8273 | RFC 4862 §5.5.3 is from notes. |

Departures that stay are [below](#departures-from-babels-rfcs) and in [docs/phones.md](../docs/phones.md), with reasons.

## What was wrong in the protocols

| Text | Fault |
|---|---|
| RFC 8967 §4.4 | A neighbour's index lived as long as packets came, even replayed ones, and an hour more. A packet that had been held back stayed acceptable. The index now ends 5 minutes after the last fresh packet. |
| RFC 8966 §4.5 | An ignored link-local update did not set the router-id, so later updates got the wrong origin. BIRD has the same gap. |
| RFC 8966 §4.1.3, §4.6.9 | Router-ids of all zeros or ones were taken, and so was a wildcard retraction with omitted bytes. |
| RFC 5227 §2.5 | A probe for the gateway's own address got no answer. The rule for proxies had been applied to it. |
| RFC 4861 §7.1 | Two validity checks were missing, although a comment claimed them all. |

## What a misbehaving phone could do

The guards had been tested against a scripted authority, which hides what a frame costs the rest of the router.
`tests/unit/access/misbehaving_test.cpp` uses a whole one. Nothing took another phone's address or route. Three things worked:

| The phone | Before | Now |
|---|---|---|
| Repeats DISCOVERs from made-up addresses. An open exchange is not charged again. | All 6,000 exchanges were taken within 25 s, and renewals were dropped. | The last 1,000 are for phones with a lease. |
| Renews once a second | 3,600 flash writes and district-wide floods an hour | At most 360 |
| Makes up more than 8,192 addresses | 69 µs a frame, to search for the oldest station | 1.5 µs: an eighth go at once. |

For renewals, the first idea was to answer from the lease that the router holds, with its remaining time and no write.
That would acknowledge a claim adopted from a frame, which no disk has, so an early renewal past the limit gets silence.
Two more mistakes were caught before they landed. Guessing a lease's kind from its remaining time made a timely renewal
of a short firm lease look like an early one of a tentative lease. And a burst of 60 left the `declining-phone` scenario unserved.

## Odd but legal scenarios

A throwaway script took a plain grid of 4 to 36 routers and changed one thing from a list of 56, or three to six at once:
huge ids, no uplink, one router, tiny and wide pools, 10 s leases, zero and long delays, no retries, slow and one-way
links, rings, stars, long lines, 30 neighbours, heavy flows, long dark times, 1,000 phones on a router, power cuts, equal
times. About 8,000 ran in the simulator and 12 on real processes. None crashed or hung. The generated workloads matched
their description on every count that was checked, and mangled copies of a scenario and a NetJSON file were read or
refused with the cause.

**Faults of the lab:**

- With `"retries": 0`, five probes in a row are often lost on a healthy path. A line of 8 routers at 20% loss, with no
  fault, broke `roam_reached` 26 to 41 times a run. A threshold worked out from the path's loss would have needed the
  routers' choice of path. The link model already knows why it lost each frame, so those probes are marked and not counted.
  Queue drops still count, since a router's own traffic can cause them, and so do links that lose over half their frames.
- A phone that stayed dark for seconds was probed every 10 ms throughout, which filled the links.
- The pool 203.0.113.0/24 held the internet host. Reserved pools passed in the simulator, although the daemon refuses them.
- More residents than addresses failed the run, and a resident at a router that is down, or a fractional rate, was refused.

**Faults of the router** came from two things that the explorer seldom or never draws: links without retries, and a phone
that returns within milliseconds.

- Nine routers had to answer one and the same attempt to confirm a lease, so settled fragments gave tentative leases.
- Three lost questions moved a cloned address's route: 38 of 60 runs at up to 10% loss. Asking again every 40 ms left 1,
  and every 20 ms none. Waiting 3 s instead also worked, but kept the phone that stays without a route for that long.
- A release could overtake the same phone's next lease at another router.
- One flow at 109% of a link's rate left bystanders without packets for 5.5 s, and 600 phones walking to one router
  drowned in the lab's own probes. Both hold now that phones' traffic is [paced](../docs/capacity.md).
- A ring of 60 routers at 30% loss took 2 to 2.9 s to get round one cut, and broke `roam_reached` in 18 runs of 20.

## What still breaks

At 5378b01, 2 of 672 fresh scenarios with one oddity failed, and 3 of 901 with three. The second batch left out heavy
flows, slow and very slow links, 70-hop lines, 50% loss and delays over 40 ms. A promise can still break where:

- A link has 128 kbit/s or less, or 256 with 1,000 phones behind it. The routers are configured for 2,000, and the lab's
  probes take no account of the rate.
- Links lose 30% or more of their frames after retries. Ten routers may not confirm within 4 s, so leases stay tentative.
- A path takes most of a second. The deadlines do not stretch, and a clone more than 0.4 s away is not reported.

## Departures from Babel's RFCs

| RFC | tidemesh | Why |
|---|---|---|
| 8966 §4: no packet larger than the interface's MTU | Up to 1,280 bytes on any interface, with up to two HMAC or three BLAKE2s keys. More keys add their MACs, and padded packets take up to 1,500. The kernel fragments what does not fit. | A message never spans packets. |
| 8966 §4.2: a trailer that is not understood is ignored | A router with no key drops packets that have a trailer. | It can then say that the neighbour uses a key. |
| 8966 §4.6.9: an IPv4 update needs an IPv4 next hop | The sender's link-local address is used, whatever is named. | Mesh interfaces have no IPv4 address. |
| 8966 §3.8.2.3: ask for a route before it expires | It expires after 3.5 intervals. | Only stock neighbours' routes expire. |
| 8967 §4.3.1.1: one challenge in 300 ms, each with a new nonce | One in 100 ms, with the same nonce for 5 s | A lost challenge would slow a link's start, and a new nonce would void replies on their way. |
| 9467 §3.2: a challenge reply opens the window behind it | Packets older than the reply are dropped. | Nothing shows that they are fresh. |

- Stock neighbours get a refresh every 16 s, or every second for each 200 prefixes if that is longer, up to 10 minutes.
  They are told to expect a Hello each second.
- A stock neighbour is asked for 100 more seqnos at a time, since babeld drops a longer step. Nor does babeld ask a source that is over 100 behind, so a border keeps the default route's seqno on its disk.

A link-local address need be unique only on its link. A router that hears one of its own addresses as a sender's puts its Identity in
every Hello from that address, and knows its own packets by that. Another router with this one's address on the same link is
listed as `has this router's link-local address`, and counted in `babel_same_address`.
