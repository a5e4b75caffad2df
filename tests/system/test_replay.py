"""What is sent to a phone while it is off the air reaches it at its new router."""

import contextlib
import itertools
import json
import socket
import struct
import time

import pytest

from rig import Network, Phone, Router, wait_for
from rig.border import POOL6

SEGMENTS = 6
TCP_INFO_TOTAL_RETRANS = 100  # its offset in struct tcp_info


def street(net: Network) -> tuple[list[Router], Phone, Phone]:
    # At the usual pace some segments would still be queued at the roam, and might overtake the replayed ones.
    routers = net.line(3, ipv6=POOL6, link_kbps=1_000_000)
    net.start(*routers)
    sender, walker = net.phone("sender", routers[0]), net.phone("walker", routers[1])
    for phone in (sender, walker):
        phone.lease()
    sender.wait_to_ping(walker.address)
    return routers, sender, walker


def leave_checksums_to_hardware(net: Network) -> None:
    for node in net.nodes:
        for link in json.loads(node.run("ip -json link show type veth")):
            node.run(f"ethtool --offload {link['ifname']} tx on tso on gso on")


@pytest.mark.parametrize("family, offloads", [
    (socket.AF_INET, False), (socket.AF_INET6, True), (socket.AF_INET, True)])
def test_tcp_repeats_nothing_that_it_sent_while_the_phone_was_off_the_air(
        net: Network, family: int, offloads: bool) -> None:
    routers, sender, walker = street(net)
    if offloads:
        leave_checksums_to_hardware(net)
    address = sender.address if family == socket.AF_INET else sender.address6()
    if family == socket.AF_INET6:
        sender.wait_to_ping(walker.address6())
    # With a round trip of microseconds, a tail loss probe would go before any roam could end.
    sender.sysctl("net.ipv4.tcp_early_retrans", 0)
    # And on a busy machine the usual timeout of 200 ms could pass while the phone is being moved.
    way = walker.address if family == socket.AF_INET else f"{walker.address6()} via fe80::1"
    sender.run(f"ip route add {way} dev wlan0 rto_min 5s")
    with sender.socket(family) as listener:
        listener.bind((address, 0))
        listener.listen()
        with walker.inside():
            receiving = socket.create_connection(listener.getsockname()[:2], timeout=10)
        sending, _ = listener.accept()
    with sending, receiving, receiving.makefile("rb") as stream:
        sending.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def repeats() -> int:
            info = sending.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_TOTAL_RETRANS + 4)
            return int(struct.unpack_from("I", info, TCP_INFO_TOTAL_RETRANS)[0])

        # The sender first learns the path's MTU, so that the longest segments are the ones replayed.
        sending.sendall(bytes(1200 * SEGMENTS))
        stream.read(1200 * SEGMENTS)
        receiving.sendall(b"!")
        sending.recv(1)
        before_roams = repeats()
        waits = []
        for number, place in enumerate([2, 1, 2]):
            data = bytes([number]) * 1200 * SEGMENTS
            # No router knows of the move until the phone speaks.
            walker.associate(routers[place])
            sending.sendall(data)
            walker.ask_for_gateway()
            spoke = time.monotonic()
            assert stream.read(len(data)) == data
            waits.append(time.monotonic() - spoke)
            # Nothing is left unacknowledged for the next roam.
            receiving.sendall(b"!")
            sending.recv(1)
        assert repeats() == before_roams
    assert min(waits) < 0.2, "the usual timeout would have come first"
    assert routers[1].number("packets_replayed") > 0 and routers[2].number("packets_replayed") > 0


def acknowledgement(options: bytes, data: bytes = b"") -> bytes:
    return struct.pack("!HHIIBBHI", 5000, 5001, 1, 1, (20 + len(options)) << 2, 0x10, 1000, 0) + options + data


@pytest.mark.parametrize("timestamps", [b"", b"\x01\x01\x08\x0a" + bytes(8)], ids=["bare", "timestamps"])
def test_a_phone_that_has_just_arrived_reports_no_hole(net: Network, timestamps: bytes) -> None:
    routers, sender, walker = street(net)
    sack = timestamps + b"\x01\x01\x05\x0a" + bytes(8)
    hole, others = acknowledgement(sack), [acknowledgement(timestamps), acknowledgement(sack, b"upload")]
    places = itertools.cycle(routers[:0:-1])
    with sender.inside():
        listener = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
    with walker.inside():
        talker = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)

    def passes(segment: bytes, patience_s: float) -> bool:
        talker.sendto(segment, (sender.address, 0))
        listener.settimeout(patience_s)
        with contextlib.suppress(TimeoutError):
            while listener.recv(100)[20:] != segment:
                pass
            return True
        return False

    # A roam after which this test is too slow to see it shows nothing either way.
    def withheld_alone() -> bool:
        router = next(places)
        before = router.number("kernel_hole_before_replay")
        walker.associate(router)
        walker.ask_for_gateway()
        assert any(passes(others[0], 0.01) for _ in range(1000))
        assert passes(others[1], 5)
        return not passes(hole, 0.5) and router.number("kernel_hole_before_replay") == before + 1

    with listener, talker:
        wait_for("a report to be withheld", withheld_alone)
        assert passes(hole, 5)
