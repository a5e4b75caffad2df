# The border owns its firewall

## The problem

Release 0.4.0 shipped `border.nft`, for the operator to edit and load. Nothing checked it.

- Without it the internet reached phones by IPv6, and IPv4 left with no NAT. `nft flush ruleset`, with which Debian's own firewall file begins, removed it.
- It knew the outside by name, so a tunnel beside the uplink let everything in.
- Half of it worked out which packets were phones' and where the mesh was, from priority tags, connection labels and sets learned from Hellos. Each mend of that broke another set-up
  ([N64](bugs/n64-no-nat-after-a-takeover.md), [N90](bugs/n90-network-behind-a-rule.md)).

Now that BPF forwards phones' packets, the kernel sees only those that leave, and all come in by `tidemesh0`. So a table needs no guess: it judges the route that a packet was really given.

## How to load it

| Way | Each router pays | Otherwise |
|---|---|---|
| libnftables | 124 kB of private memory, and 820 kB resident | It brings libnftnl, xtables, jansson and GMP into the cross-build and the static link. |
| libnftnl | 16 kB, and 136 kB | Each rule is built from registers and offsets by hand. |
| libmnl alone | Nothing | The same, with no help. |
| **The `nft` program** | Nothing | The rules are text. A load takes 5 to 7 ms, and 4.5 MB while it runs. Debian and OpenWrt both have it. |

The memory is that of an empty program linked to each, on Debian 12. Only the last was built. The child keeps `CAP_NET_ADMIN` under `no_new_privs`, and a thread waits for it.

## How to keep it

| Way | Why not, or why |
|---|---|
| List the table every few seconds | Seconds with no guard, and a process each time. |
| `flags owner`, which a flush skips | The table goes when the daemon does, until Linux 6.9. A saved `nft list ruleset` would no longer load. |
| **The kernel's notices** | Chosen. Each names its table. The daemon counts the transactions that touch its own, takes off one for each of its loads, and loads again if any is left. |

In ten flushes on a busy 32-core machine, the table was back after 4.3 to 7.0 ms.

**That gap is not free.** With no NAT rule left anywhere, the kernel unhooks NAT, takes a server's packet for its own, and answers with a reset. Any NAT rule of the operator's keeps the hooks, and then nothing
is lost. [A second table with `flags owner`](firewall-and-flush.md) later closed the gap.

## What a packet costs

CPU time for one datagram from a phone's socket, over a lamppost and the border, to the server's. It is the median of nine alternating runs of 20,000, at a load average of 30.

| The border has | µs | Range |
|---|---|---|
| One `masquerade` rule | 15.8 | 13.6 to 16.4 |
| 0.4.0's file | 16.7 | 15.5 to 19.5 |
| This table | 17.1 | 14.4 to 18.5 |

The two firewalls cannot be told apart at that noise.

## Decisions on the rules

- **NAT is on by default, and comes after the operator's.** The first NAT that takes a connection keeps it, so a range of their own needs no setting.
- **A TCP packet from an unknown connection is dropped.** This was meant for many borders at once. It also ended a known fault that nobody aimed at: a border that crashed at a merge no longer has its
  connections reset by the other's NAT.
- **Nothing unasked crosses from the uplink to the LAN either.** Guarding only the district would be less rude. But the daemon turns forwarding on, and 0.4.0's file guarded the LAN, so removing
  that file would have opened it silently.
- **The uplink's subnet is closed with its gateway.** Sparing the gateway would have saved changing six test set-ups. But a modem with a public address is the likeliest host there to trust its inside.
  The subnets come from the routes, since an address from DHCPv6 has none.
- **The guard's own route lookup refuses nothing on a border with routing rules.** It keeps the LAN closed if a stopped border is flushed. But it cannot see marks, nor IPv6's suppressed and thrown routes, and so dropped
  every packet of an uplink that is chosen by mark. With no rules it is exact. With any, the table decides alone.

## A provider inside the pool

| Overlap | What mends it |
|---|---|
| Its subnet | A rule sends what comes in by the uplink for the pool to the hub. |
| Its gateway has the district gateway's address, which the access interface holds | `accept_local` on the uplink, or its ARP counts as forged |
| The border's own address, or its subnet's broadcast address, is a phone's | The table rewrites that phone to `241.x.y.z` before connections are tracked, and back after the NAT. |

For the last, a rule ahead of the local table would mean removing and adding the kernel's own rule 0. Never leasing those addresses would need every router to know them, and a provider may change them while a phone has one.
The rewriting does not reach into ICMP errors, so that one phone gets none from outside.

## Rules that would miss phones

A lamppost's rules no longer see phones, so a walled garden there would open with no sign. Refusing every rule by mark was the first plan, and would have stopped each router that runs Tailscale, mwan3 or wg-quick.
So only refusals count, and the first two's own marks are known. On a border a garden still works if the firewall marks by address, and opens if it marks by interface. Telling those apart means reading
the firewall, so the operator is asked to look, and to say so by naming `tidemesh0` in the rule. A garden that is made of a firewall alone, or that steers a mark and refuses nothing, is not noticed.
