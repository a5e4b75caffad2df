"""Orders through 0.5.0's tidemeshctl, a power cut in a split, and a revocation."""

import shutil
from pathlib import Path

import pytest

from rig import BUILD, Network, Router, holds_for, wait_for
from rig.updating import begin_another_boot
from test_changes_of_key import revoke
from test_stolen_router import (NUISANCE, VICTIM, Operator, bans, district_with_a_wired_lamppost,
                                steal_and_make_a_border)

OLD_CTL = BUILD / "release-0.5.0/tidemeshctl"
needs_last_release = pytest.mark.skipif(not OLD_CTL.exists(), reason="tests/last-release has not built it")


def admitted(router: Router) -> list[str]:
    return [each["phone"] for each in router.ctl("admissions")]


@needs_last_release
def test_repeated_bans_by_the_last_releases_tool_take_bounded_room(net: Network) -> None:
    desk, other = net.line(2)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, other)

    def size_after_ten_bans() -> int:
        for number in range(10):
            desk.run(OLD_CTL, "ban", NUISANCE, str(number), "--operator-key", operator.secret)
        return (desk.folder / "state/notices").stat().st_size

    assert size_after_ten_bans() == size_after_ten_bans()
    wait_for("the last note", lambda: [ban["note"] for ban in other.ctl("bans")] == ["9"])
    desk.run(OLD_CTL, "unban", NUISANCE, "--operator-key", operator.secret)
    wait_for("the unban", lambda: not bans(other))


@needs_last_release
def test_a_ban_that_was_lifted_across_a_split_stays_lifted_under_the_last_release(net: Network) -> None:
    west, east = routers = net.line(2)
    operator = Operator(west)
    operator.start_and_enrol(net, *routers)
    operator.signs("ban", NUISANCE)
    wait_for("the ban", lambda: bans(east) == [NUISANCE])
    net.links[0].cut()
    operator.signs("ban", NUISANCE, "again")
    operator.signs("ban", VICTIM)
    wait_for("the split", lambda: east.number("routers") == 1)
    operator.desk = east
    operator.signs("unban", NUISANCE)
    net.links[0].mend()
    wait_for("the merge", lambda: bans(west) == bans(east) == [VICTIM])
    for router in routers:
        router.stop()
        router.program = [shutil.copy(OLD_CTL.with_name("tidemeshd"), router.folder)]
        router.start()
        net.settle(*routers)
        assert bans(router) == [VICTIM]


def test_with_the_readmes_set_up_a_lamppost_can_neither_ban_nor_become_a_border(net: Network) -> None:
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    steps = readme.split("## Running a router")[1].split("\n## ")[0]
    border, post, thief = district_with_a_wired_lamppost(net)
    operator = Operator(border)
    for router in [border, post, thief]:
        router.settings.update(operator.setting if "\noperator_key = " in steps else {})
    net.start(border, post, thief)
    if "operator.secret enrol\n" in steps:
        operator.enrol(3)

    steal_and_make_a_border(net, thief, border, post)
    thief.ctl("ban", VICTIM)
    wait_for("the ban to come", lambda: bool(bans(post)) or post.number("records.unsigned") > 0)
    assert not bans(post)
    holds_for("the listed border", lambda: post.ctl("status")["exit_ipv4"]["name"] == "border", 1.5)


def test_revoke_undoes_what_the_thief_admitted_and_ended(net: Network) -> None:
    desk, other, thief = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    desk.ctl("admit", VICTIM)
    wait_for("the admission", lambda: admitted(thief) == [VICTIM])
    thief.ctl("unadmit", VICTIM)
    thief.ctl("admit", NUISANCE, "366d")
    wait_for("the thief's orders", lambda: admitted(desk) == [NUISANCE])
    revoke(operator, thief, desk, other)
    wait_for("what was before", lambda: admitted(desk) == admitted(other) == [VICTIM])


@pytest.mark.long
def test_a_side_keeps_a_busy_portals_admissions_through_a_power_cut(net: Network) -> None:
    portal, side = net.line(2)
    net.start(portal, side)
    phones = [f"02:00:00:00:01:{number:02x}" for number in range(40)]
    for phone in phones:
        portal.ctl("admit", phone)
        wait_for("the admission", lambda: phone in admitted(side))
    holds_for("the time in which it must save them", lambda: admitted(side) == phones, 10)
    net.links[0].cut()
    side.kill()
    begin_another_boot(side)
    side.start()
    wait_for("every admission", lambda: admitted(side) == phones)
