"""A connection keeps to the border that really has it, and its phone hears when none has."""

import contextlib
import select
import socket
import struct
import time
from typing import Iterator

import pytest

from rig import POOL, Network, Phone, wait_for
from rig.border import SERVER
from rig.open_bug import open_bug, the_bug
from rig.providers import Call, Providers, connect, seen_as
from rig.waiting import repeating
from test_forgotten_connections import listener, lose_power
from test_hints import passes
from test_untranslated_exits import exit_of

MUTE = "table inet mute { chain leaving { type filter hook output priority 0; meta l4proto tcp drop; }; }"


@contextlib.contextmanager
def beside_a_dead_twin(net: Network) -> Iterator[tuple[Providers, Phone, socket.socket, socket.socket]]:
    """A connection by the second border, with the ports of one that the first still has."""
    district = Providers(net)
    phone = district.start()
    with district.server.socket() as server:
        server.bind((SERVER, 443))
        server.listen()

        def call() -> tuple[socket.socket, socket.socket]:
            near = phone.socket()
            near.settimeout(10)
            near.bind(("", 40000))
            near.connect((SERVER, 443))
            return near, server.accept()[0]

        dead, dead_far = call()
        assert passes(dead, dead_far)
        phone.nft(MUTE)
        dead.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        dead.close()
        phone.run("nft delete table inet mute")
        phone.roam(district.lamps[1])
        district.wait_for_exit(phone, district.borders[1])
        near, far = call()
        with near, far, dead_far:
            assert far.getpeername()[0] == district.public_address(district.borders[1])
            yield district, phone, near, far


@pytest.mark.parametrize("lamp", [0, 2], ids=["old-hint", "no-hint"])
def test_a_dead_connection_with_the_same_ports_takes_over_no_working_one(net: Network, lamp: int) -> None:
    with beside_a_dead_twin(net) as (district, phone, near, far):
        phone.roam(district.lamps[lamp])
        phone.wait_to_ping(SERVER)
        assert passes(near, far)


@pytest.mark.long
@open_bug("a number that was copied from the last daemon's programs denies nothing")
def test_a_dead_connection_at_a_restarted_border_takes_over_none_in_an_outage(net: Network) -> None:
    with beside_a_dead_twin(net) as (district, phone, near, far):
        twins, own = district.borders[:2]
        twins.stop()
        net.start(twins)
        assert passes(near, far)
        district.set_provider(own, up=False)
        district.wait_for_exit_of_calls(phone, twins, district.borders[2])
        time.sleep(3)  # until its provider is silent
        net.cut_off(district.lamps[1])
        phone.roam(district.lamps[0])
        district.wait_for_exit(phone, twins)
        near.send(b"?")
        time.sleep(1)
        district.set_provider(own, up=True)
        with the_bug():
            assert select.select([far], [], [], 20)[0]


def test_a_call_goes_back_from_a_border_that_its_first_datagrams_met_in_vain(net: Network) -> None:
    district = Providers(net)
    phone, near = district.start(), district.borders[0]
    district.set_provider(near, up=False)
    call = Call(district.server, SERVER, phone, insists=True)
    with contextlib.closing(call), repeating(call.step, 0.02):
        call.wait_for_progress("its start")
        (own,) = [each for each in district.borders if district.public_address(each) == call.client_seen_as]
        district.set_provider(near, up=True)
        district.wait_for_exit_of_calls(phone, near)
        with call.may_move():
            district.set_provider(own, up=False)
            call.wait_to_move()
            district.set_provider(own, up=True)
            call.wait_to_go_back("its provider's return")


def test_an_untranslated_connection_moves_though_another_border_has_nat(net: Network) -> None:
    district = Providers(net)
    first, second, spare = district.borders
    first.settings["nat"] = second.settings["nat"] = False
    spare.settings["uplink_preference"] = 50
    district.server.run(f"ip route add {POOL} via {district.public_address(first)}")
    net.start(*district.routers)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    wait_for("the first border", lambda: exit_of(district.lamps[0]) == first.name)
    wait_for("a way out with no NAT", lambda: seen_as(district.server, phone) == phone.address)
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        assert passes(near, far)
        net.cut_off(first)
        district.server.run(f"ip route replace {POOL} via {district.public_address(second)}")
        assert passes(near, far)


@pytest.mark.parametrize("stops_first", [True, False], ids=["during", "just-before"])
def test_a_listener_that_left_a_restarting_router_is_told_of_a_reboot(net: Network, stops_first: bool) -> None:
    with listener(net, SERVER) as (district, phone, near, _):
        old, new = district.lamps[:2]
        time.sleep(3)  # or the roam would replay the SYN-ACK, and the phone would answer it
        if stops_first:
            old.stop()
        phone.roam(new)
        district.wait_for_exit(phone, district.borders[1])
        if not stops_first:
            old.stop()
        net.start(old)
        lose_power(district.borders[0])
        assert select.select([near], [], [], 30)[0]
