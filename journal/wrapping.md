# One wrapping, and its MTU

**The problem.** Three planned parts must send a phone's packet somewhere that its destination does not say: to the border where its connection began, round a
failed link by a path that was ready beforehand, and by one of a few labelled paths. Three encapsulations would mean three MTUs and three guards. The one
wrapping must cross radios, cables and tunnels that carry bare IP packets, and be put on and taken off in BPF on Linux 6.1, merged (GSO) packets included.

**Decision: an option in the packet's own IP header,** of 8 bytes for an exit or a label, and 32 with a detour. Nothing uses it yet.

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
| 1 | Flags: whether the router is an exit (1 bit), and the path's label (2 bits). The rest are zero, and ignored. |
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

Until something is wrapped, phones keep the whole MTU.
