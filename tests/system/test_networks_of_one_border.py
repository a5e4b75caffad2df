"""A network that lies behind only one of several borders."""

import contextlib
import select

import pytest

from rig import POOL, Network, Node, Router, Transfer, holds_for, wait_for
from rig.border import POOL6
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


class TwoOffices:
    """Two borders of three have a network with the same addresses, and the first is chosen for it."""

    def __init__(self, net: Network, address: str) -> None:
        self.district, self.address = Providers(net), address
        self.first, self.second = self.district.borders[:2]
        self.office, self.twin = add_office(net, self.first), add_office(net, self.second, "twin")
        for border in [self.first, self.second]:
            border.settings.update(open_prefixes=["192.168.7.0/24", "fd00:7::/64"])
        self.second.settings.update(uplink_preference=50)
        net.start(*self.district.routers)
        self.phone = net.phone("phone", self.district.lamps[0])
        self.phone.lease(renew=True)
        self.phone.address6()
        self.wait_to_reach(self.office)

    def wait_to_reach(self, host: Node) -> None:
        def reaches() -> bool:
            with contextlib.suppress(OSError):
                for end in connect(host, self.address, self.phone):
                    end.close()
                return True
            return False

        wait_for(f"new connections to reach {host.name}", reaches)


@pytest.mark.parametrize("address", [OFFICE, OFFICE6])
def test_a_connection_to_a_network_of_two_borders_keeps_its_exit(net: Network, address: str) -> None:
    two = TwoOffices(net, address)
    near, far = connect(two.office, address, two.phone)
    with near, far:
        two.second.reload(uplink_preference=200)
        two.wait_to_reach(two.twin)
        for router in [two.second, two.district.lamps[2], two.district.lamps[0]]:
            near.send(b"?")
            assert select.select([near, far], [], [], 10)[0] == [far] and far.recv(1)
            two.phone.roam(router)


def test_a_call_to_a_network_of_two_borders_keeps_its_exit(net: Network) -> None:
    two = TwoOffices(net, OFFICE)
    with calling(two.office, OFFICE, two.phone) as call:
        call.wait_for_progress("the start")
        two.second.reload(uplink_preference=200)
        two.wait_to_reach(two.twin)
        holds_for("no other host refuses it", lambda: not call.error, 20)


def test_a_connection_to_a_network_of_two_borders_waits_while_its_own_lacks_it(net: Network) -> None:
    two = TwoOffices(net, OFFICE)
    near, far = connect(two.office, OFFICE, two.phone)
    with near, far:
        two.first.run("ip link set lan0 down")
        two.wait_to_reach(two.twin)
        near.send(b"?")
        assert not select.select([near], [], [], 28)[0]
