"""With no `unsigned_orders`, a district is asked for its operator's key, and a new router for the orders."""

from typing import Any

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.open_bug import open_bug, the_bug
from rig.switching import tidemeshd
from rig.updating import CTL, Desk
from test_district_settings import gets_out

DEFAULTS: dict[str, Any] = {"unsigned_orders": None, "isolate_phones": None}
ANY_BORDER = "can make it a border"


def faults(router: Router) -> str:
    return "\n".join(router.ctl("status")["faults"])


def sign(desk: Desk, router: Router, *words: str) -> None:
    secret = desk.folder / "secret"
    wait_for(words[0], lambda: router.attempt(CTL, *words, "--operator-key", secret).returncode == 0)


def test_check_and_stage_want_the_operators_key_or_a_waiver(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, **DEFAULTS)
    net.start(router)
    assert not tidemeshd(router, "--hold")
    for options in [["--check"], ["--stage", "next"]]:
        refused = tidemeshd(router, *options)
        assert "operator_key" in refused and "unsigned_orders" in refused
    sound: list[dict[str, object]] = [{"unsigned_orders": True},
                                      {"unsigned_orders": None, "operator_key": desk.key}]
    for settings in sound:
        router.configure(**settings)
        assert not tidemeshd(router, "--check")


def test_every_router_lists_a_fault_until_the_district_is_enrolled(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), **DEFAULTS)
    lamp = net.router("lamp", True, **DEFAULTS)
    net.link(border, lamp)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    for router in [border, lamp]:
        assert ANY_BORDER in faults(router) and "set operator_key" in faults(router)
        router.reload(operator_key=desk.key)
        wait_for("the next step", lambda: "set operator_key" not in faults(router))
        assert ANY_BORDER in faults(router) and "enrol" in faults(router)
    assert ANY_BORDER not in str([line["cause"] for line in border.ctl("show", "lamp")])
    sign(desk, border, "enrol")
    wait_for("no fault", lambda: not faults(border) and not faults(lamp))
    phone.wait_to_ping(SERVER)


def new_border(net: Network, desk: Desk) -> Router:
    border = add_border(net, add_internet(net), operator_key=desk.key, **DEFAULTS)
    net.give_access(border)
    return border


def test_a_new_border_lets_no_phone_past_the_portal_of_a_district_that_it_has_not_met(
        net: Network, desk: Desk) -> None:
    border, lamp = new_border(net, desk), net.router("lamp", True, operator_key=desk.key, **DEFAULTS)
    net.link(border, lamp)
    net.start(lamp)
    sign(desk, lamp, "set", "portal_page=http://10.99.0.1/")
    lamp.stop()
    net.start(border)
    wait_for_state(border)
    phone = net.phone("phone", border)
    phone.lease(renew=True)
    holds_for("the wall", lambda: not gets_out(phone), 2)
    assert "has met no other" in faults(border)
    lamp.start()
    wait_for("the orders", lambda: not gets_out(phone) and "has met no other" not in faults(border))
    assert not gets_out(phone)
    border.ctl("admit", phone.address)
    phone.wait_to_ping(SERVER)


@pytest.mark.parametrize("way", ["enrol", "neighbour"])
def test_a_border_that_is_no_longer_new_serves_alone(net: Network, desk: Desk, way: str) -> None:
    border, lamp = new_border(net, desk), net.router("lamp", True, operator_key=desk.key, **DEFAULTS)
    net.link(border, lamp)
    net.start(border)
    phone = net.phone("phone", border)
    phone.lease(renew=True)
    sign(desk, border, "enrol") if way == "enrol" else lamp.start()
    phone.wait_to_ping(SERVER)
    if way == "neighbour":
        lamp.stop()
    border.stop()
    assert not tidemeshd(border, "--clean")
    net.start(border)
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)


@open_bug("they cannot tell themselves from a district that has had no order")
def test_two_new_routers_that_have_met_only_each_other_let_no_phone_out(net: Network, desk: Desk) -> None:
    border, lamp = new_border(net, desk), net.router("lamp", True, operator_key=desk.key, **DEFAULTS)
    net.link(border, lamp)
    net.start(border, lamp)
    wait_for_state(border)
    phone = net.phone("phone", border)
    phone.lease(renew=True)
    with the_bug():
        holds_for("the wall", lambda: not gets_out(phone), 10)


@pytest.mark.parametrize("key, value", [("portal_page", "http://10.99.0.1/"),
                                        ("portal_page", "http://[fd00:1::9]/"),
                                        ("portal_prefixes", ["10.99.0.0/24"])])
def test_a_portal_among_the_phones_own_addresses_is_refused(net: Network, key: str, value: object) -> None:
    router, _ = net.line(2, pool="10.0.0.0/8", ipv6="fd00:1::/32")
    router.configure(**{key: value})
    refused = tidemeshd(router, "--check")
    assert f"{key}: phones cannot reach" in refused
    router.configure(portal_page="http://10.0.0.1/", portal_prefixes=["8.0.0.0/5"])
    assert not tidemeshd(router, "--check")
