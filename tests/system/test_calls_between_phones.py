"""Two phones may call each other by their public addresses, as after STUN."""

import socket

from rig import Network, providers, wait_for
from rig.border import SERVER
from test_border import PUBLIC
from test_stray_answers import TwoBorders, wait_to_send
from test_tracking import seen_as


def test_a_call_goes_on_at_the_peers_own_border(net: Network) -> None:
    line = TwoBorders(net)
    peer = net.phone("peer", line.middle)
    line.server.sysctl("net.ipv4.ip_forward", 1)
    peer.lease(renew=True)
    wait_for("the peer's exit", lambda: providers.seen_as(line.server, peer) == PUBLIC)
    near, far, stun = (node.socket(kind=socket.SOCK_DGRAM) for node in [line.phone, peer, line.server])
    with near, far, stun:
        stun.bind((SERVER, 0))
        own, peers = ((address, wait_for("a public port", lambda: seen_as(end, stun)[1]))
                      for end, address in [(near, "198.51.100.3"), (far, PUBLIC)])
        wait_to_send(1, stun, near, own)
        far.sendto(b"", own)
        wait_to_send(2, near, far, peers)
        line.phone.roam(line.last)
        wait_to_send(3, near, far, peers)
