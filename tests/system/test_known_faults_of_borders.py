"""What borders and guards should do, and do not yet."""

import contextlib
import socket

from rig import Network, wait_for
from rig.border import SERVER, SERVER6, wait_for_state
from rig.open_bug import open_bug, the_bug
from rig.providers import connect
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import online_phone
from test_guards_fail_closed import district, heard
from test_line_behind_a_modem import calling, listen, wait_until_it_is_a_far_host
from test_tracking import OPENWRTS_NAT, WEB

IPV6_RECVERR = 25


@open_bug("a far host's echo ends all doubt")
def test_a_closed_provider_is_doubted_though_it_lets_pings_through(net: Network) -> None:
    server, border, lamp = district(net)
    hosts = [f"203.0.113.{number}" for number in range(80, 88)]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    phone = online_phone(net, border, lamp)
    wait_until_it_is_a_far_host(server, phone, WEB)
    with listen(server, 443), contextlib.ExitStack() as pages:
        for host in hosts:
            pages.enter_context(calling(phone, host))
        wait_for_state(border)
        server.nft("table ip line { chain in { type filter hook input priority 0; meta l4proto 6 drop; }; }")
        with the_bug():
            wait_for_state(border, "doubtful", 10)


@open_bug("the border's NAT yields to all of a firewall that chooses any address")
def test_a_connection_outlasts_a_blink_beside_a_masquerade_and_an_unrelated_snat(net: Network) -> None:
    server, border, lamp = district(net)
    configure = [f"address add {PUBLIC}/24 dev wan0", f"route add default via {SERVER}"]
    ip(server, f"address add {WEB} dev lo")
    ip(border, "-4 address flush dev wan0", *configure)
    border.nft(OPENWRTS_NAT)
    border.nft("insert rule inet fw4 srcnat ip saddr 192.168.1.5 snat ip to 192.0.2.16")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(WEB)
    near, far = connect(server, WEB, phone)
    with near, far:
        ip(border, "-4 address flush dev wan0")
        border.daemon.wait_for_output("has failed for IPv4")
        ip(border, *configure)
        phone.wait_to_ping(WEB)
        far.send(b"news")
        with the_bug():
            assert heard(near, 3)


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
