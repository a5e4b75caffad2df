"""A router's kernel answers a flow that goes one way, so that no daemon need check its link."""

import socket

import pytest

from rig import Capture, Network, wait_for
from rig.border import POOL6
from test_guards_fail_closed import served_phone

KEEPALIVE = bytes([0x88, 0xb5])


@pytest.mark.parametrize("offloads", ["off", "on"])
@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_INET6], ids=["ipv4", "ipv6"])
def test_a_one_way_flow_draws_keepalives_and_arrives_whole(net: Network, family: int, offloads: str) -> None:
    near, far = net.line(2, ipv6=POOL6, link_kbps=1_000_000)
    net.start(near, far)
    sender, receiver = served_phone(net, near), served_phone(net, far)
    # The checksum is then still to be finished when a packet is copied.
    for node, interface in [(sender, "wlan0"), (near, "to-r1"), (far, "to-r0")]:
        node.run(f"ethtool --offload {interface} tx {offloads}")
    address = receiver.address if family == socket.AF_INET else receiver.address6()
    sender.wait_to_ping(address)
    payload = bytes(range(250)) * 4
    link = Capture(near, "to-r1")
    with sender.socket(family, socket.SOCK_DGRAM) as out, receiver.socket(family, socket.SOCK_DGRAM) as sink:
        sink.bind((address, 0))
        sink.settimeout(30)

        def keepalives() -> list[bytes]:
            for _ in range(20):
                out.sendto(payload, sink.getsockname())
                assert sink.recv(2000) == payload
            # A probe draws one too, which holds the start of that probe.
            return [frame.data for frame in link.received()
                    if frame.data[12:14] == KEEPALIVE and socket.inet_pton(family, address) in frame.data]

        keepalive = wait_for("a keepalive", keepalives)[0]
    packet = next(frame.data for frame in link.frames() if payload in frame.data)
    assert len(keepalive) == 64
    assert keepalive[:12] == packet[6:12] + packet[:6]
