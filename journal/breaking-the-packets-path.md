# Breaking the packet's path

Phones' packets had just moved from the kernel's routing into [BPF](forwarding-in-bpf.md), a border had got [its own firewall](border-firewall.md), and routers their
[outbound addresses](outbound-addresses.md). This is a review by someone who wrote none of it, on real daemons. The tests are in `tests/system/test_path_surprises.py`.

The useful question was: **what did the kernel's forwarding do for us unasked?** It checked headers, split what it had joined, spared "too big" from its rate limit, and gave
each packet a route. Four of the findings are those four things.

## Found and fixed

Each test was seen to fail first. "0.4.0" is the same test on that release, with its `border.nft`.

| Finding | Cause | 0.4.0 | Fix |
|---|---|---|---|
| **Hole.** A phone reached a border's management address and its LAN. | It sent an IPv6 packet in a frame of IPv4's type, with a source that reads as its own IPv4 address and a public one. The guards went by the frame's type. A tun device's far end goes by the first four bits, and saw a packet that was no phone's. | Closed | `Packet::read` checks the version and the header's length. |
| **Hole.** With `inbound_from` naming the uplink, the internet reached every port of a lamppost. | The outbound addresses lie in what the key opens. | No such addresses | The firewall drops unasked packets for them first. |
| A phone's fragmented IPv6 packets never left a router that has `br_netfilter` and tracks connections, as any border with phones and Docker does. | The bridge joined them before `access_in`. The phone was told "too big", sent fragments, and was told again. | 3,000 bytes passed | `port_in` hands a phone's fragments straight to the access interface. |
| A phone's long IPv4 packets vanished in a GRE tunnel whose path is narrower than its MTU, as over PPPoE. | The tunnel knows, but `icmp_send` is silent about a packet with no route attached. | Passed | IPv4 packets over 1,280 bytes enter a bare tunnel by `bpf_redirect_neigh`, which attaches one. |
| One phone kept others from learning the path's MTU. | Errors were rationed by pair of hosts, and it sent to 256 hosts with a TTL of 1, which emptied the shares. | Not comparable | A phone has one share, whatever it sends to. |
| Phones in a provider's subnet had no answers from a resolver on the border or its LAN. | Only packets from the uplink and the gateway were led past the subnet's route. | Not run | A rule for each network that phones may reach, only while the uplink has such a subnet. |
| A lamppost never learnt of a narrow uplink if the provider had the gateway's address. | The border's error then comes from another address of the pool, and the lamppost took it for a phone's. | No such addresses | Any ICMP error may reach an outbound address, since no phone can send there. |

### Options that lost

These were weighed by argument, and not built.

- *Fragmenting IPv6 in `hub_out`.* A program cannot see that a packet was joined. It could guess so for one longer than its entrance's MTU, but not for 1,450 bytes in two fragments.
- *Turning `bridge-nf-call-ip6tables` off.* It is one switch for all bridges, and Docker's isolation needs it.
- *Having the daemon read a tunnel's path MTU.* It needs each kind's remote end and overhead, and is late by a look each time that the kernel forgets the MTU. It would cover `gretap` too.
- *One rule that leads everything for the pool to the hub.* The border's own DHCP renewals and its LAN's packets for the provider would follow it.

`bpf_redirect_neigh` costs a route lookup for each long IPv4 packet that enters a tunnel. That was not measured, and WireGuard was not tried; tun, GRE, SIT and ip6gre were. The lookup
names the interface, so a lamppost's default route, blackhole or `prohibit` rule diverts nothing, which a test holds.

## Found and left

The first four were [mended later](#mended-later), the flush by [a copy of the table](firewall-and-flush.md).

- `gretap` over a narrow path. Its frames need the MAC address that the programs chose, which `bpf_redirect_neigh` would look up again.
- IPv6 fragments that come in by a mesh interface that is a bridge, with `br_netfilter`. Its ports have no program. They passed in 0.4.0.
- A flow that begins between `nft flush ruleset` and the table's return never gets NAT, if other rules keep tracking on.
- Phones in a provider's subnet that holds the gateway's address get no errors from a border with no `access`.
- The one phone that has the border's own address gets no answers from the border's networks. The manual now says so.
- A host on a lamppost's own network reaches phones and the border's LAN by IPv6, as in 0.4.0. The manual now says so. The lamppost's firewall does see those packets.

## Mended later

- **Errors in the provider's subnet, and `onlink`,** had one cause. A border's hub held the gateway's address only so that errors would come from it. While it did, the kernel refused an `onlink` route by a provider with
  that address, and while it did not, errors left by the uplink. Now the firewall sets their source, and the hub never has it. `access` must still hold it, or no resolver could bind to it, so there `onlink` is refused at the start.
- **`gretap`.** The last wrong guess below had the answer: a packet that comes out of the hub keeps its route. So on a router with such a tunnel, long IPv4 packets go to the hub by `bpf_redirect_neigh`, and on from there.
  The cost of that second trip was not measured. Naming the neighbour in the helper would be cheaper, but by the kernel's source it then attaches no route.
- **A mesh bridge's fragments** go past it by a program on its ports. A refusal would have stopped every border that has such a bridge and Docker.
- **A guard that root removes while no daemon runs** is now a stated limit. A `tcx` attachment would outlast `tc qdisc delete`, but not an interface that is made anew, nor the time from a boot to the daemon's start. It also has
  [the costs found before](forwarding-in-bpf.md#what-was-given-up).

## What held

- 3 MB of TCP each way, and UDP of 1,200 to 9,000 bytes each way, in both families, from a phone to the internet, a lamppost to the internet and a phone to a phone. That was over a narrow uplink,
  a narrow link deep in the mesh, a tun link and plain routes, and on a border with phones, with offloads off, all on, and GRO alone. Only the fragments above failed.
- An uplink with no link-layer header. Management traffic over a narrow link, with and without `ipv6`.
- Downloads through NAT, across a stop and a kill of the border's and the lamppost's daemon, a reload, five flushes beside a NAT of the operator's, and the hub's removal.
- A flush while the daemon is stopped: the border's LAN and its own addresses stayed closed to phones.
- Firewalls that drop by default in `forward` and `input`, set up as the manual says. A redirect of port 53 to the border. Strict `rp_filter` at the start.
- A phone posing as an outbound address, the gateway, the checks' source or a stand-in, and the internet posing as the first three.

## Wrong guesses

- The disguised packet was first stopped, and I nearly called that safe. The test's own bridges had `br_netfilter`, which checks IPv4 headers.
- The flood of errors first did no harm. It varied the last byte of the destination, which the hash happens to ignore.
- A flow kept the uplink's old address after a change. It does so in 0.4.0 too, with the test's peer addresses.
- Downloads through the GRE tunnel worked even before the fix, presumably since a packet from the border's kernel still has its route.
