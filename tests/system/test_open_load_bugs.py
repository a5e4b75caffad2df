"""Flows that hang or go short when a router has thousands of them, or its links are full."""

import contextlib
import json
import select
import socket
import time
from typing import Iterator

import pytest

from rig import Network, Phone, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.packets import EVERY_PROTOCOL
from rig.providers import calling, connect, seen_as
from rig.waiting import repeating
from test_guards_fail_closed import heard
from test_open_border_bugs import needs_br_netfilter
from test_open_client_bugs import online
from test_open_flow_bugs import HANG_S
from test_public_ports import bound
from test_shared_uplink import Line

TCP_REPAIR = 19


class Street:
    """The border `west`, two lampposts and the border `east`, in a row. Nothing runs yet."""

    def __init__(self, net: Network, link_kbps: int = 1_000_000) -> None:
        self.net, self.server = net, add_internet(net)
        self.west = add_border(net, self.server, "west", 1, link_kbps=link_kbps)
        self.east = add_border(net, self.server, "east", 3, link_kbps=link_kbps)
        self.lamps = net.line(2, link_kbps=link_kbps)
        net.link(self.east, self.lamps[1])

    def start_in_the_west(self, phones: int) -> list[Phone]:
        """East starts later, so that all leave by west. They send no pings, whose hints would soon be free."""
        self.net.link(self.west, self.lamps[0])
        self.net.start(self.west, *self.lamps)
        wait_for("the way out", lambda: bool(self.lamps[0].ctl("status")["way_out"] == "working"))
        crowd = [self.net.phone(f"phone{number}", self.lamps[0]) for number in range(phones)]
        for phone in crowd:
            phone.lease(renew=True)
        return crowd

    def start_east(self) -> None:
        self.east.start()
        self.net.settle(self.west, self.east, *self.lamps)
        wait_for("both borders", lambda: all(lamp.number("working_borders") == 2 for lamp in self.lamps))

    def idle_connections(self, phone: Phone, count: int) -> list[socket.socket]:
        """Gives the phone's end of the last five. The others are forgotten at both ends, with no FIN."""
        kept = []
        with self.server.socket() as listener:
            listener.bind((SERVER, 0))
            listener.listen()
            for number in range(count):
                with phone.socket() as near:
                    near.settimeout(30)
                    near.bind(("", 10_000 + number))
                    near.connect(listener.getsockname())
                    with listener.accept()[0] as far:
                        far.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
                    if number >= count - 5:
                        kept.append(near.dup())
                    else:
                        near.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        return kept


@pytest.mark.long
@open_bug("the old router sends all its hints in one burst, of which the courier drops most")
def test_the_connections_of_a_crowd_that_walks_as_its_border_dies_are_ended_in_time(net: Network) -> None:
    street = Street(net)
    phones = street.start_in_the_west(12)
    ends = [end for phone in phones for end in street.idle_connections(phone, 1000)]
    street.start_east()
    net.cut_off(street.west)
    deadline = time.monotonic() + HANG_S
    for phone in phones:
        phone.roam(street.lamps[1])
    with the_bug():
        wait_for("their resets", lambda: select.select(ends, [], [], 0)[0] == ends, deadline - time.monotonic())


@pytest.mark.long
@open_bug("only a hint can time a wait, and idle connections keep theirs for two hours")
def test_a_connection_is_ended_though_idle_ones_have_all_its_routers_hints(net: Network) -> None:
    street = Street(net)
    sender, *others = street.start_in_the_west(15)
    for phone in others:
        street.idle_connections(phone, 1400)  # A router has 16,384 hints, and at most 2,048 for a phone.
    near, far = connect(street.server, SERVER, sender)
    street.start_east()
    with near, far:
        net.cut_off(street.west)
        near.send(b"still there?")
        with the_bug():
            assert heard(near, HANG_S)


@contextlib.contextmanager
def link_that_short_frames_cross_sooner(net: Network, a: Router, b: Router) -> Iterator[None]:
    """As they do in a router's own queues, while the link is full."""
    relay = net.node("relay")
    relay.sysctl("net.ipv6.conf.default.disable_ipv6", 1)
    held: list[tuple[float, socket.socket, bytes]] = []
    with contextlib.ExitStack() as stack:
        ends = [stack.enter_context(relay.socket(socket.AF_PACKET, socket.SOCK_RAW)) for _ in range(2)]
        for router, end in zip([a, b], ends):
            net.wire(router, "relayed", relay, router.name)
            router.mesh.append("relayed")
            end.bind((router.name, EVERY_PROTOCOL))

        def carry() -> None:
            while ready := select.select(ends, [], [], 0.01)[0]:
                frame, onward = ready[0].recv(2000), ends[1 - ends.index(ready[0])]
                if len(frame) > 1300:
                    held.append((time.monotonic() + 0.05, onward, frame))
                else:
                    onward.send(frame)
            while held and held[0][0] < time.monotonic():
                _, onward, frame = held.pop(0)
                onward.send(frame)

        with repeating(carry):
            yield


@needs_br_netfilter
def test_a_flow_of_fragments_gets_out_though_its_tour_passes_a_bridge(net: Network) -> None:
    street = Street(net, 2000)
    server, east, lamps = street.server, street.east, street.lamps
    east.add_bridge("br-mesh")
    east.run(f"ip link set {east.mesh[0]} master br-mesh")
    east.sysctl("net.bridge.bridge-nf-call-iptables", 1)
    east.mesh[:] = ["br-mesh"]

    def gets_out() -> bool:
        with bound(phone) as near, bound(server, SERVER) as far:
            return any(near.sendto(bytes(2000), far.getsockname()) and heard(far, 0.5) for _ in range(10))

    with link_that_short_frames_cross_sooner(net, street.west, lamps[0]):
        net.start(street.west, east, *lamps)
        phone = online(net, lamps[1])
        wait_for("new calls to leave by east", lambda: seen_as(server, phone, 0) == "198.51.100.3", 90)
        with calling(server, SERVER, phone) as call:
            call.wait_for_progress("its start")
            phone.roam(lamps[0])
            wait_for("new calls to leave by west", lambda: seen_as(server, phone, 0) == "198.51.100.1", 90)
            holds_for("new flows get out", gets_out, 20)


@pytest.mark.alone
@open_bug("a queue's turn ends after one packet, however many segments were merged into it")
def test_a_phone_whose_segments_are_merged_gets_no_more_of_the_uplink(net: Network) -> None:
    """GRO merges by the moment's timing, so one phone does that itself."""
    kbps = 50_000
    line = Line(net, uplink_kbps=kbps)
    line.border.run(f"tc qdisc replace dev wan0 root tbf rate {kbps}kbit burst 25k latency 100ms")
    line.phones[0].sysctl("net.ipv4.tcp_min_tso_segs", 8)
    for node in [line.phones[0], net.air, line.lamp]:
        for link in json.loads(node.run("ip -json link show type veth")):
            node.run(f"ethtool --offload {link['ifname']} tx on tso on")
    with line.busy(upward=True):
        time.sleep(3)
        with the_bug():
            line.assert_shared(kbps)
