# A firewall that outlasts `flush ruleset`

**The problem.** Debian's `/etc/nftables.conf` begins with `flush ruleset`. The daemon [put its table back](border-firewall.md) within 7 ms, and tests with a paused daemon showed three harms in that gap.
With no NAT rule left, the kernel answered a server's packet with a reset. A flow that began was tracked with no NAT, for good. And nothing guarded the district.

**Decision.** While the daemon runs, a second table has the same rules and `flags owner`. The kernel lets only its socket change it, passes over it at a flush, and removes it with the socket.
The ordinary table still covers the time when no daemon runs, so it is still put back.

| Option | Why not |
|---|---|
| Put the table back faster | Any gap resets a busy download. |
| One table with `flags owner, persist` | The right end, but it needs Linux 6.9. |
| One owned table alone | A stopped border would have no NAT and no guard. |
| An owned table that only keeps the NAT hooks | The district would still be open. |
| An owned table that drops what the ordinary one has not tagged | Tables share nothing but the packet, whose mark and priority are the operator's. |
| `nft --interactive` as a child that holds the table | 4.5 MB for good, and OpenWrt builds nft without it. |
| libnftables | 820 kB on each lamppost |
| **Copy what nft loaded, by netlink** | Chosen. The rules are still written once, as text. |

Only the last was built.

## What it costs

**A border's packet now meets every rule twice, and costs 5 to 15% more.** That misses the aim of costing no more than 0.4.0. A lamppost pays nothing. These are nanoseconds by `bench/packet_cost.py`:
the median and range of four runs of each in turns, at two sizes, under a load of about 20, before any packet was wrapped.

| Path | 0.4.0 | With no copy | With it |
|---|---|---|---|
| Inward, IPv4 | 4,436 (4,277–5,153) | 4,523 (4,370–4,621) | 4,755 (4,596–5,644) |
| Inward, IPv6 | 4,209 (4,143–4,310) | 4,336 (4,211–4,864) | 4,660 (4,509–4,756) |
| Outward, IPv4 | 4,018 (3,689–4,670) | 4,310 (3,828–4,631) | 4,579 (4,432–6,708) |
| Outward, IPv6 | 4,300 (4,223–4,402) | 4,257 (4,036–6,014) | 4,883 (4,794–7,279) |
| To 4,096 hosts, IPv4 | 4,518 (4,288–5,015) | 4,885 (4,518–5,808) | 5,373 (5,181–6,476) |
| To 4,096 hosts, IPv6 | 4,647 (4,582–5,764) | 5,173 (4,762–5,821) | 5,874 (5,676–8,693) |

Once Linux 6.9 may be required, one table with `flags owner, persist` takes that cost away, and the watch for notices with it.

## What stood in the way

- **A saved ruleset.** `nft list ruleset > /etc/nftables.conf` lists the owned table too. Loading that failed with "Operation not permitted", so `systemctl restart nftables` would have left the operator with no firewall.
  This is why an owned table was first turned down. Now the name ends in a space, which the listing loses. The saved text then makes another table, which ends with the `nft` that loads it.
  A listing in JSON keeps the space, and does not load while the daemon runs.
- **The kernel does not take back all that it lists.** The clamp of TCP's segment size comes with an attribute that it refuses, by the source, and ranges come in falling order. So a test compares the two
  tables' listings, on Linux 7.3 and 6.1. If a kernel refuses the copy, that is a fault in `status`, and the border works as before.
- **Another program's change must not be copied.** The first build named the generation that its own load should end in, and loaded again if the kernel refused that. But a program that often
  adds to a set of its own, as dnsmasq can, would have made a slow border run `nft` without end. Now the notices vouch for the table up to a generation, and only the copying must be undisturbed.
