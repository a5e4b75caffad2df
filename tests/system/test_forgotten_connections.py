"""A connection whose translation is gone can never go on, so its phone is told."""

import contextlib
import select
import socket
import struct
import time
from pathlib import Path
from typing import Callable, Iterator

import pytest

from rig import Network, Phone, Router, wait_for
from rig.border import SERVER, SERVER6
from rig.open_bug import open_bug, the_bug
from rig.providers import Providers, connect
from test_tracking import DEAF_TO_TCP

TCP_RTO_MAX_MS = 44
NETLINK_NETFILTER = 12
FLUSH_TRACKING = struct.pack("IHHIII", 20, 1 << 8 | 2, 1, 1, 0, 0)  # as `conntrack -F` asks
# As ufw and firewalld set it up.
STRICT_FIREWALL = """table inet own { chain arriving { type filter hook input priority 0;
    meta l4proto tcp ct state { invalid, new } drop; }; }"""


def change_address(border: Router) -> None:
    """The kernel forgets the translations of an interface that goes down."""
    border.run("ip -batch -", stdin="link set wan0 down\naddress flush dev wan0\nlink set wan0 up\n"
               f"address add 198.51.100.77 peer {SERVER} dev wan0\nroute add default via {SERVER}\n")


def renegotiate_address(border: Router) -> None:
    """As on PPP, the link stays up and the address has a peer, so the kernel forgets nothing."""
    border.run("ip -4 -batch -", stdin="address flush dev wan0\n"
               f"address add 198.51.100.77 peer {SERVER} dev wan0\nroute replace default via {SERVER}\n")


def reboot(border: Router) -> None:
    border.kill()
    border.run(*border.program, "--config", border.configure(), "--clean")
    change_address(border)
    border.start()


def lose_power(border: Router) -> None:
    """It keeps its address."""
    border.kill()
    border.run(*border.program, "--config", border.configure(), "--clean")
    with border.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as netlink:
        netlink.send(FLUSH_TRACKING)
    border.start()


def running_time(border: Router) -> float:
    """A clock in seconds, which stands still while a busy machine keeps the daemon waiting for a processor."""
    return time.monotonic() - int(Path(f"/proc/{border.daemon.pid}/schedstat").read_text().split()[1]) / 1e9


@contextlib.contextmanager
def doomed_connection(net: Network, borders: int) -> Iterator[tuple[Router, Phone, socket.socket]]:
    district = Providers(net)
    net.start(*district.borders[:borders], *district.lamps)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, district.borders[0])
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        district.server.run(f"ip route add blackhole {district.public_address(district.borders[0])}")
        yield district.borders[0], phone, near


@pytest.mark.parametrize("borders", [1, 3])
@pytest.mark.parametrize("fault", [change_address, renegotiate_address, reboot])
def test_a_border_resets_a_connection_whose_translation_it_has_lost(
        net: Network, borders: int, fault: Callable[[Router], None]) -> None:
    with doomed_connection(net, borders) as (border, phone, near):
        fault(border)
        border.daemon.wait_for_output("started as")
        phone.wait_to_ping(SERVER)
        near.settimeout(15)
        # The phone may have been told already.
        with pytest.raises(ConnectionResetError):
            near.send(b"still there?")
            near.recv(1)


@pytest.mark.parametrize("borders", [1, 3])
def test_a_rebooted_border_resets_a_connection_that_sent_during_its_start(net: Network, borders: int) -> None:
    with doomed_connection(net, borders) as (border, phone, near):
        # If the pauses between segments kept doubling, the border would have to be ready for the one at
        # 6.2 s. Linux can cap them since 6.15.
        with contextlib.suppress(OSError):
            near.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 2500)
        reboot(border)
        deadline = running_time(border) + 15
        with pytest.raises(ConnectionResetError):
            near.send(b"still there?")
            while not select.select([near], [], [], 0.1)[0]:
                assert running_time(border) < deadline
            near.recv(1)
        phone.wait_to_ping(SERVER)


@pytest.mark.parametrize("borders", [1, 3])
def test_a_border_resets_a_forgotten_connection_that_never_pauses(net: Network, borders: int) -> None:
    with doomed_connection(net, borders) as (border, phone, near):
        near.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in [(socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 100)]:
            near.setsockopt(socket.IPPROTO_TCP, option, value)
        change_address(border)
        phone.wait_to_ping(SERVER)
        with pytest.raises(ConnectionResetError):
            near.recv(1)


@pytest.mark.parametrize("borders", [1, 3])
@pytest.mark.parametrize("fault", [renegotiate_address, lose_power])
def test_a_phone_that_only_listens_is_told_of_a_lost_translation(
        net: Network, borders: int, fault: Callable[[Router], None]) -> None:
    with doomed_connection(net, borders) as (border, phone, near):
        fault(border)
        near.settimeout(30)
        with pytest.raises(ConnectionResetError):
            near.recv(1)


@contextlib.contextmanager
def listener(net: Network, address: str) -> Iterator[tuple[Providers, Phone, socket.socket, socket.socket]]:
    district = Providers(net)
    phone = district.start()
    near, far = connect(district.server, address, phone)
    with near, far:
        yield district, phone, near, far


@pytest.mark.long
@open_bug("only its router and its border knew the connection's ends")
def test_a_listener_is_told_though_its_router_lost_power_with_its_border(net: Network) -> None:
    with listener(net, SERVER) as (district, phone, near, _):
        for router in [district.lamps[0], district.borders[0]]:
            lose_power(router)
        phone.wait_to_ping(SERVER)
        with the_bug():
            assert select.select([near], [], [], 40)[0]


@pytest.mark.long
@open_bug("no router on its new side knows the connection's ends")
def test_a_listener_is_told_after_it_has_walked_across_a_split(net: Network) -> None:
    with listener(net, SERVER) as (district, phone, near, _):
        for router in [district.lamps[0], district.borders[0]]:
            net.cut_off(router)
        phone.roam(district.lamps[1])
        district.wait_for_exit(phone, district.borders[1])
        with the_bug():
            assert select.select([near], [], [], 45)[0]


def test_a_listener_that_has_roamed_is_told_that_the_only_border_has_rebooted(net: Network) -> None:
    district = Providers(net)
    border = district.borders[0]
    net.start(border, *district.lamps)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, border)
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        time.sleep(3)  # or the roam would replay the SYN-ACK, and the phone would answer it
        phone.roam(district.lamps[1])
        district.wait_for_exit(phone, border)
        lose_power(border)
        near.settimeout(40)
        with pytest.raises(ConnectionResetError):
            near.recv(1)


@contextlib.contextmanager
def listener_in_ipv6(net: Network) -> Iterator[tuple[Router, socket.socket, socket.socket]]:
    """Gives its border and its two ends, after a roam and a restart of its new router."""
    with listener(net, SERVER6) as (district, phone, near, far):
        time.sleep(3)  # as above
        phone.roam(district.lamps[1])
        district.wait_for_exit(phone, district.borders[1])
        district.lamps[1].stop()
        net.start(district.lamps[1])
        phone.wait_to_ping(SERVER6)
        near.settimeout(60)
        yield district.borders[2], near, far


@pytest.mark.long
def test_a_listener_in_ipv6_is_told_that_its_only_exit_is_lost(net: Network) -> None:
    with listener_in_ipv6(net) as (border, near, _):
        border.run("ip link set wan0 down")
        with pytest.raises(ConnectionResetError):
            near.recv(1)


def test_a_listener_in_ipv6_goes_on_after_its_border_has_lost_power(net: Network) -> None:
    with listener_in_ipv6(net) as (border, near, far):
        lose_power(border)
        far.send(b"news")
        assert near.recv(9) == b"news"


@pytest.mark.long
def test_a_listener_in_ipv6_goes_on_though_it_was_away_when_its_border_lost_power(net: Network) -> None:
    with listener(net, SERVER6) as (district, phone, near, far):
        phone.run("nft -f -", stdin=DEAF_TO_TCP)
        lose_power(district.borders[2])
        phone.wait_to_ping(SERVER6)
        time.sleep(15)  # the length of its absence
        phone.run("nft delete table inet deaf")
        far.send(b"news")
        assert select.select([near], [], [], 40)[0]


@pytest.mark.long
def test_a_lost_connection_is_ended_in_time_though_its_router_restarts(net: Network) -> None:
    with listener(net, SERVER) as (district, _, near, _far):
        district.borders[0].kill()
        net.cut_off(district.borders[0])
        time.sleep(15)  # of its 40
        district.lamps[0].stop()
        district.lamps[0].start()
        assert select.select([near], [], [], 27)[0]


@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["told", "reached"])
def test_listeners_behind_a_strict_firewall_outlast_their_borders_reboot(net: Network, address: str) -> None:
    """A prod with a wrong number would pass for half of them."""
    district = Providers(net)
    laptop = district.start()
    laptop.nft(STRICT_FIREWALL)
    with contextlib.ExitStack() as stack:
        made = [[stack.enter_context(end) for end in connect(district.server, address, laptop)]
                for _ in range(20)]
        for near, far in made:
            for sender, receiver in [(near, far), (far, near)]:
                sender.send(b"?")
                assert receiver.recv(1) == b"?"
        wait_for("every acknowledgement", lambda: "timer:(on" not in district.server.run("ss -Htno"))
        lose_power(district.borders[0 if address == SERVER else 2])
        for near, far in made:
            near.settimeout(30)
            if address == SERVER6:
                far.send(b"news")
                assert near.recv(9) == b"news"
            else:
                with pytest.raises(ConnectionResetError):
                    near.recv(9)


@pytest.mark.long
def test_an_uplink_that_loses_one_address_keeps_the_connections_of_another(net: Network) -> None:
    district = Providers(net)
    border, other_server = district.borders[0], "203.0.113.2"
    district.server.run(f"ip address add {other_server}/24 dev eth0")
    border.run(f"ip address add 203.0.113.1 peer {other_server} dev wan0")
    net.start(border, *district.lamps)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, border)
    kept, kept_far = connect(district.server, SERVER, phone)
    lost, lost_far = connect(district.server, other_server, phone)
    with kept, kept_far, lost, lost_far:
        district.server.run("ip route add blackhole 203.0.113.1")
        border.run(f"ip address del 203.0.113.1 peer {other_server} dev wan0")
        lost.settimeout(40)  # The address is awaited for 35 s.
        with pytest.raises(ConnectionResetError):
            lost.send(b"?")
            lost.recv(1)
        kept.send(b"?")
        assert kept_far.recv(1) == b"?"
