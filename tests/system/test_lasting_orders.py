"""Orders through an old tool, an old file, a power cut in a split, and a revocation."""

from pathlib import Path

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.updating import CTL, begin_another_boot
from test_changes_of_key import revoke
from test_stolen_router import (NUISANCE, UNCOPIED, VICTIM, Operator, bans, district_with_a_wired_lamppost,
                                steal_and_make_a_border)
from test_visitors import ask


def admitted(router: Router) -> list[str]:
    return [each["phone"] for each in router.ctl("admissions")]


def test_a_tool_that_knows_no_pardons_is_told_why_it_cannot_sign(net: Network) -> None:
    desk, other = net.line(2)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, other)
    request = {"command": "ban", "what": NUISANCE, "signer": operator.setting["operator_key"]}
    with ask(desk, **request) as line:
        assert b"too old to sign" in line.recv(4096)


def test_the_older_file_of_admissions_is_emptied_once_they_are_saved_anew(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    router.ctl("admit", VICTIM)
    router.stop()
    older = (router.folder / "state/admissions").rename(router.folder / "state/expiring")
    router.start()
    wait_for("the emptying", lambda: older.stat().st_size == len(b"tidemesh") + 6)
    router.kill()
    net.start(router)
    assert admitted(router) == [VICTIM]


def test_a_signed_unban_after_a_blackout_beats_an_earlier_ban_beyond_the_split(net: Network) -> None:
    west, east = routers = net.line(2)
    operator = Operator(west)
    operator.start_and_enrol(net, *routers)
    operator.signs("ban", NUISANCE)
    wait_for("the ban", lambda: bans(east) == [NUISANCE])
    net.links[0].cut()
    operator.signs("ban", NUISANCE, "again")
    operator.signs("ban", VICTIM)
    east.kill()
    begin_another_boot(east)
    net.start(east)
    operator.desk = east
    operator.signs("unban", NUISANCE)
    net.links[0].mend()
    wait_for("the merge", lambda: bans(west) == bans(east) == [VICTIM])


def test_by_default_a_lamppost_cannot_ban_a_phone_everywhere(net: Network) -> None:
    border, lamp = net.line(2, unsigned_orders=None)
    net.start(border, lamp)
    for order in [["ban", VICTIM], ["switch", "next"]]:
        assert "needs an operator's key" in lamp.attempt(CTL, *order).stderr
    lamp.reload(unsigned_orders=True)
    wait_for("the thief's ban", lambda: UNCOPIED in lamp.attempt(CTL, "ban", VICTIM).stderr)
    wait_for("the ban to come", lambda: bool(bans(border)) or border.number("records.unsigned") > 0)
    assert not bans(border)
    border.reload(unsigned_orders=True)
    wait_for("the ban that is now allowed", lambda: bans(border) == [VICTIM])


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
    assert UNCOPIED in thief.attempt(CTL, "ban", VICTIM).stderr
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
