"""Updating a district from one signed bundle. The test plays the service manager."""

import os
import subprocess
import tarfile
from pathlib import Path

import pytest

from rig import Network, Transfer, holds_for, wait_for
from rig.switching import START_AGAIN, WIDE, start_as_it_is, tidemeshd
from rig.updating import (CANNOT_START, CTL, FAST, UPDATED, Desk, begin_another_boot, program_of, progress,
                          started, supervised, wait_for_steps)


@pytest.mark.long
def test_a_dozen_routers_update_under_traffic_with_one_off_and_one_split(net: Network, desk: Desk) -> None:
    routers = net.ring(10, operator_key=desk.key, link_kbps=FAST)
    off, apart = spurs = [net.router(name, operator_key=desk.key, link_kbps=FAST) for name in ["off", "apart"]]
    net.link(routers[2], off)
    bridge = net.link(routers[7], apart)
    routers += spurs
    net.start(*routers)
    near, far = net.phone("near", routers[0]), net.phone("far", routers[5])
    near.lease()
    near.wait_to_ping(far.lease())
    package = desk.folder / "tidemesh.tar.gz"
    with tarfile.open(package, "w:gz", compresslevel=1) as archive:
        archive.add(desk.program, "usr/bin/tidemeshd")
    bundle = desk.sign("next", 'management = "fd00:7::/64"\n', trial_s=3, package=package)
    off.stop()
    bridge.cut()
    wait_for("both to be missed", lambda: routers[0].number("routers") == 10)

    with supervised(routers), Transfer(near, near.address, far) as download:
        routers[0].run("sh", "-c", f"{CTL} update - <{bundle}")
        wait_for_steps(routers[3], "next", installed=10, unheard=2)
        download.wait_for_progress("the update")
        start_as_it_is(off)
        bridge.mend()
        wait_for_steps(routers[3], "next", installed=12)
    for router in routers:
        assert program_of(router) == UPDATED
        assert (router.folder / UPDATED).read_bytes() == desk.program.read_bytes()
        assert router.ctl("status")["address"].startswith("fd00:7:")
    assert routers[3].run(CTL, "update").split() == "update next wave 3 of 3 installed 12".split()


def test_a_damaged_unsigned_or_older_bundle_is_refused(net: Network, desk: Desk, tmp_path: Path) -> None:
    router, _ = started(net, desk, 2)
    assert tidemeshd(router, "--hold") == ""
    older, good = desk.sign("older").read_bytes(), desk.sign("good")
    whole = good.read_bytes()

    def refusal(bundle: bytes) -> str:
        (tmp_path / "given").write_bytes(bundle)
        done = router.attempt(CTL, "update", tmp_path / "given")
        assert done.returncode == 2
        return done.stderr

    for place in [40, 130, len(whole) // 2, len(whole) - 1]:
        assert "damaged" in refusal(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:])
    assert "cut short" in refusal(whole[:-1])
    assert "not a signed bundle" in refusal(desk.program.read_bytes())
    assert "not signed with" in refusal(Desk(tmp_path / "stranger").sign("good").read_bytes())
    assert progress(router) == {} and os.listdir(router.folder / "state/update") == []
    router.run(CTL, "update", good)
    assert "later bundle" in refusal(older)
    assert "held" in wait_for_steps(router, "good", unable=1, waiting=1)["troubles"][0]["reason"]


def test_a_router_knows_of_an_update_as_soon_as_it_has_taken_it(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    assert tidemeshd(router, "--hold") == ""
    # A large bundle takes long to load.
    with desk.program.open("ab") as program:
        program.write(os.urandom(24 << 20))
    for label in ["first", "second"]:
        answer = router.run("sh", "-c", f"{CTL} update {desk.sign(label)} >/dev/null && {CTL} update")
        assert answer.split()[:2] == ["update", label]


def test_a_bundle_cannot_change_what_would_split_the_district(desk: Desk) -> None:
    with pytest.raises(subprocess.CalledProcessError) as refused:
        desk.sign("wider", f'lease_s = 600\npool = "{WIDE}"\n')
    assert "changes.toml:2: pool:" in refused.value.stderr and not (desk.folder / "wider.bundle").exists()


@pytest.mark.parametrize("settings, reason", [(CANNOT_START, "dns: phones cannot"), ('mesh = ["absent0"]', "")],
                         ids=["cannot start", "falls ill"])
def test_a_bad_update_goes_back_and_stops_at_its_first_router(net: Network, desk: Desk, settings: str,
                                                              reason: str) -> None:
    first, other = routers = started(net, desk, 2)
    untouched = other.daemon
    with supervised(routers):
        first.run(CTL, "update", bundle := desk.sign("bad", settings))
        assert reason in wait_for_steps(other, "bad", went_back=1, waiting=1)["troubles"][0]["reason"] != ""
        wait_for("the stop", lambda: progress(other).get("stopped") is True)
        assert other.attempt(CTL, "update").returncode == 1
        holds_for("the other router runs on", untouched.running, 1)
        assert "has stopped" in other.attempt(CTL, "update", bundle).stderr
    assert program_of(first) == "tidemeshd"


@pytest.mark.long
def test_a_crash_on_trial_goes_back_to_the_update_before(net: Network, desk: Desk) -> None:
    first, other = routers = started(net, desk, 2)
    with supervised(routers):
        first.run(CTL, "update", desk.sign("good", 'management = "fd00:7::/64"', trial_s=3))
        wait_for_steps(other, "good", installed=2)
        first.run(CTL, "update", desk.sign("crashes", 'management = "fd00:8::/64"', trial_s=100))
        wait_for_steps(other, "crashes", on_trial=1, waiting=1)
        first.stop()  # which is no crash
        start_as_it_is(first)
        first.wait_ready()
        assert first.ctl("status")["address"].startswith("fd00:8:")
        first.kill()
        wait_for_steps(other, "crashes", went_back=1, waiting=1)
    assert program_of(first) == UPDATED and first.ctl("status")["address"].startswith("fd00:7:")


@pytest.mark.long
def test_an_updated_router_still_switches_and_yields_to_a_package(net: Network, desk: Desk) -> None:
    first, other = routers = started(net, desk, 2)
    with supervised(routers):
        first.run(CTL, "update", desk.sign("good", trial_s=3))
        wait_for_steps(other, "good", installed=2)
        for router in routers:
            assert tidemeshd(router, "--hold") == ""
            router.configure(pool=WIDE)
        with open(other.folder / "tidemeshd", "ab") as by_hand:
            by_hand.write(b"another build")
        for router in routers:
            assert tidemeshd(router, "--stage", "wider") == ""
        first.ctl("switch", "wider", "--operator-key", str(desk.folder / "secret"))
        wait_for("the switch", lambda: all(WIDE in router.attempt(CTL, "status").stdout for router in routers))
    assert [program_of(router) for router in routers] == [UPDATED, "tidemeshd"]


@pytest.mark.long
def test_a_router_with_no_room_holds_up_no_other_and_follows_once_it_has(net: Network, desk: Desk) -> None:
    first, _, cramped = routers = net.ring(3, operator_key=desk.key, link_kbps=FAST)
    cramped.run("mount --mkdir -t tmpfs -o size=1m tmpfs state")
    net.start(*routers)
    with supervised(routers):
        first.run(CTL, "update", desk.sign("next", trial_s=3))
        (trouble,) = wait_for_steps(first, "next", installed=2, unable=1)["troubles"]
        assert trouble["name"] == cramped.name and "No space left" in trouble["reason"]
        cramped.run("mount -o remount,size=100m state")
        wait_for_steps(first, "next", installed=3)


def test_a_trial_outlasts_three_power_cuts_and_ends_at_the_fourth(net: Network, desk: Desk) -> None:
    first, other = started(net, desk, 2)
    first.run(CTL, "update", desk.sign("next", trial_s=1000))
    assert first.daemon.wait() == START_AGAIN
    for _ in range(4):
        start_as_it_is(first)
        first.daemon.wait_for_output("started as")
        assert program_of(first) == "state/update/trial/tidemeshd"
        first.kill()
        begin_another_boot(first)
    start_as_it_is(first)
    first.daemon.wait_for_output("started as")
    assert program_of(first) == "tidemeshd"
    assert "went down 4 times" in wait_for_steps(other, "next", went_back=1, waiting=1)["troubles"][0]["reason"]


@pytest.mark.long
def test_a_router_that_missed_an_update_gets_it_though_a_later_one_stopped(net: Network, desk: Desk) -> None:
    first, other, off = routers = started(net, desk, 3)
    off.stop()
    wait_for("its loss", lambda: first.number("routers") == 2)
    with supervised(routers):
        first.run(CTL, "update", desk.sign("good", trial_s=3))
        wait_for_steps(other, "good", installed=2, unheard=1)
        wait_for("the last wave", lambda: ("wave", 3) in progress(other).items())
        first.run(CTL, "update", desk.sign("bad", CANNOT_START))
        wait_for_steps(other, "bad", went_back=1, waiting=1, unheard=1)
        start_as_it_is(off)
        wait_for_steps(other, "bad", went_back=1, waiting=2)
        wait_for("the good update", (off.folder / UPDATED).exists)
    assert program_of(off) == UPDATED
