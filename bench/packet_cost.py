#!/usr/bin/python3
"""What it costs a router to forward one packet, in nanoseconds. Run it as root:

    packet_cost.py [TREE [BORDERS]]

TREE is a built checkout, by default this one. With 2 BORDERS, packets for the internet are wrapped.
Frames are put on a cable to a real daemon's router. The kernel
handles each before the call that sent it returns, so the time of that call is the cost. That of a frame which
is not IP, and so is dropped as it arrives, is taken off.
"""

import contextlib
import itertools
import socket
import struct
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(sys.argv[1] if sys.argv[1:] else Path(__file__).parents[1]) / "tests/system"))

from rig import GATEWAY_MAC, Network, Node  # noqa: E402
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet  # noqa: E402
from rig.packets import _checksum, octets, udp_packet  # noqa: E402

BATCHES, FRAMES = 6000, 10
SOL_PACKET, PACKET_QDISC_BYPASS = 263, 20
NOT_IP = 0x88B6
WRAPS = sys.argv[2:] == ["2"]
Port = tuple[Node, str]


def mac_of(port: Port) -> str:
    return port[0].run(f"ip -brief link show {port[1]}").split()[2]


def received(port: Port) -> int:
    lines = port[0].run("cat /proc/net/dev").splitlines()
    return next(int(line.split()[2]) for line in lines if line.split()[0] == f"{port[1]}:")


def wrapped(packet: bytes, exit_id: str) -> bytes:
    """As on its way to the border whose id begins so."""
    wrapping = bytes.fromhex("01" + exit_id)
    if packet[0] >> 4 == 6:
        header = packet[:4] + struct.pack("!HB", len(packet) - 32, socket.IPPROTO_DSTOPTS) + packet[7:40]
        return header + bytes([packet[6], 0, 0x1E, 4]) + wrapping + packet[40:]
    start = struct.pack("!BBH", 0x47, packet[1], len(packet) + 8) + packet[4:10]
    rest = packet[12:20] + bytes([158, 8, 0, 0]) + wrapping
    return start + _checksum(start + rest) + rest + packet[20:]


def times_of(sender: Port, kinds: list[list[bytes]]) -> list[float]:
    """Of each kind, in turns, in the batch that one in 200 beats. Other work on the machine only adds time."""
    times: list[list[int]] = [[] for _ in kinds]
    rounds = [itertools.cycle(frames) for frames in kinds]
    with sender[0].socket(socket.AF_PACKET, socket.SOCK_RAW) as cable:
        cable.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, 1)
        cable.bind((sender[1], 0))
        for _ in range(BATCHES):
            for frames, record in zip(rounds, times):
                batch = list(itertools.islice(frames, FRAMES))
                start = time.perf_counter_ns()
                for frame in batch:
                    cable.send(frame)
                record.append(time.perf_counter_ns() - start)
    return [sorted(record)[BATCHES // 200] / FRAMES for record in times]


def cost(sender: Port, macs: tuple[str, str], ends: list[str], size: int, receiver: Port,
         exit_id: str) -> float:
    """`ends` has the source, and then the destinations, which take turns."""
    packets = [udp_packet(ends[0], destination, bytes(size)) for destination in ends[1:]]
    if exit_id:
        packets = [(kind, wrapped(packet, exit_id)) for kind, packet in packets]
    header = octets(macs[0]) + octets(macs[1])
    before = received(receiver)
    idle, busy = times_of(sender, [
        [header + struct.pack("!H", other or kind) + packet for kind, packet in packets]
        for other in [NOT_IP, None]])
    assert received(receiver) - before >= BATCHES * FRAMES, f"packets from {ends[0]} were lost"
    return busy - idle


def main(net: Network) -> None:
    settings = {"ipv6": POOL6, "link_kbps": 100_000_000}
    server = add_internet(net)
    others = [add_border(net, server, "other", 3, **settings)] if WRAPS else []
    border = add_border(net, server, "border", 1, **settings)
    lamp, far = net.line(2, 0, **settings)
    for router in [lamp, *others]:
        net.link(border, router)
    net.start(border, lamp, far, *others)
    time.sleep(3)  # for all to hear of each border
    named = border.ctl("status")["id"][:6] if WRAPS else ""
    near, away = phones = [net.phone(f"at-{router.name}", router) for router in [lamp, far]]
    for phone in phones:
        phone.lease()
        phone.address6()
        for address in [SERVER, SERVER6]:
            phone.wait_to_ping(address)
    families = [(SERVER, near.address, away.address, "198.51.100.1"),
                (SERVER6, near.address6(), away.address6(), away.address6())]
    west, east, air, provider = (border, "to-r0"), (far, "to-r0"), (net.air, "ap-r0"), (server, "border")
    inward, outward, uplink = (lamp, "to-border"), (lamp, "to-r1"), (border, "wan0")
    with contextlib.ExitStack() as stack:
        for router in [border, lamp, far, *others]:
            stack.enter_context(router.paused())
        # So that nothing is done with a frame once it has crossed the router.
        for node, name in [air, provider]:
            node.run(f"ip link set {name} nomaster")
        for address in [SERVER, SERVER6]:
            border.run(f"ip neighbour replace {address} dev wan0 lladdr 02:00:00:00:00:99")

        def measure(path: str, sender: Port, macs: tuple[str, str], ends: list[str], to: Port,
                    exit_id: str = "") -> None:
            costs = [cost(sender, macs, ends, size, to, exit_id) for size in [160, 1400]]
            print(f"{path},{6 if ':' in ends[0] else 4},{costs[0]:.0f},{costs[1]:.0f}", flush=True)

        def silence(port: Port) -> None:
            port[0].run(f"tc qdisc delete dev {port[1]} clsact")
            port[0].run(f"ip link set {port[1]} address 02:00:00:00:00:98")

        print("path,family,ns_160_bytes,ns_1400_bytes")
        # Each receiver is silenced only once it need no longer forward.
        from_west, from_east = (mac_of(inward), mac_of(west)), (mac_of(outward), mac_of(east))
        silence(east)
        for host, here, there, _ in families:
            measure("phone to mesh", air, (GATEWAY_MAC, near.mac), [here, there], east)
            measure("mesh to mesh", west, from_west, [host, there], east)
            measure("mesh to phone", east, from_east, [there, here], air)
        # The border's program still reads each of these frames, but leaves them as another host's.
        border.run("ip link set to-r0 address 02:00:00:00:00:97")
        for host, here, there, _ in families:
            measure("phone to mesh for the internet", air, (GATEWAY_MAC, near.mac), [here, host], west)
            measure("mesh to mesh for the internet", east, from_east, [there, host], west, named)
        border.run(f"ip link set to-r0 address {from_west[1]}")
        silence(inward)
        for host, _, there, outside in families:
            many = [f"2001:db8:aaaa::{each:x}" if ":" in host else f"203.0.{each // 256}.{each % 256}"
                    for each in range(4096)]
            measure("mesh to uplink", inward, from_west[::-1], [there, host], provider, named)
            measure("mesh to uplink for 4096 hosts", inward, from_west[::-1], [there, *many], provider, named)
            measure("uplink to mesh", provider, (mac_of(uplink), mac_of(provider)), [host, outside], inward)


with tempfile.TemporaryDirectory(dir="/tmp") as folder, contextlib.closing(Network(Path(folder))) as network:
    main(network)
