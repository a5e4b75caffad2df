"""What a daemon that falls behind has no room for."""

import socket

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, holds_for, wait_for
from rig.packets import arp_request


def test_frames_that_overflow_the_socket_are_counted(net: Network) -> None:
    router, neighbour = net.line(2)
    net.start(router, neighbour)
    crowd = Capture(net.phone("crowd", router))
    assert router.number("unread_access_frames") == 0
    with router.paused():
        for number in range(20_000):
            mac = f"02:00:00:00:00:{number % 200:02x}"
            crowd.send(GATEWAY_MAC, mac, *arp_request(mac, "0.0.0.0", GATEWAY))
    assert router.number("unread_access_frames") > 0


def test_only_mesh_packets_that_overflow_a_socket_are_counted(net: Network) -> None:
    router, neighbour = net.line(2)
    net.start(router, neighbour)
    holds_for("none is unread", lambda: router.number("unread_mesh_packets") == 0, 3)
    with router.paused(), neighbour.socket(socket.AF_INET6, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, neighbour.mesh[0].encode())
        sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, 0)
        for _ in range(20_000):
            sender.sendto(bytes(1000), ("ff02::1:6", 6696))
    wait_for("them to be counted", lambda: router.number("unread_mesh_packets") > 0)
