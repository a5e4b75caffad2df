"""A provider may send untranslated answers to another border than the one that let their questions out."""

import contextlib
import socket
from typing import Any, Iterator

import pytest

from rig import POOL, Network, Node, Transfer, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border
from rig.open_bug import open_bug, the_bug
from rig.providers import connect, seen_as
from rig.waiting import repeating
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import online_phone
from test_errors_and_fragments import IP_MTU_DISCOVER, IP_PMTUDISC_OMIT
from test_guards_fail_closed import district, heard
from test_forwarding import tunnel
from test_guards_without_daemon import Knock, arrivals, bridge_uplink


class TwoBorders:
    """A line of `first`, `lamp`, `middle` and `last`. Answers come by the first, and the phone is beside it."""

    def __init__(self, net: Network, middle_mtu: int = 1500, bridged: bool = False, last_mtu: int = 1500,
                 **settings: Any) -> None:
        self.server, self.last, self.middle = district(net)
        self.last.settings.update(settings)
        self.first = add_border(net, self.server, "first", 3, ipv6=POOL6, **settings)
        self.lamp = net.router("near", ipv6=POOL6)
        net.link(self.first, self.lamp)
        net.give_access(self.last)
        for link, mtu in [(net.links[0], last_mtu), (net.link(self.lamp, self.middle), middle_mtu)]:
            ip(link.a, f"link set {link.a_interface} mtu {mtu}")
            ip(link.b, f"link set {link.b_interface} mtu {mtu}")
        if bridged:
            bridge_uplink(self.last, br_netfilter=1)
        ip(self.server, f"route replace {POOL6} via 2001:db8:ffff::3")
        self.phone = online_phone(net, self.first, self.lamp)
        self.middle.start()
        self.last.start()
        net.settle(self.first, self.lamp, self.middle, self.last)

    def answer_by_the_last(self, address: str) -> None:
        ip(self.server, f"route add {address} via 2001:db8:ffff::1")

    @contextlib.contextmanager
    def flow(self, client: Node) -> Iterator[tuple[socket.socket, socket.socket, Any]]:
        """Gives its two ends, and the client's address and port."""
        near, far = (each.socket(socket.AF_INET6, socket.SOCK_DGRAM) for each in [client, self.server])
        with near, far:
            far.bind((SERVER6, 0))
            wait_for("a question", lambda: near.sendto(b"?", far.getsockname()) and heard(far, 1))
            yield near, far, far.recvfrom(1)[1]


def passes(size: int, sender: socket.socket, receiver: socket.socket, to: Any) -> bool:
    sender.sendto(bytes(size), to)
    while heard(receiver, 2):
        if len(receiver.recv(size + 1)) == size:
            return True
    return False


def wait_to_send(size: int, sender: socket.socket, receiver: socket.socket, to: Any) -> None:
    wait_for(f"{size} bytes", lambda: passes(size, sender, receiver, to), 15)


def test_ipv6_may_come_back_by_another_border(net: Network) -> None:
    server, border, lamp = district(net)
    other = add_border(net, server, "other", 3, ipv6=POOL6)
    net.link(other, lamp)
    ip(server, f"route replace {POOL6} via 2001:db8:ffff::1")
    other.start()
    phone = online_phone(net, border, lamp)
    net.settle(border, other, lamp)
    near, far = connect(server, SERVER6, phone)
    with near, far:
        ip(server, f"route add {phone.address6()} via 2001:db8:ffff::3")
        far.send(b"news")
        assert heard(near, 5)


@pytest.mark.parametrize("kind", ["cable", "tunnel"])
def test_only_answers_come_in_by_another_border(net: Network, kind: str) -> None:
    server, border, lamp = district(net)
    other, modem = add_border(net, server, "other", 3, ipv6=POOL6), add_border(net, server, "modem", 4)
    net.link(other, lamp)
    ip(server, f"route replace {POOL6} via 2001:db8:ffff::1")
    with tunnel(other, modem, 1500) if kind == "tunnel" else contextlib.nullcontext():
        if kind == "tunnel":
            other.settings.update(uplink="tun0", mesh=["to-lamp"])
            modem.sysctl("net.ipv6.conf.all.forwarding", 1)
            ip(modem, f"route add {POOL6} dev tun0")
            ip(other, "link delete wan0", "route add ::/0 dev tun0")
        other.start()
        phone = online_phone(net, border, lamp)
        net.settle(border, other, lamp)
        own = phone.address6()
        ip(server, f"route add {own} via 2001:db8:ffff::{4 if kind == 'tunnel' else 3}")
        before = border.number("uplink_replies")
        phone.wait_to_ping(SERVER6)
        assert border.number("uplink_replies") > before
        with Transfer(server, SERVER6, phone) as download:
            download.wait_for_progress("the start")
        near, far = (each.socket(socket.AF_INET6, socket.SOCK_DGRAM) for each in [phone, server])
        with near, far:
            far.bind((SERVER6, 0))
            wait_for("a question", lambda: near.sendto(b"?", far.getsockname()) and heard(far, 1))
            asker = far.recvfrom(1)[1]
            wait_for("a long answer", lambda: far.sendto(bytes(3000), asker) and heard(near, 1))
        assert not arrivals([Knock(server, phone, own, 22 + size, size) for size in [5, 3000]])


@pytest.mark.parametrize("bridged, for_a_router, middle_mtu, size", [
    (True, False, 1500, 5), (False, True, 1500, 5), (False, False, 1340, 1350),
    (False, False, 1280, 1232), (False, True, 1280, 1232)],
    ids=["bridged-uplink", "for-a-router", "narrow-link", "narrowest-link", "narrowest-for-a-router"])
def test_an_answer_finds_the_border_that_knows_it(net: Network, bridged: bool, for_a_router: bool,
                                                  middle_mtu: int, size: int) -> None:
    line = TwoBorders(net, middle_mtu, bridged)
    line.lamp.wait_to_ping(SERVER6)
    with line.flow(line.lamp if for_a_router else line.phone) as (near, far, asker):
        wait_to_send(1, far, near, asker)
        line.answer_by_the_last(asker[0])
        wait_to_send(size, far, near, asker)
        assert not arrivals([Knock(line.server, line.lamp if for_a_router else line.phone, asker[0])])


def test_untranslated_ipv4_may_come_back_by_another_border(net: Network) -> None:
    server, border, lamp = district(net)
    border.settings.update(nat=False)
    other = add_border(net, server, "other", 3, ipv6=POOL6, nat=False, uplink_preference=50)
    net.link(other, lamp)
    ip(server, f"route replace {POOL6} via 2001:db8:ffff::1", f"route add {POOL} via {PUBLIC}")
    phone = online_phone(net, border, lamp)
    other.start()
    net.settle(border, other, lamp)
    near, far = connect(server, SERVER, phone)
    with near, far:
        ip(server, f"route add {phone.address} via 198.51.100.3")
        far.send(b"news")
        assert heard(near, 5)
    near, far = (each.socket(kind=socket.SOCK_DGRAM) for each in [phone, server])
    with near, far:
        far.bind((SERVER, 0))
        far.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
        wait_for("a question", lambda: near.sendto(b"?", far.getsockname()) and heard(far, 1))
        asker = far.recvfrom(1)[1]
        for size in [5, 1472, 3000]:
            assert passes(size, far, near, asker), size
    with Transfer(server, SERVER, phone) as download:
        download.wait_for_progress("the start")
    assert not arrivals([Knock(server, phone, phone.address, 22 + size, size) for size in [5, 3000]])


@open_bug("only what comes by the uplink is copied")
def test_ipv6_may_come_back_by_a_tunnel_beside_another_borders_uplink(net: Network) -> None:
    server, border, lamp = district(net)
    other = add_border(net, server, "other", 3, ipv6=POOL6, open_prefixes=["2000::/3"], uplink_preference=50)
    net.link(other, lamp)
    net.wire(other, "beside", server, "beside")
    host = "2001:db8:eeee::1"
    ip(server, "link set beside master eth0", f"route replace {POOL6} via 2001:db8:ffff::1",
       f"address add {host} dev lo")
    ip(other, "-6 address flush dev wan0 scope global", "-6 route flush dev wan0",
       f"address add 2001:db8:ffff::3 peer {SERVER6} dev beside nodad",
       f"route add default via {SERVER6} dev beside onlink")
    phone = online_phone(net, border, lamp)
    other.start()
    net.settle(border, other, lamp)
    near, far = connect(server, host, phone)
    with near, far:
        ip(server, f"route add {phone.address6()} via 2001:db8:ffff::3")
        server.wait_to_ping("2001:db8:ffff::3")
        far.send(b"news")
        with the_bug():
            assert heard(near, 5)


def test_a_packets_fragments_stay_together_at_the_narrowest_link(net: Network) -> None:
    line = TwoBorders(net, last_mtu=1280, uplink_check="route")
    with line.flow(line.phone) as (near, far, asker):
        wait_to_send(1, far, near, asker)
        wait_for("the nearer way out", lambda: seen_as(line.server, line.middle) == PUBLIC)
        line.phone.roam(line.last)
        for size in [100, 1400]:
            wait_to_send(size, near, far, far.getsockname())


def test_answers_by_another_border_outlast_a_restart_of_the_exit(net: Network) -> None:
    line = TwoBorders(net)
    with line.flow(line.phone) as (near, far, asker):
        wait_to_send(1, far, near, asker)
        line.answer_by_the_last(asker[0])
        wait_to_send(2, far, near, asker)
        arrived: list[bool] = []
        with repeating(lambda: arrived.append(passes(3, far, near, asker)), 0.02):
            line.first.stop()
            holds_for("answers arrive", lambda: all(arrived), 2)
            line.first.start()
            net.settle(line.first, line.lamp, line.middle, line.last)
            wait_for("enough answers", lambda: len(arrived) > 20)
        assert all(arrived)


@pytest.mark.long
def test_answers_that_a_firewall_drops_keep_no_flow_at_its_border(net: Network) -> None:
    line = TwoBorders(net, uplink_check="route")
    with line.flow(line.phone) as (near, far, asker):
        wait_to_send(1, far, near, asker)
        line.first.nft("table inet lapsed { chain out { type filter hook forward priority 0;"
                       " udp length > 0 drop; }; }")
        line.last.nft("table inet seen { chain copies { type filter hook prerouting priority 0;"
                      " udp length 10 counter; }; }")
        wait_for("a copy", lambda: far.sendto(bytes(2), asker)
                 and "packets 0" not in line.last.run("nft list table inet seen"), 45)
