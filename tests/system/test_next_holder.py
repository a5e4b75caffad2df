"""An address changes hands while its border has no daemon to hear of it."""

import contextlib
import socket
import time
from typing import Iterator

import pytest

from rig import GATEWAY, POOL, Capture, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet, open_uplink
from rig.open_bug import open_bug, the_bug
from rig.providers import DNS_QUERY, connect, family_of
from test_beside_other_settings import ip
from test_border_firewall import online_phone
from test_errors_and_fragments import IP_MTU_DISCOVER, IP_PMTUDISC_OMIT
from test_guards_fail_closed import district, heard
from test_public_ports import bound
from test_tracking import let_lease_end

Pair = tuple[socket.socket, socket.socket]
FAMILIES = [SERVER, SERVER6]


@pytest.mark.long
def test_a_next_holder_gets_its_own_answers_while_the_borders_daemon_is_stopped(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    first = online_phone(net, border, lamp)
    near, far = connect(server, SERVER, first)
    with near, far:
        let_lease_end(first, border, lamp, 0.1)
        second, other = net.phone("second", lamp), net.phone("other", lamp)
        other.lease(renew=True)
        border.stop()
        second.claim(first.address, lamp)
        assert second.lease(renew=True, wish=first.address) == first.address
        other.wait_to_ping(SERVER)
        second.wait_to_ping(SERVER, 5)


class Rivals:
    """A line of `border`, `lamp`, `middle` and `beyond`, whose last link is cut. A phone at `lamp` and one at
    `beyond` have one address, and the border knows of the loser alone."""

    def __init__(self, net: Network, borders: int = 1, last_mtu: int = 1500) -> None:
        self.net = net
        self.server, self.border, self.lamp = district(net)
        middle, self.beyond = net.router("middle", ipv6=POOL6), net.router("beyond", True, ipv6=POOL6)
        self.routers = [self.border, self.lamp, middle, self.beyond]
        net.link(self.lamp, middle)
        self.link = net.link(middle, self.beyond)
        ip(middle, f"link set to-beyond mtu {last_mtu}")
        ip(self.beyond, f"link set to-middle mtu {last_mtu}")
        if borders == 2:
            self.routers.append(add_border(net, self.server, "spare", 3, ipv6=POOL6, uplink_preference=50))
            net.link(self.routers[-1], self.lamp)
            ip(self.server, f"route replace {POOL6} via 2001:db8:ffff::1")
        net.start(*self.routers)
        self.link.cut()
        wait_for("the split", lambda: self.lamp.number("routers") + self.beyond.number("routers")
                 == len(self.routers))
        self.winner, self.loser = net.phone("winner", self.beyond), net.phone("loser", self.lamp)
        # Out of the owner's reach, which makes it the weaker.
        self.loser.claim(self.winner.lease(renew=True), self.lamp)
        assert self.loser.lease(wish=self.winner.address) == self.winner.address
        self.loser.address6()
        self.winner.address6()
        for address in FAMILIES:
            self.loser.wait_to_ping(address)

    def merge_without_the_borders_daemon(self) -> None:
        """A kernel with no daemon counts as live for 30 s."""
        self.border.stop()
        self.link.mend()
        wait_for("the winner's route", lambda: any(
            held["phone"] == self.winner.mac and held["holder"] and not held["location"]["here"]
            for held in self.lamp.ctl("leases")))
        time.sleep(2)  # by which the border's kernel misses its daemon

    @contextlib.contextmanager
    def flow(self, phone: Phone, address: str, own_port: int = 0, port: int = 0) -> Iterator[Pair]:
        """Its first datagram has been answered."""
        near, far = (each.socket(family_of(address), socket.SOCK_DGRAM) for each in [phone, self.server])
        with near, far:
            near.bind((phone.address6() if address == SERVER6 else phone.address, own_port))
            far.bind((address, port))
            near.connect(far.getsockname())

            def is_answered() -> bool:
                near.send(DNS_QUERY)
                if not heard(far, 0.5):
                    return False
                far.connect(far.recvfrom(99)[1])
                far.send(b"!")
                return heard(near, 0.5) and near.recv(9) == b"!"

            wait_for("an answer", is_answered, 5)
            yield near, far


def assert_carries(pairs: list[Pair], data: bytes) -> None:
    for near, far in pairs:
        far.send(data)
        assert heard(near, 3) and near.recv(65536) == data, near


@pytest.mark.parametrize("borders", [1, 2])
def test_a_winner_is_served_by_a_stopped_border_and_keeps_its_flows_when_that_starts(
        net: Network, borders: int) -> None:
    rivals = Rivals(net, borders)
    with contextlib.ExitStack() as stack:
        def open_flows(phone: Phone, port: int) -> list[Pair]:
            connections = [connect(rivals.server, address, phone) for address in FAMILIES]
            for near, far in connections:
                stack.enter_context(near)
                stack.enter_context(far)
            calls = [stack.enter_context(rivals.flow(phone, each, 4500, port)) for each in FAMILIES]
            return connections + calls

        def assert_only_the_winners_are_carried() -> None:
            assert_carries(winners, b"news")
            for _, far in losers:
                with contextlib.suppress(ConnectionError):
                    far.send(b"for the loser")
            holds_for("nothing else arrives", lambda: not frames.received(b"for the loser"), 1)

        losers = open_flows(rivals.loser, 4501)
        rivals.merge_without_the_borders_daemon()
        frames = Capture(rivals.winner)
        winners = open_flows(rivals.winner, 4502)
        for address in FAMILIES:
            stack.enter_context(rivals.flow(rivals.winner, address, port=53))
        assert_carries(winners[2:], bytes(3000))
        assert_only_the_winners_are_carried()
        rivals.border.start()
        net.settle(*rivals.routers)
        holds_for("they are idle", lambda: not any(heard(near) for near, _ in winners), 3)
        assert_only_the_winners_are_carried()


def test_a_winner_is_told_of_errors_by_a_stopped_border(net: Network) -> None:
    rivals = Rivals(net)
    rivals.merge_without_the_borders_daemon()
    for address in FAMILIES:
        with rivals.flow(rivals.winner, address) as (near, far):
            far.close()
            near.send(b"still there?")
            assert heard(near, 3)
            with pytest.raises(ConnectionRefusedError):
                near.recv(9)


@pytest.mark.parametrize("address, size", [(SERVER, 1400), (SERVER6, 1232)], ids=["split", "least-mtu"])
def test_an_answer_keeps_its_phones_name_over_a_narrow_link(net: Network, address: str, size: int) -> None:
    rivals = Rivals(net, last_mtu=1280)
    other = net.phone("other", rivals.lamp)
    other.lease(renew=True)
    other.wait_to_ping(address)
    with rivals.flow(rivals.loser, address) as (_, losers), rivals.flow(other, address) as (near, far):
        rivals.merge_without_the_borders_daemon()
        other.roam(rivals.beyond)
        frames = Capture(rivals.winner)
        for end in [losers, far]:
            end.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
        wait_for("a phone's own answer", lambda: far.send(bytes(size)) and heard(near, 0.5), 10)
        assert len(near.recv(size + 1)) == size
        losers.send((b"for the loser" * size)[:size])
        holds_for("nothing arrives", lambda: not frames.received(b"for the loser"), 1)
        assert rivals.beyond.number("guard_from_outside") != 0


def routed_split(net: Network) -> tuple[Node, Router, Router, Router]:
    """The provider routes the pool to `border`, which reaches `lamp` and not `home`."""
    server = add_internet(net)
    border = add_border(net, server)
    net.give_access(border)
    open_uplink(border, SERVER)
    server.run(f"ip route add {POOL} via 198.51.100.1")
    lamp, home = net.router("lamp"), net.router("home")
    net.link(border, lamp)
    split = net.link(lamp, home)
    net.start(border, lamp, home)
    split.cut()
    wait_for("the split", lambda: home.number("routers") == 1 and border.number("routers") == 2)
    return server, border, lamp, home


def squat(net: Network, at: Router, address: str) -> Phone:
    squatter = net.phone("squatter", at)
    squatter.run(f"ip address add {address}/14 dev wlan0")
    squatter.run(f"ip route add default via {GATEWAY}")
    squatter.wait_to_ping(SERVER)
    return squatter


@pytest.mark.long
@open_bug("with no lease, the border cannot tell which of the flows that name a sender are the phone's")
def test_a_phone_from_beyond_a_split_is_reached_by_a_squatters_peer_at_the_same_port(net: Network) -> None:
    server, border, lamp, home = routed_split(net)
    phone = net.phone("phone", home)
    squatter = squat(net, border, phone.lease(renew=True))  # where its flows name it
    with bound(server, SERVER) as far:
        with bound(squatter, port=5000) as near:
            wait_for("its flow", lambda: near.sendto(b"hello", far.getsockname()) and heard(far, 0.5))
        squatter.leave()
        time.sleep(12)
        phone.roam(lamp)
        phone.wait_to_ping(SERVER)
        with bound(phone, port=5000) as near, the_bug():
            wait_for("a datagram", lambda: far.sendto(b"hello", (phone.address, 5000)) and heard(near, 0.5), 12)


@pytest.mark.long
def test_a_phone_from_beyond_a_split_is_reached_at_an_address_that_a_squatter_has_used(net: Network) -> None:
    server, _, lamp, home = routed_split(net)
    phone = net.phone("phone", home)
    squat(net, lamp, phone.lease(renew=True)).leave()
    time.sleep(12)
    phone.roam(lamp)
    phone.wait_to_ping(SERVER)
    with bound(phone, port=5000) as near, bound(server, SERVER) as far:
        def reached() -> bool:
            far.sendto(b"hello", (phone.address, 5000))
            return heard(near, 0.5)

        wait_for("a datagram to come in", reached, 12)


def lamp_across_a_split(net: Network, lamp: Router) -> Router:
    home = net.router("home", True, ipv6=POOL6, lease_s=300)
    net.link(lamp, home).cut()
    net.start(home)
    return home


def walk_over_with(net: Network, address: str, home: Router, lamp: Router) -> Phone:
    phone = net.phone("second", home)
    phone.claim(address, home)
    assert phone.lease(renew=True, wish=address) == address
    phone.roam(lamp)
    return phone


@pytest.mark.long
def test_a_phone_from_beyond_a_split_has_its_own_connections_and_none_of_the_last_holders(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    home = lamp_across_a_split(net, lamp)
    first = online_phone(net, border, lamp)
    with contextlib.ExitStack() as stack:
        def open_connection(phone: Phone) -> Pair:
            near, far = connect(server, SERVER, phone)
            return stack.enter_context(near), stack.enter_context(far)

        _, firsts = open_connection(first)
        let_lease_end(first, border, lamp, 0.1)
        second = walk_over_with(net, first.address, home, lamp)
        frames = Capture(second)
        second.wait_to_ping(SERVER)
        seconds = [open_connection(second)]
        firsts.send(b"for the first")
        assert_carries(seconds, b"on credit")
        net.links[-1].mend()
        wait_for("the border to have the lease", lambda: bool(border.ctl("leases")))
        holds_for("nothing else arrives", lambda: not frames.received(b"for the first"), 3)
        assert_carries(seconds, b"news")


@pytest.mark.long
def test_a_next_holder_gets_nothing_of_the_last_ones_though_the_borders_run_is_full(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    net.start(border, lamp)
    border.run("mount --options-mode ignore -o remount,size=8m /run")
    assert "No space" in border.attempt("dd if=/dev/zero of=/run/a-log bs=4k count=4096").stderr
    first = net.phone("first", lamp)
    # Far from the file's first page, which has its header.
    assert first.lease(renew=True, wish="100.66.0.9") == "100.66.0.9"
    first.wait_to_ping(SERVER)
    near, far = connect(server, SERVER, first)
    with near, far:
        let_lease_end(first, border, lamp, 0.1)
        second = net.phone("second", lamp)
        second.claim(first.address, lamp)
        assert second.lease(renew=True, wish=first.address) == first.address
        second.wait_to_ping(SERVER)
        frames = Capture(second)
        far.send(b"for the first")
        holds_for("nothing arrives", lambda: not frames.received(b"for the first"), 5)


@pytest.mark.long
def test_a_quiet_phone_from_beyond_a_split_gets_nothing_of_a_connection_that_is_long_idle(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    home = lamp_across_a_split(net, lamp)
    net.give_access(border)
    first = online_phone(net, border, lamp)
    # At the border itself a phone's flows name it, so the first sweep spares this one.
    first.roam(border)
    near, far = connect(server, SERVER, first)
    with near, far:
        let_lease_end(first, border, lamp, 20)
        second = walk_over_with(net, first.address, home, lamp)
        second.ask_for_gateway()
        frames = Capture(second)
        holds_for("its lease is unknown", lambda: not border.ctl("leases"), 2)
        # By this the daemon reads how long a connection has been idle.
        timeout = "net.netfilter.nf_conntrack_tcp_timeout_established"
        border.sysctl(timeout, int(border.run("sysctl", "-n", timeout)) + 8000)
        holds_for("it, through a sweep", lambda: not border.ctl("leases"), 5)
        net.links[-1].mend()
        wait_for("the border to have the lease", lambda: bool(border.ctl("leases")))
        holds_for("it stays", lambda: bool(border.ctl("leases")), 2)
        far.send(b"for the first")
        holds_for("nothing arrives", lambda: not frames.received(b"for the first"), 2)
