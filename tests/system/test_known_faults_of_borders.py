"""What borders and guards should do, and do not yet."""

import socket

import pytest

from rig import GATEWAY, Network, holds_for, wait_for
from rig.border import SERVER, SERVER6
from rig.open_bug import open_bug, the_bug
from rig.providers import connect
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import online_phone, source_seen
from test_guards_fail_closed import district, heard

IPV6_RECVERR = 25


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("nothing puts a filter back while no daemon runs")
def test_a_routers_ports_stay_closed_if_its_guard_is_removed_while_no_daemon_runs(net: Network) -> None:
    _, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    phone.pin_gateway()
    lamp.kill()
    lamp.run("tc qdisc delete dev br-guest clsact")
    assert not any(source_seen(phone, lamp, GATEWAY) for _ in range(5))


@open_bug("only a repeated SYN is answered")
def test_with_no_way_out_a_question_is_refused(net: Network) -> None:
    _, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    border.kill()
    net.cut_off(border)
    wait_for("the way out to go", lambda: str(lamp.ctl("status")["way_out_ipv6"]) == "none")

    def is_refused() -> bool:
        with phone.socket(socket.AF_INET6, socket.SOCK_DGRAM) as near:
            near.setsockopt(socket.IPPROTO_IPV6, IPV6_RECVERR, 1)  # or Linux would not report "no route"
            near.connect((SERVER6, 53))
            near.send(b"question")
            return heard(near, 1)

    with the_bug():
        wait_for("an error", is_refused, 13)


@open_bug("an address is given up once the uplink has worked for a second without it")
def test_a_second_public_address_may_be_gone_for_a_while(net: Network) -> None:
    server, border, lamp = district(net)
    ip(border, "address add 192.0.2.16 dev wan0")
    ip(server, f"route add 192.0.2.16 via {PUBLIC}")
    border.nft("table ip own { chain out { type nat hook postrouting priority srcnat;"
               " oifname wan0 ip protocol 6 snat to 192.0.2.16; }; }")
    phone = online_phone(net, border, lamp)
    near, far = connect(server, SERVER, phone)
    with near, far:
        ip(border, "address delete 192.0.2.16/32 dev wan0")
        holds_for("the other address works",
                  lambda: wait_for("a datagram", lambda: source_seen(phone, server, SERVER)) == PUBLIC, 15)
        ip(border, "address add 192.0.2.16 dev wan0")
        far.send(b"news")
        with the_bug():
            assert heard(near, 10) and not near.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
