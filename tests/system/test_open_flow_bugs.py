"""Flows that hang or are dropped for longer than is promised."""

import select
import time

import pytest

from rig import Network
from rig.border import SERVER
from rig.open_bug import open_bug, the_bug
from rig.providers import Providers, connect
from test_forgotten_connections import lose_power

HANG_S = 40


@pytest.mark.long
@open_bug("the wait begins at the first router that sees the connection, and that one has not just booted")
def test_a_hang_ends_in_time_though_its_phone_leaves_a_rebooted_border_before_it_sends(net: Network) -> None:
    district = Providers(net)
    border = district.borders[0]
    phone = district.start()
    phone.pin_gateway()
    phone.roam(border)
    district.wait_for_exit(phone, border)
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        district.server.run(f"ip route add blackhole {district.public_address(border)}")
        border.kill()
        border.run(*border.program, "--config", border.configure(), "--clean")
        began = time.monotonic()
        near.send(b"unanswered")
        time.sleep(7)  # TCP's next try is at 13 s.
        phone.leave()
        lose_power(border)  # and gets it back
        phone.roam(district.lamps[1])
        phone.wait_to_ping(SERVER)
        assert select.select([near], [], [], 120)[0]
        with the_bug():
            assert time.monotonic() - began < HANG_S
