"""A router's record of a TCP connection's exit is only a hint. Only the borders' NATs know."""

import contextlib
import select
import socket
import time
from typing import Iterator

import pytest

from rig import Capture, Network, Node, Phone, wait_for
from rig.border import SERVER
from rig.providers import Providers, connect


def passes(near: socket.socket, far: socket.socket) -> bool:
    near.send(b"?")
    far.settimeout(30)
    return far.recv(1) == b"?"


def connect_many(stack: contextlib.ExitStack, district: Providers, phone: Phone,
                 count: int) -> list[list[socket.socket]]:
    return [[stack.enter_context(end) for end in connect(district.server, SERVER, phone)] for _ in range(count)]


@pytest.mark.parametrize("fault", ["border_restarts", "router_dies"])
def test_a_connection_takes_the_exit_whose_syn_ack_the_phone_took(net: Network, fault: str) -> None:
    district = Providers(net)
    phone, server, first = district.start(), district.server, district.borders[0]
    for border in district.borders:
        border.nft("table ip loss { chain arriving { type filter hook prerouting priority raw; "
                   "tcp sport 443 drop; }; }")
    with server.socket() as listener, phone.socket() as near:
        listener.bind((SERVER, 443))
        listener.listen()
        listener.settimeout(40)
        near.setblocking(False)
        near.connect_ex((SERVER, 443))
        wait_for("a SYN", lambda: district.public_address(first) in server.run("ss -Htn state syn-recv"))
        if fault == "border_restarts":
            first.stop()
        else:
            net.cut_off(district.lamps[0])
            phone.roam(district.lamps[1])
        wait_for("a SYN by another border", lambda: len(server.run("ss -Htn state syn-recv").splitlines()) > 1)
        if fault == "border_restarts":
            first.start()
        first.nft("delete table ip loss")
        assert select.select([], [near], [], 40)[1]
        near.send(b"?")
        far, caller = listener.accept()
        with far:
            assert caller[0] == district.public_address(first) and passes(near, far)


def acknowledge(phone: Phone, rule: str) -> None:
    phone.run("nft -f -", stdin="flush ruleset\ntable ip other { chain out { "
              f"type filter hook output priority 0; tcp flags & syn == 0 tcp dport 443 {rule}; }}; }}")


@contextlib.contextmanager
def half_open(server: Node, phone: Phone) -> Iterator[tuple[socket.socket, socket.socket]]:
    """Gives the server's listener and the phone's end, whose acknowledgements are dropped."""
    with server.socket() as listener, phone.socket() as near:
        listener.bind((SERVER, 443))
        listener.listen()
        listener.settimeout(30)
        acknowledge(phone, "drop")
        near.settimeout(30)
        near.connect((SERVER, 443))
        yield listener, near


def test_a_border_knows_after_its_restart_which_syn_ack_it_sent(net: Network) -> None:
    district = Providers(net)
    phone, server, border = district.start(), district.server, district.borders[0]
    with half_open(server, phone) as (_, near):
        border.stop()
        net.start(border)
        district.wait_for_exit(phone, border)
        frames = Capture(server, border.name)
        acknowledge(phone, "tcp ackseq set tcp ackseq ^ 0x40000000")  # as if it had taken another border's
        near.send(b"by the wrong border")
        wait_for("a refusal", lambda: any(each.number("kernel_wrong_exit") for each in district.borders))
        assert not frames.received(b"by the wrong border")


def test_a_download_that_begins_as_its_borders_next_daemon_takes_over_goes_on(net: Network) -> None:
    district = Providers(net, link_kbps=1000000)
    phone, server, border = district.start(), district.server, district.borders[0]
    for other in district.borders[1:]:  # so that new connections stay with the one that restarts
        net.cut_off(other)
        other.kill()
    wait_for("them to be missed", lambda: int(district.lamps[0].ctl("status")["routers"]) == 4)
    border.stop()
    # It polls for each answer of the last daemon's programs.
    calls = border.folder / "calls"
    border.program = ["strace", "-D", "-o", calls, "-etrace=sendto,poll,ppoll",
                      "-einject=poll,ppoll:delay_exit=150ms", *border.program]
    border.start()
    border.daemon.wait_for_output("neighbour_up", 90)
    with half_open(server, phone) as (listener, near):
        wait_for("a question of a gate's length",
                 lambda: " = 26\n" in calls.read_text() or "\nready\n" in border.daemon.output(), 90)
        acknowledge(phone, "accept")
        near.send(b"?")
        with listener.accept()[0] as far, near.makefile("rb") as download:
            far.settimeout(30)
            assert far.recv(1) == b"?"
            for _ in range(20):
                far.sendall(bytes(10000))
                assert len(download.read(10000)) == 10000
            border.daemon.wait_for_output("\nready\n", 90)
            near.send(b"!")
            assert far.recv(1) == b"!"


def test_hundreds_of_connections_outlive_their_router(net: Network) -> None:
    district = Providers(net)
    phone = district.start()
    with contextlib.ExitStack() as stack:
        made = []
        for lamp, border in zip(district.lamps[:2], district.borders):
            phone.roam(lamp)
            district.wait_for_exit(phone, border)
            made += connect_many(stack, district, phone, 240)
        net.cut_off(district.lamps[1])
        phone.roam(district.lamps[2])
        district.wait_for_exit(phone, district.borders[2])
        for near, _ in made:
            near.send(b"?")
            time.sleep(0.005)
        for near, far in made:
            assert passes(near, far)


@pytest.mark.long
def test_every_idle_connection_is_told_of_its_dead_border_after_its_routers_restart(net: Network) -> None:
    district = Providers(net)
    phone, lamp = district.start(), district.lamps[0]
    with contextlib.ExitStack() as stack:
        made = connect_many(stack, district, phone, 300)
        lamp.stop()
        lamp.start()
        net.settle(*district.routers)
        net.cut_off(district.borders[0])
        for near, _ in made:
            near.settimeout(55)
            with pytest.raises(ConnectionResetError):
                near.recv(1)
