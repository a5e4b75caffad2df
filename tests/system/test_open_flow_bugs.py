"""Flows that hang or are dropped for longer than is promised."""

import select
import time

import pytest

from rig import GATEWAY, POOL, Network, wait_for
from rig.border import SERVER, add_border, add_internet, open_uplink
from rig.open_bug import open_bug, the_bug
from rig.providers import Providers, connect
from test_forgotten_connections import lose_power
from test_guards_fail_closed import heard
from test_public_ports import bound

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


@pytest.mark.long
@open_bug("the border goes on naming the station that first sent from the address")
def test_a_phone_from_beyond_a_split_is_reached_at_an_address_that_a_squatter_has_used(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server)
    open_uplink(border, SERVER)
    server.run(f"ip route add {POOL} via 198.51.100.1")
    lamp, home = net.router("lamp"), net.router("home")
    net.link(border, lamp)
    split = net.link(lamp, home)
    net.start(border, lamp, home)
    split.cut()
    wait_for("the split", lambda: home.number("routers") == 1 and border.number("routers") == 2)
    phone, squatter = net.phone("phone", home), net.phone("squatter", lamp)
    squatter.run(f"ip address add {phone.lease(renew=True)}/14 dev wlan0")
    squatter.run(f"ip route add default via {GATEWAY}")
    squatter.wait_to_ping(SERVER)
    squatter.leave()
    time.sleep(12)
    phone.roam(lamp)
    phone.wait_to_ping(SERVER)
    with bound(phone, port=5000) as near, bound(server, SERVER) as far:
        def reached() -> bool:
            far.sendto(b"hello", (phone.address, 5000))
            return heard(near, 0.5)

        with the_bug():
            wait_for("a datagram to come in", reached, 12)
