"""The kernel's SLAAC against the routers' advertisements."""

import json
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from typing import Any

import pytest

from rig import GATEWAY_MAC, POOL, Network, Phone, Router, Transfer, holds_for, wait_for

POOL6 = "2001:db8::/46"


def subnet_of(address: str) -> IPv6Network:
    index = int(IPv4Address(address)) - int(IPv4Network(POOL)[0])
    return IPv6Network((int(IPv6Network(POOL6)[0]) + (index << 64), 64))


def addresses(phone: Phone) -> list[dict[str, Any]]:
    """The global ones that have passed duplicate address detection, and have time left.

    Linux deprecates and removes addresses on a timer that does not wake an idle core, so on a quiet machine it
    lists them for seconds longer. The lifetimes that it reports are exact.
    """
    links = json.loads(phone.run("ip -json -6 address show dev wlan0 scope global -tentative"))
    return [address for link in links for address in link["addr_info"] if address.get("valid_life_time")]


def preferred(phone: Phone) -> list[str]:
    return [address["local"] for address in addresses(phone) if address["preferred_life_time"]]


def wait_for_address(phone: Phone) -> str:
    (address,) = wait_for(f"an IPv6 address on {phone.name}", lambda: preferred(phone))
    return address


def start_ipv6(phone: Phone) -> None:
    """Afresh, as on association, and with duplicate address detection."""
    for setting, value in [("disable_ipv6", 1), ("accept_dad", 1), ("disable_ipv6", 0)]:
        phone.sysctl(f"net.ipv6.conf.wlan0.{setting}", value)


def join(net: Network, name: str, router: Router) -> Phone:
    phone = net.phone(name, router)
    start_ipv6(phone)
    return phone


def leases_of(phone: Phone, router: Router) -> list[str]:
    return [lease["address"] for lease in router.ctl("leases")
            if lease["phone"] == phone.mac and lease["holder"]]


@pytest.mark.parametrize("dhcp_first", [True, False])
def test_a_dual_stack_phone_has_one_lease_for_both_families(net: Network, dhcp_first: bool) -> None:
    router, neighbour = net.line(2, ipv6=POOL6)
    net.start(router, neighbour)
    phone = join(net, "phone", router)
    if not dhcp_first:
        wait_for_address(phone)
    phone.lease()

    assert IPv6Address(wait_for_address(phone)) in subnet_of(phone.address)
    assert "default via fe80::1" in phone.run("ip -6 route")
    holds_for("one lease", lambda: leases_of(phone, neighbour) == [phone.address], 3)


def test_a_dual_stack_phone_that_crosses_a_split_keeps_its_one_lease(net: Network) -> None:
    near, far = net.line(2, ipv6=POOL6)
    net.links[0].cut()
    for router in [near, far]:
        net.start(router)
    phone = join(net, "phone", near)
    phone.lease()
    address = wait_for_address(phone)

    phone.roam(far)
    start_ipv6(phone)
    assert wait_for_address(phone) == address
    assert leases_of(phone, far) == [phone.address]


def test_an_ipv6_only_phone_outlives_its_first_lease_and_loses_the_last_by_leaving(net: Network) -> None:
    first, second = net.line(2, ipv6=POOL6, lease_s=20)  # two routers grant 10 s
    net.start(first, second)
    phone, peer = join(net, "phone", first), join(net, "peer", second)
    address = wait_for_address(phone)
    assert addresses(phone)[0]["valid_life_time"] <= 10
    (lease,) = leases_of(phone, second)
    assert IPv6Address(address) in subnet_of(lease)

    holds_for("an idle phone keeps its address", lambda: preferred(phone) == [address], 22)
    assert leases_of(phone, second) == [lease]
    peer.wait_to_ping(address)

    phone.leave()
    wait_for("the lease to expire", lambda: not leases_of(phone, second))
    wait_for("the address to expire", lambda: not addresses(phone), timeout=3)


@pytest.mark.parametrize("settings", [{}, {"routes": "plain"}], ids=["anchored", "plain"])
def test_tcp_between_ipv6_only_phones_survives_roams(net: Network, settings: dict[str, str]) -> None:
    routers = net.ring(4, 0.05, ipv6=POOL6, **settings)
    net.set_rate(2000)
    net.start(*routers)
    still, walker = join(net, "still", routers[0]), join(net, "walker", routers[1])
    address = wait_for_address(walker)
    (lease,) = leases_of(walker, routers[1])

    with Transfer(still, wait_for_address(still), walker) as download:
        for place in [2, 3, 2, 0, 1, 3]:
            walker.roam(routers[place])
            # As Android does after a roam: check that the router is still there.
            walker.run("ip -6 neighbour change fe80::1 dev wlan0 nud probe")
            download.wait_for_progress(f"a roam to r{place}")
            assert routers[place].hosts(lease)
    assert preferred(walker) == [address]


def test_the_loser_of_a_conflict_deprecates_its_prefix_and_gets_another(net: Network) -> None:
    disputed = "100.64.7.7"
    routers = net.line(2, ipv6=POOL6)
    net.links[0].cut()
    for router in routers:
        net.start(router)
    phones = [net.phone(f"at-{router.name}", router) for router in routers]
    for phone in phones:
        phone.sysctl("net.ipv6.conf.wlan0.disable_ipv6", 1)
    for phone, router in zip(phones, routers):
        phone.claim(disputed, router)
        start_ipv6(phone)
        assert IPv6Address(wait_for_address(phone)) in subnet_of(disputed)

    net.links[0].mend()
    winning_mac = routers[0].wait_for_winner()
    loser, winner = sorted(phones, key=lambda phone: phone.mac == winning_mac)
    wait_for("another prefix",
             lambda: [IPv6Address(address) in subnet_of(disputed) for address in preferred(loser)] == [False])
    assert IPv6Address(wait_for_address(winner)) in subnet_of(disputed)
    winner.wait_to_ping(wait_for_address(loser))


def away_past_its_lease(net: Network) -> tuple[Phone, Router, Router]:
    router, neighbour = net.line(2, ipv6=POOL6, lease_s=20)
    net.start(router, neighbour)
    phone = join(net, "phone", router)
    wait_for_address(phone)

    phone.leave()
    wait_for("the lease to run out",
             lambda: not (addresses(phone) or leases_of(phone, router) or leases_of(phone, neighbour)), 30)
    return phone, router, neighbour


def test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another_elsewhere(net: Network) -> None:
    phone, _, neighbour = away_past_its_lease(net)
    # It knows its gateway, and so never searches for it.
    phone.run(f"ip -6 neighbour replace fe80::1 dev wlan0 lladdr {GATEWAY_MAC} router nud permanent")
    phone.associate(neighbour)
    phone.attempt("ping", "-c", "1", "-W", "1", "2001:db8:ffff::2")
    assert IPv6Address(wait_for_address(phone)) in subnet_of(leases_of(phone, neighbour)[0])


def test_an_ipv6_only_phone_that_slept_past_its_lease_gets_another(net: Network) -> None:
    phone, router, _ = away_past_its_lease(net)
    phone.associate(router)
    # It still has its router, so all that it sends is a solicitation for the gateway.
    phone.run("ip -6 neighbour flush dev wlan0")
    phone.attempt("ping", "-c", "1", "-W", "1", "fe80::1%wlan0")
    assert IPv6Address(wait_for_address(phone)) in subnet_of(leases_of(phone, router)[0])
