"""A connection keeps its exit: the kernel's own TCP and a call, behind NAT at three providers and in IPv6."""

import os
import random
import time
from typing import Callable

import pytest

from rig import Network, Router, wait_for
from rig.border import SERVER
from rig.providers import Providers, calling, connect


@pytest.fixture
def district(net: Network) -> Providers:
    return Providers(net)


def test_connections_keep_their_exits_as_a_phone_walks_past_every_border(district: Providers) -> None:
    phone = district.start()
    with district.connections(phone) as first:
        phone.roam(district.lamps[1])
        district.wait_for_exit(phone, district.borders[1])
        with district.connections(phone) as second:
            assert [made.each[0].client_seen_as for made in [first, second]] == [
                district.public_address(border) for border in district.borders[:2]]
            for router in [district.lamps[2], *district.borders, district.lamps[0]]:
                phone.roam(router)
                for made in [first, second]:
                    made.wait_for_progress(f"the roam to {router.name}")
    for border in district.borders:
        assert border.number("uplink_bytes_in") / 4 > border.number("uplink_bytes_out") > 10_000


def test_connections_outlive_a_roam_whose_old_router_is_dead(district: Providers) -> None:
    phone = district.start()
    with district.connections(phone) as made:
        for old, new in [district.lamps[:2], (district.lamps[1], district.borders[2])]:
            old.kill()
            district.net.cut_off(old)
            phone.roam(new)
            made.wait_for_progress(f"the roam to {new.name}")


@pytest.mark.parametrize("end", [Router.stop, Router.kill], ids=["stopped", "killed"])
def test_connections_outlive_restarts_of_their_router_and_their_border(
        district: Providers, end: Callable[[Router], None]) -> None:
    phone, lamp, border = district.start(), district.lamps[1], district.borders[0]
    with district.connections(phone) as made:
        phone.roam(lamp)
        made.wait_for_progress("the roam")
        # So the lamppost's next daemon can learn of the flows only from its kernel.
        for router in [lamp, border]:
            end(router)
        made.wait_for_progress("the daemons ended")
        lamp.start()
        lamp.wait_ready()
        wait_for("the lamppost to take over", lambda: lamp.number("graceful_restarts"))
        border.start()
        district.net.settle(*district.routers)
        made.wait_for_progress("the restarts")


def test_a_connection_that_began_while_no_daemon_ran_keeps_its_exit(district: Providers) -> None:
    phone, lamp = district.start(), district.lamps[0]
    phone.pin_gateway()
    lamp.kill()
    with district.connections(phone) as made:
        lamp.start()
        district.net.settle(*district.routers)
        phone.roam(district.lamps[1])
        made.wait_for_progress("the roam")


def test_connections_outlive_a_reboot_of_their_router(district: Providers) -> None:
    phone, lamp = district.start(), district.lamps[1]
    with district.connections(phone) as made:
        phone.roam(lamp)
        made.wait_for_progress("the roam")
        phone.leave()
        lamp.kill()
        lamp.run(*lamp.program, "--config", lamp.configure(), "--clean")
        lamp.start()
        phone.roam(lamp)
        made.wait_for_progress("the reboot")


@pytest.mark.long
def test_connections_outlive_a_cut_of_ten_seconds_and_the_merge(district: Providers) -> None:
    phone, lost = district.start(), district.borders[0]
    with district.connections(phone) as before:
        district.net.cut_off(lost)
        mend_at = time.monotonic() + 10
        assert district.wait_for_exit(phone, *district.borders[1:]) < 2
        with district.connections(phone) as during:
            time.sleep(max(0, mend_at - time.monotonic()))
            for link in district.net.links:
                link.mend()
            district.wait_for_exit(phone, lost)
            for made in [before, during]:
                made.wait_for_progress("the merge")


def test_new_connections_leave_a_dead_provider_within_two_seconds_and_its_return_resets_none(
        district: Providers) -> None:
    phone, lost = district.start(), district.borders[0]
    with district.connections(phone) as before:
        district.set_provider(lost, up=False)
        assert district.wait_for_exit(phone, *district.borders[1:]) < 2
        with district.connections(phone) as during:
            district.set_provider(lost, up=True)
            district.wait_for_exit(phone, lost)
            for made in [before, during]:
                made.wait_for_progress("the provider's return")


@pytest.mark.long
def test_a_lost_exits_connections_are_ended_after_thirty_seconds(district: Providers) -> None:
    phone = district.start()
    # The server would refuse a datagram that came by another exit, but the refusal must be the router's.
    district.server.nft("table ip quiet { chain out { type filter hook output priority 0; "
                        "icmp type destination-unreachable drop; }; }")
    near, far = connect(district.server, SERVER, phone)
    with near, far, calling(district.server, SERVER, phone) as call:
        district.net.cut_off(district.borders[0])
        cut_at = time.monotonic()
        near.settimeout(42)  # The border is in reach until its trail ends, which takes 10 s at most.
        with pytest.raises(ConnectionResetError):
            near.recv(1)  # The phone only waits.
        assert time.monotonic() - cut_at > 29
        wait_for("the call to be refused", lambda: isinstance(call.error, ConnectionRefusedError), 5)
    district.wait_for_exit(phone, *district.borders[1:])


def test_a_call_beyond_a_phones_set_of_flows_outlives_a_short_cut(district: Providers) -> None:
    phone = district.start()
    for port in range(10_000, 10_200):
        phone.send_udp(phone.address, SERVER, b"filler", port)
    with calling(district.server, SERVER, phone) as call:
        district.set_provider(district.borders[0], up=False)
        time.sleep(5)
        district.set_provider(district.borders[0], up=True)
        call.wait_for_progress("the provider's return")


def test_a_call_is_not_taken_for_one_that_a_border_beyond_a_cut_had_no_room_for(district: Providers) -> None:
    phone, crowded = district.start(), district.borders[0]
    for port in range(10_000, 10_200):
        phone.send_udp(phone.address, SERVER, b"filler", port)
    district.set_provider(crowded, up=False)
    time.sleep(4)
    with calling(district.server, SERVER, phone) as call:
        district.set_provider(crowded, up=True)
        time.sleep(2)
        district.net.cut_off(crowded)
        phone.roam(crowded)
        time.sleep(4)
        for link in district.net.links:
            link.mend()
        call.wait_for_progress("the cut's end")


def test_a_lampposts_own_connections_keep_their_exit(district: Providers) -> None:
    district.start()
    lamp = district.lamps[0]
    with district.connections(lamp) as made:
        lamp.run("ip link set to-b0 down")
        lamp.run("ip link set to-r2 down")
        district.wait_for_exit(lamp, district.borders[1])
        made.wait_for_progress("another border became the nearest")


@pytest.mark.long
def test_connections_outlive_roams_and_faults_at_random(district: Providers) -> None:
    """TIDEMESH_SOAK_SECONDS makes it longer."""
    phone, net, dice = district.start(), district.net, random.Random(1)

    def roam() -> None:
        phone.roam(dice.choice(district.routers))

    def roam_during_a_restart() -> None:
        router = dice.choice(district.routers)
        dice.choice([router.kill, router.stop])()
        roam()
        router.start()

    def roam_during_a_cut() -> None:
        net.cut_off(dice.choice(district.routers))
        roam()
        time.sleep(dice.uniform(0, 5))
        for link in net.links:
            link.mend()

    def roam_while_a_provider_is_down() -> None:
        border = dice.choice(district.borders)
        district.set_provider(border, up=False)
        roam()
        time.sleep(dice.uniform(0, 5))
        district.set_provider(border, up=True)

    faults = [roam, roam_during_a_restart, roam_during_a_cut, roam_while_a_provider_is_down]
    end = time.monotonic() + float(os.environ.get("TIDEMESH_SOAK_SECONDS", 20))
    with district.connections(phone) as lasting:
        while time.monotonic() < end:
            fault = dice.choice(faults)
            print(fault.__name__)
            with district.connections(phone) as recent:
                fault()
                net.settle(*district.routers)
                for made in [lasting, recent]:
                    made.wait_for_progress(fault.__name__)
