"""A crowd whose way to the nearest border is full opens connections by the next too.

    near - quay - lamp - far
"""

import contextlib
import socket

import pytest

from rig import Network, Phone, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.providers import Call, connect
from rig.waiting import repeating

NEAR, FAR = "198.51.100.1", "198.51.100.3"


@pytest.mark.parametrize("narrow", ["link", "provider", "shared-provider"])
def test_new_connections_use_a_farther_border_only_while_the_way_from_the_nearest_is_full(
        net: Network, narrow: str) -> None:
    server = add_internet(net)
    near, far = add_border(net, server, "near", 1), add_border(net, server, "far", 3)
    quay, lamp = net.router("quay", True), net.router("lamp")
    net.radio(near, quay)
    net.link(quay, lamp)
    net.link(lamp, far)
    node, interface = (net.air, "ch-quay") if narrow == "link" else (server, "near")
    node.run(f"tc qdisc add dev {interface} root tbf rate {2000 if narrow == 'link' else 500}kbit "
             "burst 8k latency 100ms")
    if narrow == "shared-provider":
        near.settings.update(uplink_kbps=500)
    net.start(near, quay, lamp, far)
    phones = [net.phone(f"p{number}", quay) for number in range(8)]
    for phone in phones:
        phone.lease()
        phone.wait_to_ping(SERVER)

    def exit_of_new_connection(phone: Phone) -> str:
        ours, theirs = connect(server, SERVER, phone)
        with ours, theirs:
            return str(theirs.getpeername()[0])

    def exits() -> set[str]:
        return {exit_of_new_connection(phone) for phone in phones}

    def some_go_far() -> bool:
        return any(exit_of_new_connection(phone) == FAR for phone in phones)

    wait_for("an unloaded district to use the nearest border", lambda: exits() == {NEAR})
    wait_for("a scout", lambda: exits() and quay.number("exits.scouts"))
    holds_for("the nearest border alone", lambda: exits() == {NEAR}, 1)

    with contextlib.closing(Call(server, SERVER, phones[0])) as stream:
        def download() -> None:
            for _ in range(5):
                with contextlib.suppress(BlockingIOError):
                    stream.far.send(bytes(1200))

        with repeating(download, 0.01):
            wait_for("connections by the far border", some_go_far)
            for phone in phones:
                with phone.socket(kind=socket.SOCK_DGRAM) as call, \
                        server.socket(kind=socket.SOCK_DGRAM) as peer:
                    peer.bind((SERVER, 0))
                    peer.settimeout(5)
                    call.sendto(b"hello", peer.getsockname())
                    assert peer.recvfrom(9)[1][0] == NEAR
            far.reload(uplink_preference=50)
            wait_for("the preference to rule", lambda: exits() == {NEAR})
            far.reload(uplink_preference=100)
            wait_for("the far border again", some_go_far)
    wait_for("the nearest border again", lambda: exits() == {NEAR})
