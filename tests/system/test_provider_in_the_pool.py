"""Carriers take their addresses from the same range as the usual pool."""

import pytest

from rig import GATEWAY, Network, Node, Router, Transfer
from rig.border import SERVER, wait_for_state
from test_beside_other_settings import ip, wait_for_looks
from test_border_firewall import assert_refused, on_both_kernels

VIA_GATEWAY = f"route add default via {GATEWAY} dev wan0"
UPLINKS = {
    "subnet": ["address add 100.90.1.2/10 dev wan0", VIA_GATEWAY],
    "host-route": ["address add 100.90.1.2/32 dev wan0", f"route add {GATEWAY} dev wan0", VIA_GATEWAY],
    "peer": [f"address add 100.90.1.2 peer {GATEWAY} dev wan0", VIA_GATEWAY],
    "onlink": ["address add 100.90.1.2/32 dev wan0", f"{VIA_GATEWAY} onlink"],
}


def behind_carrier(net: Network, gateway: str, access: bool = False) -> tuple[Node, Router, Router]:
    provider, lamp = net.node("provider"), net.router("lamp")
    border = net.router("border", access, uplink="wan0")
    net.link(border, lamp)
    net.wire(border, "wan0", provider, "eth0")
    ip(provider, f"address add {gateway} dev eth0", f"address add {SERVER}/32 dev lo")
    return provider, border, lamp


@pytest.mark.parametrize("when", ["before", "later"])
@pytest.mark.parametrize("form, access", [
    *[pytest.param(form, False, id=f"{form}-alone") for form in UPLINKS],
    *[pytest.param(form, True, id=f"{form}-with-phones") for form in UPLINKS if form != "onlink"]])
def test_a_provider_may_have_the_gateways_address(net: Network, form: str, when: str, access: bool) -> None:
    provider, border, lamp = behind_carrier(net, f"{GATEWAY}/10", access)
    if when == "later":
        net.start(border, lamp)
    ip(border, *UPLINKS[form])
    if when == "before":
        net.start(border, lamp)
    wait_for_state(border, timeout=15)
    phone = net.phone("phone", border if access else lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    for node in [provider, border]:
        ip(node, "-4 neighbour flush all")
        phone.wait_to_ping(SERVER, timeout=5)
    ip(provider, "neighbour flush dev eth0")
    border.wait_to_ping(SERVER, timeout=5)
    assert phone.pings(GATEWAY)


def test_an_onlink_route_by_the_gateways_address_is_refused_on_a_border_with_phones(net: Network) -> None:
    """It would go with the link, and the kernel takes no address of its own as `onlink`."""
    _, border, _ = behind_carrier(net, f"{GATEWAY}/10", access=True)
    ip(border, *UPLINKS["onlink"])
    assert_refused(border, f"add a route to {GATEWAY} by wan0, and leave onlink out")
    ip(border, "route delete default", f"route add {GATEWAY} dev wan0", VIA_GATEWAY)
    net.start(border)
    wait_for_state(border, timeout=15)


def test_the_route_by_a_provider_with_the_gateways_address_can_be_put_back(net: Network) -> None:
    _, border, _ = behind_carrier(net, f"{GATEWAY}/10")
    ip(border, *UPLINKS["onlink"])
    net.start(border)
    ip(border, "link set wan0 down", "link set wan0 up")
    wait_for_looks(border)
    assert border.attempt(f"ip {VIA_GATEWAY} onlink").returncode == 0
    wait_for_state(border, timeout=15)


@on_both_kernels
def test_phones_may_have_any_address_of_the_providers_subnet(net: Network, kernel: str) -> None:
    provider, border, lamp = behind_carrier(net, "100.65.0.1/16")
    ip(border, "address add 100.65.3.7/16 dev wan0", "route add default via 100.65.0.1",
       "address add 100.66.9.2/25 dev wan0",
       "route add broadcast 100.64.0.0 dev wan0 table local")  # as Linux before 5.14 does for a subnet there
    net.start(border, lamp)
    wait_for_state(border, timeout=15)
    # Any host's, the provider's, the border's own, and a subnet's broadcast address.
    for number, address in enumerate(["100.65.20.20", "100.65.0.1", "100.65.3.7", "100.66.9.127"]):
        phone = net.phone(f"phone{number}", lamp)
        assert phone.lease(wish=address) == address
        phone.wait_to_ping(SERVER, timeout=10)
        with Transfer(provider, SERVER, phone) as download:
            download.wait_for_progress(f"the start at {address}")
    assert border.pings("100.65.0.1") and provider.pings("100.65.3.7")
