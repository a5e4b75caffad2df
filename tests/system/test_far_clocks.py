"""A router whose disk has a clock that is far ahead."""

import struct
import zlib

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.station import ACK, REQUEST, Station
from test_changes_of_key import revoke
from test_stolen_router import Operator

CLOCKS_ENTRY = 3


def restart_with_entry(router: Router, file: str, content: bytes) -> None:
    router.stop()
    entry = bytes([0xa7, len(content)]) + content
    with open(router.folder / "state" / file, "ab") as log:
        log.write(entry + struct.pack("!I", zlib.crc32(entry)))
    router.start()


@pytest.mark.parametrize("stamp", [0xf000_0000 - 20, 0xe000_0000 - 20], ids=hex)
def test_leases_go_on_beside_it_and_after_its_revocation(net: Network, stamp: int) -> None:
    desk, other, odd = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)

    def lease(number: int) -> None:
        station = Station(net.phone(f"phone{number}", desk), f"02:00:00:00:40:0{number}")
        assert station.ask(REQUEST, f"100.64.7.{number}").kind == ACK
        wait_for("the lease to spread", lambda: other.number("leases") == number)

    lease(1)
    restart_with_entry(odd, "leases", struct.pack("!II", CLOCKS_ENTRY, stamp))
    net.settle(*routers)
    holds_for("the time in which that clock passes its bound", lambda: other.number("leases") == 1, 6)
    lease(2)
    revoke(operator, odd, desk, other)
    odd.kill()
    desk.stop()
    net.start(desk)
    net.settle(desk, other)
    lease(3)
