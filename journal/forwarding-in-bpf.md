# Forwarding in BPF, from end to end

**The problem.** In 0.4.0 a guard asked the kernel where a phone's packet would go, and then let the kernel decide again, knowing more: marks, throw routes, suppressed
routes, flow tables. Each difference was a hole or an outage. Nine known issues and 14 fixed bugs were of this kind, and the code that predicted had grown to
covering rules, a list of others' throw routes, fake multicast frames and priority tags. The way out also lay in a kernel route, so Babel held its updates until the routing lock was free.

**Decision.** The programs hold every route, and redirect. The kernel gets a phone's packet only if it is for the router, or at a border, by the hub.

| Option | Why not |
|---|---|
| More prediction | No lookup can see a mark that a firewall has yet to set. |
| A VRF | It is a routing rule, which earlier rules override. |
| A namespace of the daemon's own | The radios and hostapd would have to move into it. |
| BPF for the common packet, and the kernel for errors and fragments | A 22-line trial of this passed 14 of 24 failing cases. But a phone chooses its TTL and its length, so it could always choose the kernel's path, and errors would still follow others' rules. |

Only the last was tried.

## What a packet costs

`bench/packet_cost.py` puts frames on a cable to a real router, and times the call that sends them. These are nanoseconds for each packet, with the median and range of
four runs of each version in turns, at 160 and 1,400 bytes. The machine was a 32-core virtual one under a load of 40 to 80, with Linux 7.3 and br_netfilter. Each figure includes the veth that the packet leaves by.

| Path | 0.4.0, IPv4 | Now | 0.4.0, IPv6 | Now |
|---|---|---|---|---|
| Phone to mesh | 4,910 (4,584–5,201) | 2,351 (2,248–2,419) | 4,169 (4,038–4,320) | 2,268 (2,163–2,332) |
| Mesh to mesh | 2,990 (2,790–3,174) | 1,710 (1,676–1,899) | 3,138 (2,962–3,364) | 1,692 (1,625–1,885) |
| Mesh to phone | 3,882 (3,671–4,414) | 2,014 (1,837–2,243) | 3,933 (3,753–4,433) | 1,958 (1,848–2,197) |
| Border, inward | 4,424 (4,065–5,060) | 4,271 (4,015–4,908) | 4,114 (3,825–4,616) | 4,111 (3,886–4,259) |
| Border, outward, to one host | 3,940 (3,730–4,074) | 3,924 (3,790–4,274) | 4,406 (3,956–4,980) | 3,988 (3,862–4,472) |
| Border, outward, to 4,096 hosts in turn | 4,296 (4,149–4,503) | **4,626** (4,297–5,256) | 4,668 (4,115–5,506) | **5,015** (4,775–5,846) |

A lamppost's cost has about halved, and a border's is level. The miss is the last row: the first packet to a host in 67 ms costs a border 7 or 8% more.

The border first got dearer, by the second trip through the receive queue and by [its new table](../docs/border.md). What each change gained alone, outward to one host, in medians:

| Change | IPv4 | IPv6 | |
|---|---|---|---|
| As first built, against 0.4.0 | +556 | +661 | |
| Established packets leave the chains at once, and only ICMP meets the checks' rules | −362 | −165 | Kept |
| The guard's lookup stands for 67 ms | −269 | −584 | Kept. It takes 10 kB. |
| In its place, no lookup | −358 | −716 | A flushed firewall would open the border's LAN. |
| In its place, a lookup in the main table alone | −292 | −317 | It would miss the border's own local ranges. |

The rows are from three sets of runs, in which one version's median moved by up to 200 ns. The verifier walks about 9,400 instructions for all the programs, against 8,800 before.

## Errors and fragments

Every snag goes to `hub_out`, so that this code is in one program and not three. A TTL of 0 says that the packet is out of hops, since the kernel never sends one.
The same detour lets a new daemon's `mesh_in` forward by the old daemon's routes during a restart. The MTU is read from the device by `bpf_check_mtu`, for packets of over 1,280 bytes, so
it is right while no daemon runs. A copy in each hop would not be.

No helper makes a new packet or finishes a checksum, so these took some finding:

- **A packet may have left its checksum to the hardware,** as every merged one has. The card would then write into the middle of the error. The kernel forgets that debt
  only when the start of the summed data is pulled off, so the program grows the frame, takes 256 bytes from its front, and then writes the error.
- **Whether a checksum is unfinished** cannot be read. But `bpf_l4_csum_replace` leaves such a one alone, so the program tries it.
- **A fragment** is a clone of all that is left, whose header states a shorter length. `hub_out` cuts every frame to its stated length anyway, since a tunnel must not carry Ethernet's padding.
- **Merged TCP that may be fragmented** gets shorter segments: adding room lowers the segment size, and removing it with `FIXED_GSO` does not raise it.
- **Multipoint GRE** leaves its outer headers on, and no helper takes them off. A redirect to the same interface's ingress does.

`test_errors_and_fragments.py` passes on 7.3, and its cases with offloads on Debian's 6.1. Big-endian MIPS makes good errors too.

**Chained packets** (`rx-gro-list`) each keep their own header, out of a program's reach. Pulling them into one buffer is reported to crash kernels from before late 2024, so that was not tried.
The daemon turns the offload off.

## What was given up

- A lamppost's firewall no longer sees phones.
- Packets that are no phone's still follow kernel routes, which may be late. Babel no longer waits for those, so such packets can loop while a driver holds the lock.
- **A guard that is removed while no daemon runs stays off.** A `tcx` link would outlive `tc qdisc delete`. But it needs Linux 6.6, so Debian 12 and OpenWrt 23.05 would need the filters as well, and 0.4.0
  could not remove it: after a step back, it would go on forwarding by dead tables. Instead a routing rule keeps the kernel from forwarding for phones. The router's own ports stay open.

## A wrong guess

`test_a_neighbour_that_returns_with_another_mac_address_is_reached` failed 3 runs of 4 on Debian's 6.1 under qemu, which looked like a difference in that kernel's neighbour handling. The test raced. It flushed
the interface's addresses, the slow kernel then added its own link-local one, and the daemon rightly used that. With `addrgenmode none` first, it passed 4 of 4.

## What each program does besides

| Program | Its other jobs |
|---|---|
| `access_in`, `port_in` | The guards. They keep ARP, DHCP and neighbour discovery from the kernel's stack. `port_in` takes IPv6 fragments past the bridge, where `br_netfilter` would join them. `access_in` answers for the gateway while the daemon is away, and drops a phone's reports of a hole just after a roam. |
| `mesh_port_in` | Does for fragments what `port_in` does, on the ports of a mesh interface that is a bridge |
| `mesh_in` | Guards the router's own addresses. Notes when each neighbour was last heard, and the MAC address of each Babel packet's sender, which the daemon takes if that very packet is authentic and fresh. It leaves alone the frames of a VLAN or macvlan on the same cable. |
| `mesh_out` | Picks the queue, and wakes the daemon if the neighbour has gone quiet. Raises a TTL of 32 or more to 254, once, as the packet enters the mesh. |
| `hub_out` | Makes errors and fragments. Gives the daemon a copy of each packet whose exit it had to guess: up to 500 a second for each of 64 groups of phones. |
| `lan_in` | On a border, takes answers to phones from an interface that does not forward. |
| `copy_access` | Picks the frames that the daemon sees: ARP, DHCP, neighbour discovery, and the first 64 bytes of a frame whose sender has no host route here. |
| `copy_delivered` | Picks the frames that the daemon keeps for a replay, and notes when each phone last sent a packet. |
| `copy_report` | Drops hostapd's messages while 100 are unread, so that hostapd never waits for a stalled daemon. The daemon then reads its list of stations again. |

| A packet that | Gets |
|---|---|
| Is out of hops | "Time exceeded" |
| Is longer than the MTU of its next interface | Fragmented, if it is IPv4, has no options and allows that. Otherwise "too big". |
| Is for the outside, while no way out is known | "Unreachable" |
| Is for an exit that has been lost for under 35 s | Dropped in silence |
| Is for one that has been lost for longer | A TCP reset, or else "port unreachable". A TCP connection that only waits is reset too, unless it has sent nothing since its phone came to this router or the daemon started. |
| Is for an address of the pool that has no route | Dropped in silence, since a roam may bring the route back |

Errors quote 128 bytes. Each of 64 groups of senders gets 100 a second, after a burst of 50.

A packet socket sends Babel's packets to a MAC address that the kernel does not have for the neighbour. So a challenge reaches the sender of a packet that may be a replay,
and phones' packets do not. Those frames do not pass the firewall's `output` chain.

The kernel's own routes are written by a second thread, since each change takes a lock that a driver may hold for long. While that waits, the routers' own packets keep their old way, and can loop.
Babel's have metric 2048. The default route has 2,000,000,000, so that a tunnel is not routed into itself.
