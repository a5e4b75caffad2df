"""A network that lies behind only one of several borders."""

import contextlib
import select

import pytest

from rig import POOL, Network, Node, Router, Transfer, wait_for
from rig.border import POOL6
from rig.open_bug import open_bug, the_bug
from rig.providers import Connections, Providers, calling, connect

OFFICE, OFFICE6 = "192.168.7.2", "fd00:7::2"


def add_office(net: Network, border: Router, name: str = "office") -> Node:
    office = net.node(name)
    net.wire(border, "lan0", office, "eth0")
    border.run("ip address add 192.168.7.1/24 dev lan0")
    border.run("ip address add fd00:7::1/64 dev lan0 nodad")
    border.sysctl("net.ipv4.conf.lan0.forwarding", 1)
    office.run(f"ip address add {OFFICE}/24 dev eth0")
    office.run(f"ip address add {OFFICE6}/64 dev eth0 nodad")
    office.run(f"ip route add {POOL} via 192.168.7.1")
    office.run(f"ip route add {POOL6} via fd00:7::1")
    return office


@pytest.mark.parametrize("inbound", [False, True], ids=["to_it", "from_it"])
@pytest.mark.parametrize("preference", [200, 100])
def test_a_network_behind_one_border_works_for_a_phone_beside_another(net: Network, preference: int,
                                                                      inbound: bool) -> None:
    district = Providers(net)
    border = district.borders[1]
    office = add_office(net, border)
    border.settings.update(open_prefixes=["192.168.7.0/24"], inbound_from=["lan0"],
                           uplink_preference=preference)
    net.start(*district.routers)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, border if preference > 100 else district.borders[0])
    office.wait_to_ping(phone.address) if inbound else phone.wait_to_ping(OFFICE)
    with Transfer(phone, phone.address, office) if inbound else Transfer(office, OFFICE, phone) as transfer:
        transfer.wait_for_progress("the start")


def test_connections_to_a_spare_borders_network_outlast_roams_and_restarts(net: Network) -> None:
    """Every border opens the network, as it does a portal's, but only one has a route to it."""
    district = Providers(net)
    spare = district.borders[1]
    for border in district.borders:
        border.settings.update(open_prefixes=["192.168.0.0/16", OFFICE6])
    phone = district.start()
    spare.reload(uplink_preference=50)
    office = add_office(net, spare)
    with contextlib.ExitStack() as stack:
        made = Connections([])
        for address in [OFFICE, OFFICE6]:
            phone.wait_to_ping(address)
            made.each.append(stack.enter_context(calling(office, address, phone)))
            made.each.append(stack.enter_context(Transfer(office, address, phone)))
        for router in [district.borders[0], spare, district.lamps[2]]:
            phone.roam(router)
            made.wait_for_progress(f"a roam to {router.name}")
        for router in [spare, district.lamps[2]]:
            router.stop()
            net.start(router)
            made.wait_for_progress(f"a restart of {router.name}")


def test_an_untranslated_connection_to_a_public_network_outlasts_its_borders_restart(net: Network) -> None:
    district = Providers(net)
    border, host = district.borders[1], "2001:db8:77::2"
    office = add_office(net, border)
    border.run("ip address add 2001:db8:77::1/64 dev lan0 nodad")
    office.run(f"ip address add {host}/64 dev eth0 nodad")
    border.settings.update(open_prefixes=[host])
    phone = district.start()
    phone.wait_to_ping(host)
    with Transfer(office, host, phone) as download:
        border.stop()
        district.wait_for_exit(district.lamps[1], district.borders[0], district.borders[2])
        net.start(border)
        download.wait_for_progress("the restart")


@pytest.mark.parametrize("address", [OFFICE, pytest.param(OFFICE6, marks=open_bug("it is in no set"))])
def test_a_connection_to_a_network_of_two_borders_keeps_its_exit(net: Network, address: str) -> None:
    district = Providers(net)
    first, second = district.borders[:2]
    office, twin = add_office(net, first), add_office(net, second, "twin")
    for border in [first, second]:
        border.settings.update(open_prefixes=["192.168.7.0/24", "fd00:7::/64"])
    second.settings.update(uplink_preference=50)
    net.start(*district.routers)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    phone.address6()

    def reaches(host: Node) -> bool:
        with contextlib.suppress(OSError):
            for end in connect(host, address, phone):
                end.close()
            return True
        return False

    wait_for("the first border's network", lambda: reaches(office))
    near, far = connect(office, address, phone)
    with near, far:
        second.reload(uplink_preference=200)
        wait_for("the second border's network", lambda: reaches(twin))
        for router in [second, district.lamps[2], district.lamps[0]]:
            near.send(b"?")
            with the_bug():
                assert select.select([near, far], [], [], 10)[0] == [far] and far.recv(1)
            phone.roam(router)
