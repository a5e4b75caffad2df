# One wrapping, and its MTU

**The problem.** Three planned parts must send a phone's packet somewhere that its destination does not say: to the border where its connection began, round a
failed link by a path that was ready beforehand, and by one of a few labelled paths. Three encapsulations would mean three MTUs and three guards. The one
wrapping must cross radios, cables and tunnels that carry bare IP packets, and be put on and taken off in BPF on Linux 6.1, merged (GSO) packets included.

**Decision: an option in the packet's own IP header,** of 8 bytes for an exit or a label, and 32 with a detour. Labels are not built, and [detours](detours.md) became an option of their own, with no distance or version.

## Options

`bench/alternatives/wrapping/trial.py` sends 1 MB of TCP and 20 merged UDP datagrams, in each family, from a phone through a router that wraps them to one that unwraps them. The link is a veth
pair with offloads, one without, or a pair of `tun` devices. Linux 7.3 and Debian's 6.1 gave the same results.

| Wrapping | Bytes for an exit: IPv4, IPv6 | More air for a call's 202-byte frame (222 in IPv6) | With a detour | Of the 12 transfers, arrived |
|---|---|---|---|---|
| An IPv6 header, addressed to the router's management address | 40, 40 | 20%, 18% | 88 or more, with a routing header | Not run. IPv4 can be unwrapped in one step only from Linux 6.3. |
| An outer header of the packet's own family | 20, 40 | 10%, 18% | 44, 64 | 12 |
| A shim under an EtherType of our own, like MPLS | 4, 4 | 2% | 28 | **0** |
| **An IPv4 option, or an IPv6 destination option** | **8, 8** | **4%** | **32** | **12, at either size** |
| The exit's number in the fixed high bits of the phone's address | 0 | 0 | No room | Not run. It would need a second wrapping for detours. |

The shim was the first choice on paper. But `bpf_skb_adjust_room` changes only IP packets, so nothing can take a shim off. The kernel could not split a merged packet of an unknown type
either, and a tunnel has no EtherType.

Beside its size, the option has these advantages over an outer header:

- The packet keeps one TTL and one pair of ECN bits, so nothing is copied in or out, and traceroute sees each hop.
- The addresses stay in place, so the queues and the replay find the phone where they do today.
- Phones may not send IPv4 options already, so half of the guard exists.

Its costs: ports lie after the option; a stock Babel router ignores it, and forwards by the destination; and an IPv4 packet that has over 8 bytes of options of its own has no room for a detour.
Cards that offload checksums for plain IPv6 headers only were not tried.

**A wrong guess.** Merged UDP first failed in 5 of the 8 transfers without offloads, and in all 4 with an outer header, which looked like a limit of the helper. The trial had sent from the wrapping router itself, where such a packet has no
checksum offload to rely on. Packets that are forwarded all arrive. A router's own merged UDP may still meet this.

## The format

IPv4 uses option 158, and IPv6 option 0x1e, alone in a first Destination Options header. RFC 4727 sets both aside for experiments. Either way, four bytes of framing come first.

| Bytes | Field |
|---|---|
| 4 | Framing. In IPv4: type, length and two zeros. In IPv6: next header, length, type and length. |
| 1 | Flags: whether the router is an exit (1 bit), the path's label (2 bits), and [two more](../docs/wire.md#wrapped-packets). The rest are zero, and ignored. |
| 3 | A router, by the lasting part of its id: the exit, or else the phone's anchor |
| 4 | With a detour: the seqno and metric that the lost neighbour advertised for that router |
| 4 | The version of the phone's location, or 0 toward an exit |
| 16 | The hops that are left, each as the neighbour's number at the router that takes it. They shift by one at each hop, and 0 ends them. |

A packet has one option at most. A detour lengthens an exit's option, and its end shortens it again. A packet on a detour is never given a second one.
The option is taken off before a packet goes to a phone or to the kernel, so no firewall, NAT or ICMP error sees it. A packet that brings one from a phone or from the internet is dropped.

## The MTU

**Phones' MTU is the least of the mesh's, less 32.** The room for a detour must be there before the failure, or every full packet would meet "too big" at the very moment that the detour is for.
It is kept on every link, so that a connection's MTU does not change with its path.

On links of 1,500 bytes phones get 1,468, which costs a download 0.1% of its goodput (1,416 of 1,482 bytes in a frame, against 1,448 of 1,514). A mesh MTU of 1,532 gives them 1,500. An 802.11s radio allows that.
IPv6 needs 1,280, so a link of under 1,312 cannot carry every IPv6 packet on a detour, and one of under 1,288 not toward an exit.

The hub keeps the whole MTU. Only DHCP, advertisements and the clamp have the lower figure, so a longer packet still passes wherever it fits.

## What a packet costs

These are `bench/packet_cost.py`'s nanoseconds: the median and range of three runs of each in turns, of UDP at 160 and 1,400 bytes, on 32 cores under a load of 25 to 30.

| Path | Before | One border | Two borders |
|---|---|---|---|
| Mesh to mesh, IPv4 | 1,870 (1,759–1,978) | 1,797 (1,783–1,878) | 1,870 (1,782–2,148) |
| Mesh to mesh, IPv6 | 1,920 (1,720–7,972) | 1,911 (1,753–2,026) | 1,928 (1,689–2,102) |
| Mesh to mesh for the internet, IPv4 | 2,207 (2,155–2,415) | 2,150 (2,119–2,591) | 2,240 (2,174–2,534) |
| Mesh to mesh for the internet, IPv6 | 2,128 (2,053–2,430) | 2,265 (2,154–2,431) | 2,332 (2,126–2,495) |
| Mesh to phone, IPv4 | 2,245 (2,002–2,513) | 2,086 (2,064–2,384) | 2,132 (2,091–2,215) |
| Mesh to phone, IPv6 | 2,158 (1,990–2,332) | 2,154 (2,007–2,425) | 2,068 (2,005–2,340) |
| Mesh to uplink, IPv4 | 5,528 (4,602–5,655) | 4,826 (4,702–5,641) | 5,151 (4,980–5,871) |
| Mesh to uplink, IPv6 | 4,954 (4,839–5,087) | 5,044 (4,902–5,863) | 5,572 (5,134–6,149) |
| Phone to mesh, IPv4 | 2,642 (2,455–2,866) | 2,487 (2,429–2,900) | 2,627 (2,538–3,077) |
| Phone to mesh, IPv6 | 2,482 (2,355–2,731) | 2,419 (2,310–2,517) | 2,444 (2,363–2,854) |
| Phone to mesh for the internet, IPv4 | 2,882 (2,768–3,295) | 3,004 (2,961–3,456) | 3,536 (3,439–4,148) |
| Phone to mesh for the internet, IPv6 | 2,806 (2,725–3,142) | 3,068 (2,847–3,270) | 3,398 (3,261–3,794) |
| Uplink to mesh, IPv4 | 4,812 (4,767–12,679) | 4,927 (4,846–5,482) | 4,889 (4,696–5,578) |
| Uplink to mesh, IPv6 | 5,269 (4,573–14,398) | 4,690 (4,614–5,314) | 4,799 (4,674–5,244) |

A packet for the internet costs its phone's router 100 to 250 ns more for the flow's lookup, and about 400 more for the wrapping: a fifth in all. Routers on the way pay nothing that shows.
A border pays 300 to 500 ns to unwrap it. Other work spoilt one run of "before". TCP in IPv4 has a second lookup at the phone's router, which was not timed.

## What took some finding

| Problem | Answer | Others |
|---|---|---|
| Flows must pass to the next daemon, which may not open the old maps. | It sends a frame to the old `hub_out`, which fills in a phone's set. | Opening a map by its id needs `CAP_SYS_ADMIN`, and pinning needs a writable `bpffs`. A copy in the daemon would miss flows that begin while none runs. None was tried. |
| 0.4.0 kept no flows, and its active border need not be the preferred one. | A border reads conntrack at each start, which also serves for its own restarts. | Without it, the test of that switch fails. |
| A router on the way cannot know which border let in the packet that it finds too big. | The error follows the quoted packet's route to the phone's router. | By the default route, it meets another NAT. |
| A phone that waits for data sends nothing to answer with a reset. | Its router notes the far address and ports. The daemon sends a segment outside the window, and the phone's acknowledgement draws the reset. | Those 8 bytes are not in a handover, so a connection that has been silent since the roam is reset only when it next speaks. |
| Linux 6.1's verifier walked 1,254,000 instructions, against 238,000 before. 7.3's walked 19,000, and so gave no warning. | Mixing a zero that it cannot see into the parsed header let its states merge: 397,000. With 255 interfaces and the rest, it is now 565,000, and 245,000 for the largest program, of a limit of a million. | Hiding only the payload's offset gave 730,000, and a compiler barrier nothing. |

## Faults on real daemons

`test_exits.py` roams a phone at random among six routers, during restarts, cuts and providers' failures. Four connections last, and four more are opened for each fault. Long runs found three things:

- As a daemon took over, its new `access_in` gave a newcomer's packet to the old `hub_out`, which sent it by the default route. One datagram under another address ends a call. It is now dropped.
- A phone that came back to a router got its closed connections back as open ones, for two hours. A complete handover now ends them.
- **Still open:** at about one new flow a second, a phone's set overflows within a few minutes, and a fault then moves the calls that found no room. After those fixes, all four runs at full pace broke one, after 80 to 220 s.
  With 3 s between faults, one run held all its connections through 94 roams in 605 s.
