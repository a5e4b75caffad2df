"""A router hears of the trouble that its own packets meet before they have left it."""

import contextlib
import socket

import pytest

from rig import Network, wait_for
from rig.border import SERVER, SERVER6
from rig.providers import Providers, connect, family_of


@pytest.mark.parametrize("address, length", [(SERVER, 1472), (SERVER6, 1452)])
def test_a_routers_own_full_datagrams_learn_to_leave_room_for_the_wrapping(net: Network, address: str,
                                                                           length: int) -> None:
    district = Providers(net)
    district.start()
    near, far = (node.socket(family_of(address), socket.SOCK_DGRAM)
                 for node in [district.lamps[0], district.server])

    def arrives() -> bool:
        with contextlib.suppress(OSError):
            near.send(bytes(length))
            return len(far.recv(2000)) == length
        return False

    with near, far:
        far.bind((address, 0))
        far.settimeout(0.2)
        near.connect(far.getsockname())
        wait_for("a full datagram to arrive", arrives, 5)


@pytest.mark.long
def test_a_routers_own_connection_is_ended_when_its_exit_is_lost(net: Network) -> None:
    district = Providers(net)
    district.start()
    near, far = connect(district.server, SERVER, district.lamps[0])
    with near, far:
        net.cut_off(district.borders[0])
        near.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in [(socket.TCP_KEEPCNT, 100), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPIDLE, 1)]:
            near.setsockopt(socket.IPPROTO_TCP, option, value)
        near.settimeout(43)
        with pytest.raises(ConnectionResetError):
            near.recv(1)
