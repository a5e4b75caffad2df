"""Wrapped packets, as real kernels take them.

    server - chosen - wide - narrow - far - phone, with a second border, `near`, beside the narrow link

Flows begin at `wide` and the phone then walks, so the default routes lead away from their exit."""

import os
import signal
import socket
from contextlib import closing

import pytest

from rig import GATEWAY, Capture, Network, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.providers import Call, connect, family_of, seen_as
from test_errors_and_fragments import (IP_MTU_DISCOVER, IP_PMTUDISC_OMIT, NARROW, assert_crosses, count,
                                       with_either_checksum)
from test_forwarding import tunnel
from test_guards_fail_closed import GATEWAY6, served_phone

UDP_SEGMENT = 103
SETTINGS = {"ipv6": POOL6, "link_kbps": 1_000_000}


class Street:
    def __init__(self, net: Network) -> None:
        """`wide` and `narrow` are yet to be joined."""
        self.net, self.server = net, add_internet(net)
        self.near, self.chosen = (add_border(net, self.server, name, number, **SETTINGS)
                                  for name, number in [("near", 11), ("chosen", 12)])
        self.wide, self.narrow, self.far = (net.router(name, True, **SETTINGS)
                                            for name in ["wide", "narrow", "far"])
        self.routers = [self.chosen, self.wide, self.narrow, self.far, self.near]
        for a, b in [(self.chosen, self.wide), (self.narrow, self.far), (self.narrow, self.near)]:
            net.link(a, b)

    def start(self) -> None:
        self.net.start(*self.routers)
        self.phone = served_phone(self.net, self.wide)
        self.phone.wait_to_ping(SERVER6)
        for client, public in [(self.phone, "198.51.100.12"), (self.far, "198.51.100.11")]:
            wait_for(f"{client.name} to leave as {public}", lambda: seen_as(self.server, client) == public)

    def walk(self) -> None:
        self.phone.roam(self.far)
        wait_for("the roam", lambda: seen_as(self.server, self.phone) == "198.51.100.11")
        self.phone.wait_to_ping(SERVER6)

    def offload(self) -> None:
        """As far as `narrow`, whose kernel then splits wrapped packets and finishes their checksums."""
        for node, interface in [(self.phone, "wlan0"), (self.net.air, "ap-far"), (self.far, "to-narrow")]:
            node.run(f"ethtool --offload {interface} tx on tso on gso on")

    def constrict(self, a: Router, b: Router) -> None:
        for router in self.routers:  # the programs must need no daemon, and none may change the clamp
            router.daemon.send(signal.SIGSTOP)
        a.run(f"ip link set to-{b.name} mtu {NARROW}")
        b.run(f"ip link set to-{a.name} mtu {NARROW}")

    def assert_carries_tcp(self) -> None:
        connections = [connect(self.server, address, self.phone) for address in [SERVER, SERVER6]]
        self.walk()
        self.offload()
        for near, far in connections:
            with near, far:
                assert_crosses(near, far)
                assert_crosses(far, near)


@pytest.fixture
def street(net: Network) -> Street:
    made = Street(net)
    net.link(made.wide, made.narrow)
    made.start()
    return made


def datagrams(street: Street, address: str) -> Call:
    call = Call(street.server, address, street.phone)
    for end in [call.near, call.far]:
        end.settimeout(5)
    return call


def test_a_full_segment_has_room_for_its_wrapping(street: Street) -> None:
    link = Capture(street.chosen, "to-wide")
    street.assert_carries_tcp()
    assert count(street.phone, "IcmpInDestUnreachs") == count(street.phone, "Icmp6InPktTooBigs") == 0
    for address in [SERVER, SERVER6]:
        frames = link.received(socket.inet_pton(family_of(address), address))
        # Until the receipt has come, segments are on tour.
        assert max({len(frame.data) for frame in frames} - {14 + 1468 + 32}) == 14 + 1468 + 8


def test_phones_are_told_their_mtu(street: Street) -> None:
    assert street.phone.run("sysctl -n net.ipv6.conf.wlan0.mtu") == "1468\n"
    script = street.phone.write("mtu.sh", '#!/bin/sh\necho "$1 $mtu"\n', 0o700)
    assert "bound 1468\n" in street.phone.run("busybox", "udhcpc", "-fnq", "-i", "wlan0", "-s", script)


@with_either_checksum
@pytest.mark.parametrize("first_link", [False, True], ids=["further on", "first link"])
def test_wrapped_tcp_learns_the_paths_mtu_both_ways(street: Street, first_link: bool, offloads: bool) -> None:
    connections = [connect(street.server, address, street.phone) for address in [SERVER, SERVER6]]
    street.walk()
    if offloads:
        street.offload()
    street.constrict(street.narrow, street.far if first_link else street.wide)
    for near, far in connections:
        with near, far:
            for sender, receiver in [(near, far), (far, near)]:
                assert_crosses(sender, receiver)
                assert NARROW - 100 < sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) < NARROW


@with_either_checksum
@pytest.mark.parametrize("first_link", [False, True], ids=["further on", "first link"])
def test_fragments_follow_their_flow(street: Street, first_link: bool, offloads: bool) -> None:
    def echo(call: Call) -> None:
        for size in [1264, 1265, 1272, 1273, 1399, 1472, 1473, 3000, 20_000]:
            data = os.urandom(size)
            call.near.send(data)
            call.far.send(call.far.recv(65536))
            assert call.near.recv(65536) == data

    with closing(datagrams(street, SERVER)) as call, closing(datagrams(street, SERVER6)) as call6:
        street.walk()
        if offloads:
            street.offload()
        echo(call6)
        street.constrict(street.narrow, street.far if first_link else street.wide)
        for end in [call.near, call.far]:
            end.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
        echo(call)


def test_merged_datagrams_are_wrapped_one_by_one(street: Street) -> None:
    with closing(datagrams(street, SERVER)) as call, closing(datagrams(street, SERVER6)) as call6:
        street.walk()
        street.offload()
        for each in [call, call6]:
            pieces = [os.urandom(1200) for _ in range(10)]
            each.near.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
            each.near.send(b"".join(pieces))
            assert [each.far.recv(65536) for _ in pieces] == pieces


def test_traceroute_sees_each_router_once_on_the_way_to_an_exit(street: Street) -> None:
    street.walk()
    wait_for("new pings to take the near border",
             lambda: seen_as(street.server, street.phone, 0) == "198.51.100.11")
    for address, gateway, routers in [(SERVER, GATEWAY, 3), (SERVER6, GATEWAY6, 4)]:
        for ttl in range(1, routers + 1):
            answer = street.phone.attempt(f"ping -n -c1 -W5 -t{ttl} {address}").stdout
            assert f"From {gateway} " in answer and "exceeded" in answer
        street.phone.run(f"ping -n -c1 -W5 -t{routers + 1} {address}")


def test_a_phones_error_leaves_by_the_exit_of_its_flow(street: Street) -> None:
    with closing(datagrams(street, SERVER)) as call:
        street.walk()
        call.near.close()
        call.far.send(b"anyone there?")
        with pytest.raises(ConnectionRefusedError):
            call.far.recv(1)


@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["4", "6"])
@pytest.mark.parametrize("hops", [0, 16], ids=["exit", "detour"])
def test_neither_a_phone_nor_the_internet_can_send_a_wrapped_packet(street: Street, address: str,
                                                                    hops: int) -> None:
    wrapping = b"\1" + bytes.fromhex(street.chosen.ctl("status")["id"][:6]) + bytes(hops)
    with closing(datagrams(street, address)) as call:
        for sender, receiver, guard in [(call.near, call.far, street.wide),
                                        (call.far, call.near, street.chosen)]:
            if address == SERVER:
                level, name, framing = socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([158, 8 + hops, 0, 0])
            else:
                level, name = socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS
                framing = bytes([0, hops // 8, 0x1e, 4 + hops])
            for option in [framing + wrapping, b""]:
                sender.setsockopt(level, name, option)
                sender.send(b"wrapped" if option else b"bare")
            assert receiver.recv(9) == b"bare" and guard.number("guard_wrapped") == 1


@pytest.mark.parametrize("mtu", [1420, 1280])
def test_wrapped_packets_cross_a_tunnel_of_bare_packets(net: Network, mtu: int) -> None:
    street = Street(net)
    with tunnel(street.wide, street.narrow, mtu):
        street.start()
        street.assert_carries_tcp()


@pytest.mark.radio
@pytest.mark.parametrize("kind", ["gre", "sit mode any"], ids=["gre", "sit"])
def test_wrapped_packets_cross_a_tunnel_whose_path_is_narrower_than_it(net: Network, kind: str) -> None:
    street = Street(net)
    net.link(street.wide, street.narrow)
    for router, peer, own in [(street.chosen, "wide", 1), (street.wide, "chosen", 2)]:
        router.mesh[0] = "tunnel"
        router.run("ip -batch -", stdin=f"address add 172.20.0.{own}/24 dev to-{peer}\n"
                   f"link add tunnel up type {kind} local 172.20.0.{own} remote 172.20.0.{3 - own} ttl 64\n"
                   f"route add 172.20.0.{3 - own} dev to-{peer} mtu 1400\n")
    street.start()
    street.assert_carries_tcp()


@pytest.mark.parametrize("address, match", [(SERVER, "ip hdrlength > 5"), (SERVER6, "ip6 nexthdr 60")])
def test_a_switch_that_drops_wrapped_packets_is_named_and_avoided(net: Network, address: str,
                                                                  match: str) -> None:
    border = add_border(net, add_internet(net), "border", 1, **SETTINGS)
    lamp, relay = (net.router(name, True, **SETTINGS) for name in ["lamp", "relay"])
    net.radio(border, lamp)
    net.link(border, relay)
    net.link(relay, lamp)
    net.air.nft("table bridge switch { chain options { type filter hook forward priority 0;"
                f' iifname "ch-*" {match} drop; }}; }}')
    net.start(border, lamp, relay)
    phone = served_phone(net, lamp)

    def faults() -> list[str]:
        return [fault for router in [border, lamp] for fault in router.ctl("status")["faults"]]

    phone.wait_to_ping(address)
    wait_for("a fault", lambda: phone.pings(address) and faults())
    assert all("on mesh0 drops packets with IP options" in fault for fault in faults())
    net.air.nft("delete table bridge switch")
    wait_for("the fault to end", lambda: not faults())
