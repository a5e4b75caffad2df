"""What an outside tester found wrong in `history ADDRESS:PORT TIME` and `set`."""

from rig import Link, Network, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.updating import CTL, Desk
from test_port_blocks import BLOCK, District, ask, now
from test_public_ports import bound, public_end
from test_set import order, wait_for_value


def test_no_phone_is_named_for_a_port_that_the_border_itself_used(net: Network) -> None:
    district = District(net, 1)
    (phone,) = district.phones
    beside = district.datagram(phone) ^ (BLOCK // 2)
    with bound(district.border, port=beside) as resolver, bound(district.server, SERVER) as far:
        answer = ask(district.lamp, public_end(resolver, far)[1], now())
    assert answer["phone"] is None
    assert ask(district.lamp, beside ^ (BLOCK // 2), now())["phone"] == phone.mac


def test_set_does_not_claim_a_router_at_which_another_pattern_holds(net: Network, desk: Desk) -> None:
    router = net.router("pier-2", operator_key=desk.key)
    net.link(router, net.router("pier-1"))
    net.start(router)
    order(desk, router, "lease_s=800", "--on", "pier-*")
    wait_for_value([router], "lease_s", 800)
    done = router.attempt(CTL, "set", "lease_s=900", "--on", "*-2", "--operator-key", desk.folder / "secret")
    assert done.returncode != 0 or "pier-*" in done.stdout + done.stderr


def test_a_shorter_interval_between_checks_holds_at_once(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server)
    net.link(border, net.router("lamp"))
    net.start(border)
    wait_for_state(border)
    for interval_ms in [60_000, 150]:
        border.reload(uplink_interval_ms=interval_ms)
        wait_for_value([border], "uplink_interval_ms", interval_ms)
        holds_for("the uplink", lambda: border.ctl("status")["uplink_state"] == "working", 3)
    Link(border, "wan0", server, border.name).set_loss(1)
    wait_for_state(border, "doubtful", 15)


def test_an_uplinks_key_is_refused_for_lampposts_but_not_for_a_border_that_is_off(net: Network,
                                                                                  desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    lamp = net.router("lamp", operator_key=desk.key)
    net.link(border, lamp)
    net.start(border, lamp)
    done = lamp.attempt(CTL, "set", "uplink_kbps=900", "--on", "lamp", "--operator-key", desk.folder / "secret")
    assert done.returncode != 0 and "no border" in done.stderr
    border.kill()
    wait_for("the border to be missed", lambda: lamp.number("routers") == 1)
    assert order(desk, lamp, "uplink_preference=9") == {"in_reach": 0, "unheard": 1}
