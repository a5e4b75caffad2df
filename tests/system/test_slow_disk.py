"""A neighbour's disk stands in for a slow one."""

import time

from rig import Network, wait_for
from rig.station import ACK, DISCOVER, REQUEST, Station
from rig.tracing import traced


def test_a_phone_that_reconnects_at_a_slow_disk_is_answered_in_five_seconds(net: Network) -> None:
    slow, first = routers = net.line(2)
    net.start(*routers)
    phone, file = net.phone("phone", first), slow.folder / "state/leases"
    earlier, later = stations = [Station(phone, f"02:00:00:00:40:0{number}") for number in range(2)]
    addresses = [station.ask(DISCOVER).address for station in stations]
    phone.associate(slow)
    with traced(slow, "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=2600ms"):
        size, start = file.stat().st_size, time.monotonic()
        earlier.send_dhcp(REQUEST, addresses[0])
        wait_for("the write", lambda: file.stat().st_size != size)
        assert later.ask(REQUEST, addresses[1]).kind == ACK
        assert time.monotonic() - start < 5
