"""A connection keeps its exit: the kernel's own TCP and a call, behind NAT at three providers and in IPv6."""

import contextlib
import os
import random
import select
import time
from typing import Callable

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, SERVER6
from rig.providers import Call, Connections, Providers, calling, connect
from rig.waiting import repeating


@pytest.fixture
def district(net: Network) -> Providers:
    return Providers(net)


def test_connections_keep_their_exits_as_a_phone_walks_past_every_border(district: Providers) -> None:
    phone = district.start()
    with district.connections(phone) as first:
        phone.roam(district.lamps[1])
        district.wait_for_exit_of_calls(phone, district.borders[1])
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
@pytest.mark.alone
def test_in_a_cut_of_ten_seconds_a_download_waits_and_a_call_moves_and_goes_back(district: Providers) -> None:
    phone, lost = district.start(), district.borders[0]
    with district.connections(phone) as before, contextlib.ExitStack() as stack:
        call = before.each[0]
        assert isinstance(call, Call)
        with before.parted_from_their_exits("the merge"):
            district.net.cut_off(lost)
            cut_at = time.monotonic()
            assert district.wait_for_exit_of_calls(phone, *district.borders[1:]) < 2
            call.wait_to_move()
            during = stack.enter_context(district.connections(phone))
            time.sleep(max(0, cut_at + 10 - time.monotonic()))
            district.mend_links()
            district.wait_for_exit(phone, lost)
        for made in [before, during]:
            made.wait_for_progress("the merge")


@pytest.mark.alone
def test_new_connections_leave_a_dead_provider_within_two_seconds_and_its_return_resets_none(
        district: Providers) -> None:
    phone, lost = district.start(), district.borders[0]
    with district.connections(phone) as before, contextlib.ExitStack() as stack:
        with before.parted_from_their_exits("the provider's return"):
            district.set_provider(lost, up=False)
            assert district.wait_for_exit_of_calls(phone, *district.borders[1:]) < 2
            during = stack.enter_context(district.connections(phone))
            district.set_provider(lost, up=True)
            district.wait_for_exit(phone, lost)
        for made in [before, during]:
            made.wait_for_progress("the provider's return")


@pytest.mark.long
@pytest.mark.parametrize("lost", [1, 3], ids=["its_exit", "every_border"])
def test_a_lost_exits_connections_are_ended_after_thirty_seconds(district: Providers, lost: int) -> None:
    """A call is ended only if no border is left for it."""
    phone = district.start()
    near, far = connect(district.server, SERVER, phone)
    with near, far, calling(district.server, SERVER, phone) as call, call.may_move():
        for border in district.borders[:lost]:
            district.net.cut_off(border)
        cut_at = time.monotonic()
        holds_for("the call is not refused", lambda: not call.error, 29)
        assert not select.select([near], [], [], 0)[0]
        # The border is in reach until its trail ends, which takes 10 s at most.
        near.settimeout(cut_at + 42 - time.monotonic())
        with pytest.raises(ConnectionResetError):
            near.recv(1)  # The phone only waits.
        if lost == len(district.borders):
            wait_for("the call to be refused", lambda: isinstance(call.error, ConnectionRefusedError), 5)
        else:
            call.wait_to_move()
            assert not call.error
            district.wait_for_exit(phone, *district.borders[1:])


def test_a_busy_phones_call_goes_back_to_a_provider_that_returns(district: Providers) -> None:
    phone = district.start()
    for port in range(10_000, 10_200):
        phone.send_udp(phone.address, SERVER, b"filler", port)
    with calling(district.server, SERVER, phone) as call:
        with call.may_move():
            district.set_provider(district.borders[0], up=False)
            time.sleep(5)
            district.set_provider(district.borders[0], up=True)
            call.wait_to_go_back("the provider's return")
        call.wait_for_progress("the provider's return")


def test_a_call_goes_back_after_its_phone_has_visited_a_border_beyond_a_cut(district: Providers) -> None:
    phone, crowded = district.start(), district.borders[0]
    for port in range(10_000, 10_200):
        phone.send_udp(phone.address, SERVER, b"filler", port)
    district.set_provider(crowded, up=False)
    time.sleep(4)
    with calling(district.server, SERVER, phone) as call:
        district.set_provider(crowded, up=True)
        time.sleep(2)
        call.wait_for_progress("another provider's return")
        with call.may_move():
            district.net.cut_off(crowded)
            phone.roam(crowded)
            time.sleep(4)
            district.mend_links()
            call.wait_to_go_back("the cut's end")
        call.wait_for_progress("the cut's end")


def test_a_call_keeps_its_exit_through_its_borders_restart_while_its_phone_roams(district: Providers) -> None:
    phone, border = district.start(), district.borders[0]
    with district.connections(phone) as made:
        for end, lamp in [(Router.stop, district.lamps[1]), (Router.kill, district.lamps[2])]:
            end(border)
            phone.roam(lamp)
            wait_for("its border to be missed", lambda: lamp.number("working_borders") == 2)
            made.wait_for_progress("a roam while its border had no daemon")
            border.start()
            for router in [district.lamps[0], lamp]:
                phone.roam(router)
                made.wait_for_progress("a roam while its border started")
            district.net.settle(*district.routers)
            made.wait_for_progress("the restart")


@pytest.mark.parametrize("fault", ["paused", "killed"])
def test_old_and_new_flows_get_out_while_every_daemon_is_stopped(district: Providers, fault: str) -> None:
    """The old ones are silent from before the last roam, so its router has no hint for the calls."""
    phone, server = district.start(), district.server
    with contextlib.ExitStack() as stack:
        calls, connections = [], []
        for lamp, border in zip(district.lamps[:2], district.borders):
            phone.roam(lamp)
            district.wait_for_exit_of_calls(phone, border)
            for address in [SERVER, SERVER6]:
                calls.append(stack.enter_context(contextlib.closing(Call(server, address, phone))))
                connections.append([stack.enter_context(end) for end in connect(server, address, phone)])
        assert len({call.client_seen_as for call in calls[::2]}) == 2
        phone.roam(district.lamps[2])
        district.wait_for_exit(phone, district.borders[2])
        phone.wait_to_ping(SERVER6)
        for router in district.routers:
            stack.enter_context(router.paused())
        if fault == "killed":
            for router in district.routers:
                router.kill()
        for near, far in connections:
            for sender, receiver in [(near, far), (far, near)]:
                sender.send(b"?")
                assert receiver.recv(1) == b"?"
        for call in calls:
            with repeating(call.step, 0.02):
                call.wait_for_progress("every daemon stopped")
        with district.connections(phone) as new:
            new.wait_for_progress("every daemon stopped")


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
        district.mend_links()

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
                both = Connections(lasting.each + recent.each)
                parts = fault in [roam_during_a_cut, roam_while_a_provider_is_down]
                with both.parted_from_their_exits(fault.__name__) if parts else contextlib.nullcontext():
                    fault()
                    net.settle(*district.routers)
                both.wait_for_progress(fault.__name__)
