"""From 0.5.0 to this release by 0.5.0's own `tidemeshctl update`, and back, under traffic."""

import contextlib
import re
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from rig import BUILD, Network, Router, Transfer, wait_for
from rig.access_point import AccessPoint
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.providers import calling
from rig.state import kept_by
from rig.switching import restart_after_switch, tidemeshd
from rig.updating import (CTL, FAST, UPDATED, Desk, begin_another_boot, program_of, progress, supervised,
                          wait_for_steps)
from test_forwarding import tunnel

OLD = BUILD / "release-0.5.0"
PEST, LATER_PEST = "02:00:00:00:99:01", "02:00:00:00:99:02"

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")]


class District:
    """A border and a ring of three on 0.5.0, enrolled, with two leases, a ban and an admission."""

    def __init__(self, net: Network, desk: Desk) -> None:
        self.net, self.desk, self.server = net, desk, add_internet(net)
        self.signed = ("--operator-key", str(desk.folder / "secret"))
        self.border, self.lamps = add_border(net, self.server), net.ring(3)
        net.link(self.border, self.lamps[0])
        self.routers = [self.border, *self.lamps]
        for router in self.routers:
            router.settings.update(ipv6=POOL6, operator_key=desk.key, link_kbps=FAST)
            router.program = [shutil.copy(OLD / "tidemeshd", router.folder)]
        net.start(*self.routers)
        wait_for("the keys", lambda: sum(bool(row["public_key"]) for row in self.border.ctl("routers")) == 4)
        self.near, self.far = net.phone("near", self.lamps[1]), net.phone("far", self.lamps[2])
        for phone in [self.near, self.far]:
            phone.lease(renew=True)
        for words in [("enrol", *self.signed), ("ban", PEST, *self.signed), ("admit", self.far.mac)]:
            self.border.run(OLD / "tidemeshctl", *words)
        self.far.address6()
        for address in [SERVER, SERVER6, self.near.address]:
            self.far.wait_to_ping(address)

    def give(self, label: str, release: Path, settings: str = "", trial_s: int = 8) -> None:
        subprocess.run(["strip", "-o", self.desk.program, release / "tidemeshd"], check=True)
        self.border.run(OLD / "tidemeshctl", "bundle", f"{label}.bundle", self.desk.program, "--trial", trial_s,
                        "--settings", self.border.write("changes.toml", settings), *self.signed)
        self.border.run(OLD / "tidemeshctl", "update", f"{label}.bundle")

    def versions(self) -> set[str]:
        return {router.ctl("status")["version"] for router in self.routers}

    @contextlib.contextmanager
    def losing_nothing(self, *later_bans: str) -> Iterator[None]:
        with (supervised(self.routers), Transfer(self.near, self.near.address, self.far) as chat,
              Transfer(self.server, SERVER, self.far) as download,
              calling(self.server, SERVER, self.far) as call,
              Transfer(self.server, SERVER6, self.far) as download6):
            yield
            self.net.settle(*self.routers)
            self.far.roam(self.lamps[0])
            for transfer in [chat, download, download6]:
                transfer.wait_for_progress("the update")
            call.wait_for_progress("the update")
        for address in [SERVER, SERVER6, self.near.address]:
            self.far.wait_to_ping(address)
        for router in self.routers:
            router.wait_to_ping(SERVER)
            assert kept_by(router).holders == {self.near.mac, self.far.mac}
            assert kept_by(router).bans == {PEST, *later_bans} and router.number("admissions") == 1


def verdict_of(router: Router) -> set[str]:
    """For a router that is the only one to take the bundle, or the first."""
    return wait_for("a verdict",
                    lambda: {"installed", "went_back"} & set(progress(router).get("routers", [])), 120)


def test_a_district_updates_and_is_then_given_the_old_release_again(net: Network, desk: Desk) -> None:
    district = District(net, desk)
    with district.losing_nothing(LATER_PEST):
        district.give("next", BUILD)
        wait_for_steps(district.border, "next", installed=4)
        assert "0.5.0" not in district.versions()
        district.border.ctl("ban", LATER_PEST, *district.signed)
        district.give("back", OLD)
        wait_for_steps(district.border, "back", installed=4)
    assert district.versions() == {"0.5.0"}


@pytest.mark.parametrize("failure", ["crashes", "falls ill"])
def test_a_failed_trial_goes_back_to_the_old_release(net: Network, desk: Desk, failure: str) -> None:
    district = District(net, desk)
    border = district.border
    with district.losing_nothing(LATER_PEST):
        if failure == "crashes":
            district.give("next", BUILD, trial_s=1000)
        else:
            district.give("next", BUILD, f'mesh = ["{border.mesh[0]}", "absent0"]')
        wait_for_steps(border, "next", on_trial=1, waiting=3)
        border.ctl("ban", LATER_PEST, *district.signed)
        if failure == "crashes":
            border.kill()
        wait_for_steps(border, "next", went_back=1, waiting=3)
    assert district.versions() == {"0.5.0"}


def test_the_update_itself_drops_settings_that_fail_after_a_power_cut(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", 'metrics_listen = "127.0.0.1:9100"', trial_s=5))
        wait_for_steps(router, "next", installed=1)
    router.kill()
    begin_another_boot(router)
    with router.inside():
        squatter = socket.create_server(("127.0.0.1", 9100))
    with squatter, supervised([router]):
        wait_for_steps(router, "next", went_back=1)
    assert program_of(router) == UPDATED


@pytest.mark.parametrize("way", ["restart", "switch"])
def test_the_old_package_runs_when_it_is_installed_again_after_the_new_one(net: Network, desk: Desk,
                                                                           way: str) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", trial_s=5))
        wait_for_steps(router, "next", installed=1)
    if way == "switch":
        assert tidemeshd(router, "--hold") == ""
        router.program = [BUILD / "tidemeshd"]
        assert tidemeshd(router, "--stage", "next") == ""
        router.ctl("switch", "next", "--force", "--operator-key", str(desk.folder / "secret"))
        restart_after_switch(router)
        wait_for("the end of its trial", lambda: not router.ctl("status")["switch_on_trial"], 90)
    for release in [OLD] if way == "switch" else [BUILD, OLD]:
        router.stop()
        router.program = [release / "tidemeshd"]
        net.start(router)
    assert router.ctl("status")["version"] == "0.5.0"


def test_a_trial_after_the_old_release_fails_at_an_interface_not_set_up(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    router.run(CTL, "update", desk.sign("next", trial_s=5))
    router.daemon.wait()
    router.run(f"tc qdisc del dev {router.mesh[0]} clsact")
    router.run(f"tc qdisc add dev {router.mesh[0]} ingress")
    with supervised([router]):
        reason = wait_for_steps(router, "next", went_back=1)["troubles"][0]["reason"]
    assert "set up" in reason and f"{router.mesh[0]}: " in reason


@pytest.mark.parametrize("narrow", [
    "wan0", pytest.param("to-nobody", marks=open_bug("0.5.0 does not note what it could not set up"))])
def test_an_interface_that_was_too_narrow_for_ipv6_before_fails_no_trial(net: Network, desk: Desk,
                                                                         narrow: str) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    net.link(border, net.node("nobody"))
    border.run(f"ip link set {narrow} mtu 1200")
    border.program = [OLD / "tidemeshd"]
    border.start()
    border.wait_ready()
    with supervised([border]):
        border.run(CTL, "update", desk.sign("next", trial_s=5))
        verdict = verdict_of(border)
    with the_bug():
        assert verdict == {"installed"}


@pytest.mark.parametrize("had_neighbour", [True, False])
def test_a_trial_after_the_old_release_misses_no_interface_left_out(net: Network, desk: Desk,
                                                                    had_neighbour: bool) -> None:
    _, middle, _ = routers = net.line(3, operator_key=desk.key)
    middle.program = [OLD / "tidemeshd"]
    net.start(*routers[:3 if had_neighbour else 2])
    with supervised([middle]):
        middle.run(CTL, "update", desk.sign("next", f'mesh = ["{middle.mesh[0]}"]', trial_s=5))
        assert verdict_of(middle) == {"went_back" if had_neighbour else "installed"}


@pytest.mark.parametrize("left_out", [True, False])
def test_a_trial_after_the_old_release_misses_no_tunnel_left_out(net: Network, desk: Desk,
                                                                 left_out: bool) -> None:
    near, middle = net.line(2)
    far = net.router("far")
    middle.program = [OLD / "tidemeshd"]
    middle.settings.update(operator_key=desk.key)
    with tunnel(middle, far, mtu=1400), middle.tun("other0"):
        middle.mesh.remove("other0")
        middle.run("ip link set other0 up")
        for router in [near, middle, far]:
            router.start()
        wait_for("them to meet", lambda: middle.number("routers") == 3)
        with supervised([middle]):
            middle.run(CTL, "update", desk.sign("next", f'mesh = ["{middle.mesh[0]}"]' * left_out, trial_s=5))
            assert verdict_of(middle) == {"went_back" if left_out else "installed"}


@pytest.mark.parametrize("passes", [True, False])
def test_a_late_disk_just_after_a_bundle_of_the_old_release_keeps_to_its_verdict(net: Network, desk: Desk,
                                                                                 passes: bool) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    subprocess.run(["strip", "-o", desk.program, OLD / "tidemeshd"], check=True)
    settings = 'portal_page = "http://10.99.0.1/"\n' + ("" if passes else 'mesh = ["absent0"]')
    with supervised([router]):
        router.run(CTL, "update", desk.sign("back", settings, trial_s=5))
        assert verdict_of(router) == {"installed" if passes else "went_back"}
    router.kill()
    begin_another_boot(router)
    router.run("mv state disk")
    net.start(router)
    assert router.ctl("captive", PEST)["captive"] == passes
    assert ("last update" in str(router.ctl("status")["faults"])) == passes


def test_the_update_from_the_old_release_yields_if_it_lacks_access_after_a_boot(net: Network,
                                                                                desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", 'access = "br-guest"', trial_s=5))
        wait_for_steps(router, "next", installed=1)
    router.kill()
    begin_another_boot(router)
    router.run("ip link delete br-guest")
    with supervised([router]):
        wait_for("the stand-in", lambda: "unwell after its boot" in router.attempt(CTL, "status").stdout, 90)


def test_a_sent_key_that_the_old_release_lacked_too_fails_no_trial(net: Network, desk: Desk) -> None:
    router, thief = routers = net.line(2, operator_key=desk.key)
    for each in routers:
        each.program = [OLD / "tidemeshd"]
    net.start(*routers)
    wait_for("the keys", lambda: sum(bool(row["public_key"]) for row in router.ctl("routers")) == 2)
    signed = ("--operator-key", desk.folder / "secret")
    router.run(OLD / "tidemeshctl", "enrol", *signed)
    thief.kill()
    router.run(OLD / "tidemeshctl", "revoke", thief.name, *signed)
    router.stop()
    (router.folder / "state/keys").unlink()
    router.start()
    router.wait_ready()
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", trial_s=5))
        assert verdict_of(router) == {"installed"}
    assert "lacks the sent key" in str(router.ctl("status")["faults"])


@open_bug("0.5.0 does not note which hostapd it heard")
def test_a_trial_after_the_old_release_misses_no_hostapd_left_out(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    AccessPoint(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", "hostapd = []", trial_s=5))
        verdict = verdict_of(router)
    with the_bug():
        assert verdict == {"went_back"}


@open_bug("the settings of that trial are copied before its verdict")
def test_a_disk_that_dies_in_a_trial_of_the_old_release_leaves_the_portal_on(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("portal", 'portal_page = "http://10.99.0.1/"', trial_s=5))
        wait_for_steps(router, "portal", installed=1)
        subprocess.run(["strip", "-o", desk.program, OLD / "tidemeshd"], check=True)
        router.run(CTL, "update", desk.sign("back", trial_s=1000))
        wait_for_steps(router, "back", on_trial=1)
    router.kill()
    begin_another_boot(router)
    router.run("rm -r state")
    net.start(router)
    captive = router.ctl("captive", PEST)["captive"]
    with the_bug():
        assert captive


def test_a_border_that_sends_no_checks_forwards_while_the_old_release_catches_up(net: Network) -> None:
    border, lamp = add_border(net, add_internet(net), uplink_check="route"), net.router("lamp")
    net.link(border, lamp)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    border.stop()
    # It takes over only once it has caught up, and it is stopped long before that.
    border.program = ["strace", "-ocalls", "-einject=sendmsg:signal=STOP:when=1", OLD / "tidemeshd"]
    border.start()
    calls = border.write("calls", "")
    wait_for("its first Hello", lambda: re.search(r"sendmsg.*6696", calls.read_text()))
    assert "unlatch" not in border.run("nft list ruleset")
    phone.wait_to_ping(SERVER, 5)
