"""A border with a lower preference passes phones' packets on, whatever routes it has for itself."""

import pytest

from rig import Network
from rig.border import POOL6, SERVER6, add_border, add_internet, wait_for_state
from test_beside_other_settings import PUBLIC6, ip
from test_guards_fail_closed import served_phone
from test_way_out import add_office


@pytest.mark.parametrize("suppressed", [False, True])
def test_ipv6_crosses_a_spare_border_with_a_default_route_on_its_lan(net: Network, suppressed: bool) -> None:
    server = add_internet(net)
    ip(server, f"address add {PUBLIC6} dev lo")
    main = add_border(net, server, "main", 1, uplink_preference=200, ipv6=POOL6)
    spare = add_border(net, server, "spare", 3, uplink_preference=100, ipv6=POOL6)
    lamp = net.router("lamp", ipv6=POOL6)
    net.link(main, spare)
    net.link(spare, lamp)
    add_office(net, spare)
    ip(spare, "-6 route replace default via fd07::1", f"route add default via {SERVER6} table 7",
       f"-6 rule add from {POOL6} lookup 7 priority 20000")
    if suppressed:
        ip(spare, "-6 rule add lookup main suppress_prefixlength 0 priority 100")
    ip(server, f"route replace {POOL6} via 2001:db8:ffff::1")
    net.start(main, spare, lamp)
    wait_for_state(main)
    served_phone(net, lamp).wait_to_ping(PUBLIC6, 15)
