"""A network that lies behind only one of several borders."""

import pytest

from rig import POOL, Network, Transfer
from rig.providers import Providers

OFFICE = "192.168.7.2"


@pytest.mark.parametrize("inbound", [False, True], ids=["to_it", "from_it"])
@pytest.mark.parametrize("preference", [200, pytest.param(100, marks=pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="an exit is chosen with no regard to the destination"))])
def test_a_network_behind_one_border_works_for_a_phone_beside_another(net: Network, preference: int,
                                                                      inbound: bool) -> None:
    district, office = Providers(net), net.node("office")
    border = district.borders[1]
    net.wire(border, "lan0", office, "eth0")
    border.run("ip address add 192.168.7.1/24 dev lan0")
    border.sysctl("net.ipv4.conf.lan0.forwarding", 1)
    office.run(f"ip address add {OFFICE}/24 dev eth0")
    office.run(f"ip route add {POOL} via 192.168.7.1")
    border.settings.update(open_prefixes=["192.168.7.0/24"], inbound_from=["lan0"],
                           uplink_preference=preference)
    net.start(*district.routers)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, border if preference > 100 else district.borders[0])
    with Transfer(phone, phone.address, office) if inbound else Transfer(office, OFFICE, phone) as transfer:
        transfer.wait_for_progress("the start")
