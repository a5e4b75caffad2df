"""A border that knows its uplink's rate shares it by phone."""

import contextlib
import select
import socket
import time
from typing import Iterator

import pytest

from rig import Network, Node, wait_for
from rig.border import SERVER, SERVER6
from rig.open_bug import open_bug, the_bug
from rig.providers import connect
from rig.transfer import TCP_CONGESTION
from rig.void import processor_ticks, void_if_stolen_since
from rig.waiting import repeating
from test_border_firewall import online_phone, wait_for_fault
from test_forgotten_connections import lose_power
from test_guards_fail_closed import district
from test_guards_without_daemon import Knock, arrivals

pytestmark = pytest.mark.alone

DOWN, UP = 10_000, 4_000  # kbit/s


class Line:
    """A provider's line with a plain queue each way, and two phones behind a far faster mesh."""

    def __init__(self, net: Network, **settings: object) -> None:
        self.server, self.border, self.lamp = district(net, link_kbps=1_000_000)
        self.border.settings.update(settings)
        for node, interface, kbps in [(self.server, "border", DOWN), (self.border, "wan0", UP)]:
            node.run(f"tc qdisc add dev {interface} root tbf rate {kbps}kbit burst 8k latency 100ms")
        self.phones = [online_phone(net, self.border, self.lamp), net.phone("light", self.lamp)]
        self.phones[1].lease(renew=True)
        self.phones[1].wait_to_ping(SERVER6)
        self.received = [0, 0]

    @contextlib.contextmanager
    def busy(self, address: str = SERVER, tcp: str = "cubic", upward: bool = False) -> Iterator[None]:
        """The first phone has 32 connections, and the second has one."""
        self.ticks = processor_ticks()
        with contextlib.ExitStack() as stack:
            senders, receivers = [], {}
            for phone in [0] * 32 + [1]:
                ends = [stack.enter_context(end) for end in connect(self.server, address, self.phones[phone])]
                sender, receiver = ends if upward else ends[::-1]
                sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, tcp.encode())
                sender.setblocking(False)
                senders.append(sender)
                receivers[receiver] = phone

            def step() -> None:
                readable, writable, _ = select.select(list(receivers), senders, [], 0.1)
                for receiver in readable:
                    self.received[receivers[receiver]] += len(receiver.recv(1 << 20))
                for sender in writable:
                    sender.send(bytes(1 << 15))

            with repeating(step, 0.002):
                time.sleep(8 if tcp == "bbr" else 3)  # BBR ignores losses, and a window falls slowly
                yield

    def rates(self, seconds: float = 6) -> list[float]:
        before, began = list(self.received), time.monotonic()
        time.sleep(seconds)
        return [(now - then) / 125 / (time.monotonic() - began) for now, then in zip(self.received, before)]

    def assert_shared(self, kbps: int = DOWN) -> None:
        rates = self.rates()
        print(rates)
        void_if_stolen_since(self.ticks)
        assert max(rates) <= 1.25 * min(rates) and sum(rates) >= 0.8 * kbps, rates


def has_queue(border: Node) -> bool:
    return border.attempt("tc class show dev tidemesh1").stdout.count("class htb") == 2 * 18


@pytest.mark.parametrize("address, tcp, upward", [
    (SERVER, "cubic", False), (SERVER, "bbr", False), (SERVER6, "cubic", False), (SERVER, "cubic", True)],
    ids=["cubic", "bbr", "ipv6", "uploads"])
def test_a_phone_with_one_connection_gets_as_much_as_one_with_many(
        net: Network, address: str, tcp: str, upward: bool) -> None:
    line = Line(net, uplink_kbps=[DOWN, UP])
    with line.busy(address, tcp, upward):
        line.assert_shared(UP if upward else DOWN)


def test_shares_follow_a_reload_and_outlast_a_crash_and_a_restart(net: Network) -> None:
    line = Line(net)
    with line.busy():
        greedy, light = line.rates(3)
        assert greedy > 3 * light
        line.border.reload(uplink_kbps=DOWN)
        wait_for("the queue", lambda: has_queue(line.border))
        time.sleep(3)
        line.assert_shared()
        line.border.kill()
        line.assert_shared()
        line.border.start()
        net.settle(line.border, line.lamp)
        time.sleep(5)  # it has forgotten their windows, as the next test shows, so only losses slow them
        line.assert_shared()
        line.border.reload(uplink_kbps=None)
        wait_for("the queue to go", lambda: "tidemesh1" not in line.border.run("ip link"))
        assert sum(line.rates(3)) >= 0.8 * DOWN


@open_bug("the next daemon does not inherit the windows, and BBR ignores losses")
def test_open_bbr_connections_keep_to_their_share_through_a_restart(net: Network) -> None:
    line = Line(net, uplink_kbps=DOWN)
    with line.busy(tcp="bbr"):
        line.assert_shared()
        for _ in range(4):  # now and then the shares come out equal by chance
            line.border.stop()
            net.start(line.border)
            with the_bug():
                line.assert_shared()


def test_shares_return_after_a_power_cut(net: Network) -> None:
    line = Line(net, uplink_kbps=DOWN)
    lose_power(line.border)
    net.settle(line.border, line.lamp)
    line.phones[0].wait_to_ping(SERVER)
    with line.busy():
        line.assert_shared()
    line.border.stop()
    line.border.run(*line.border.program, "--clean", "--config", line.border.configure())
    assert "tidemesh" not in line.border.run("ip link")


def test_phones_get_by_a_queue_that_is_removed_and_nothing_unasked_gets_through_it(net: Network) -> None:
    line = Line(net, uplink_kbps=DOWN)
    phone = line.phones[0]
    assert has_queue(line.border)
    assert not arrivals([Knock(line.server, phone, phone.address6())])
    with line.border.paused():
        line.border.run("ip link delete tidemesh1")
        phone.wait_to_ping(SERVER, 2)
        line.border.add_bridge("tidemesh1")
    wait_for_fault(line.border, "do not share the uplink")
    phone.wait_to_ping(SERVER)
    line.border.run("ip link delete tidemesh1")
    wait_for("the queue", lambda: has_queue(line.border) and not line.border.ctl("status")["faults"])
    phone.wait_to_ping(SERVER)


def test_a_phone_at_the_borders_own_radio_gets_what_has_waited_for_the_uplink(net: Network) -> None:
    _, border, lamp = district(net)
    net.give_access(border)
    border.settings["uplink_kbps"] = DOWN
    phone = online_phone(net, border, lamp)
    phone.roam(border)
    wait_for("its route", lambda: border.hosts(phone.address))
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address, 5)
