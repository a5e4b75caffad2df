"""A neighbour's disk stands in for a slow one."""

import time

import pytest

from rig import Network, wait_for
from rig.station import ACK, DISCOVER, REQUEST, Station
from rig.tracing import traced


@pytest.mark.alone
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


def test_a_phone_that_reconnects_among_hung_disks_is_told_its_time_left(net: Network) -> None:
    first, second = routers = net.line(2)
    net.start(*routers)
    station = Station(net.phone("phone", first), "02:00:00:00:40:01")
    lease = station.ask(DISCOVER)
    hang = ["-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=10000ms"]
    with traced(first, *hang), traced(second, *hang):
        reply = station.ask(REQUEST, lease.address)
    assert reply.kind == ACK and reply.lease_s < lease.lease_s
