"""What borders should do, and do not yet."""

import socket

from rig import Network, wait_for
from rig.border import SERVER6
from rig.open_bug import open_bug, the_bug
from test_border_firewall import online_phone
from test_guards_fail_closed import district, heard

IPV6_RECVERR = 25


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
