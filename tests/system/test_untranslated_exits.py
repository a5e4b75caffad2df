"""Connections that leave with the phone's own address, in a district with several borders."""

import time

from rig import POOL, Network, Router, Transfer, wait_for
from rig.border import SERVER, wait_for_state
from rig.providers import Providers, connect, seen_as


def route_pool_to(district: Providers, border: Router) -> None:
    border.settings["nat"] = False
    district.server.run(f"ip route add {POOL} via {district.public_address(border)}")


def exit_of(router: Router) -> str:
    chosen = router.ctl("status")["exit_ipv4"]
    return str(chosen["name"]) if chosen else ""


def test_an_untranslated_connection_does_not_move_to_a_border_with_nat(net: Network) -> None:
    district = Providers(net)
    routed = district.borders[0]
    route_pool_to(district, routed)
    net.start(*district.routers)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    wait_for("a way out with no NAT", lambda: seen_as(district.server, phone) == phone.address)
    with Transfer(district.server, SERVER, phone) as download:
        district.set_provider(routed, up=False)
        district.wait_for_exit(phone, *district.borders[1:])
        district.set_provider(routed, up=True)
        download.wait_for_progress("the provider's return")
        district.lamps[0].kill()
        net.cut_off(district.lamps[0])
        phone.roam(district.lamps[1])
        download.wait_for_progress("a roam from a dead router")


def test_a_connection_outlives_a_time_in_which_its_border_saw_only_the_answers(net: Network) -> None:
    district = Providers(net, nat=False)
    routed = district.borders[0]
    route_pool_to(district, routed)
    net.start(*district.routers)
    wait_for_state(routed, "ipv4_only")
    phone = net.phone("phone", district.lamps[1])
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        with routed.paused():
            wait_for("another exit", lambda: exit_of(district.lamps[1]) == district.borders[1].name)
            near.sendall(bytes(5000))
            assert far.recv(1)
            time.sleep(1)  # After this, the phone repeats only the first segment.
        far.send(b"!")
        assert near.recv(1) == b"!"
