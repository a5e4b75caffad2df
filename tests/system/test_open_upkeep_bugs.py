"""The operator's chores that go wrong: steps to and from 0.5.1, images of routers, and a border's records."""

import itertools
import shutil

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER
from rig.open_bug import open_bug, the_bug
from rig.switching import restart_after_switch, tidemeshd
from test_changes_of_key import revoke
from test_open_client_bugs import street
from test_stolen_router import NUISANCE, Operator, bans
from test_switch_from_last_release import EARLIER, NEW, install, stage

OLD = EARLIER["0.5.1"]
needs_0_5_1 = pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")


@needs_0_5_1
@open_bug("0.5.1 refuses the held copy of the file, which has unsigned_orders")
def test_a_district_with_no_operators_key_can_stage_the_way_back(net: Network) -> None:
    router, _ = net.line(2)
    install(NEW, router)
    net.start(router)
    assert tidemeshd(router, "--hold") == ""
    install(OLD, router)
    assert "unsigned_orders" not in router.configure().read_text()
    with the_bug():
        assert tidemeshd(router, "--stage", "back") == ""


@needs_0_5_1
@open_bug("0.5.1 knows no settings among the records, and nothing refuses the switch")
def test_a_portal_from_set_outlasts_the_way_back(net: Network) -> None:
    _, border, lamp = street(net)
    routers, operator = [border, lamp], Operator(lamp)
    for router in routers:
        router.settings.update(operator.setting)
        install(NEW, router)
    net.start(*routers)
    operator.signs("set", "portal_page=http://10.99.0.1/")
    stranger = net.phone("stranger", lamp)
    stranger.lease(renew=True)
    wait_for("the portal", lambda: "10.99.0.1" in stranger.attempt(
        f"curl -s --noproxy * --max-time 2 -w %{{redirect_url}} http://{SERVER}/").stdout, 60)
    stage(OLD, "back", *routers)
    wait_for("both to be staged", lambda: [row["staged"] for row in lamp.ctl("routers")] == ["back"] * 2)
    if lamp.attempt(NEW / "tidemeshctl", "switch", "back", "--operator-key", operator.secret).returncode != 0:
        holds_for("a refusal leaves it as it was", lamp.daemon.running, 10)
        return
    restart_after_switch(*routers)
    net.settle(*routers)
    with the_bug():
        holds_for("the portal holds it", lambda: not stranger.pings(SERVER), 60)


@needs_0_5_1
@open_bug("the new tool signs a pardon that 0.5.1 ignores")
def test_the_new_tool_lifts_a_ban_before_the_switch(net: Network) -> None:
    routers = net.line(2)
    desk, operator = routers[0], Operator(routers[0])
    for router in routers:
        router.settings.update(operator.setting)
        install(OLD, router)
    net.start(*routers)
    wait_for("the keys", lambda: sum(bool(row["public_key"]) for row in desk.ctl("routers")) == 2)
    for words in [["enrol"], ["ban", NUISANCE]]:
        desk.run(OLD / "tidemeshctl", *words, "--operator-key", operator.secret)
    stage(NEW, "next", *routers)
    desk.attempt(NEW / "tidemeshctl", "unban", NUISANCE, "--operator-key", operator.secret)
    with the_bug():
        wait_for("the ban to end", lambda: not bans(desk), 5)


@open_bug("the image has a copy of an earlier sent key, which hides key_file")
def test_a_router_from_an_image_joins_with_the_key_of_a_later_revocation(net: Network) -> None:
    desk, model, first, second, fresh = (net.router(f"r{number}", False) for number in range(5))
    for router in [model, first, second, fresh]:
        net.link(desk, router)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, model, first, second)
    first.stop()
    revoke(operator, first, desk, model, second)
    net.settle(desk, model, second)
    shutil.copytree(model.folder / "tidemesh.toml.update", fresh.folder / "tidemesh.toml.update")
    second.stop()
    revoke(operator, second, desk, model)
    net.settle(desk, model)
    fresh.write("key", desk.run("awk", '$1 == "district" { print $2 }', "state/keys"))
    fresh.start(**operator.setting)
    fresh.wait_ready()
    with the_bug():
        wait_for("it to join", lambda: fresh.number("routers") == 3, 15)


def add_records(router: Router, *days: str) -> list[str]:
    """For each day, a file of the history and one of the ports. Each has 160 kB, and ends with its day."""
    router.run("mkdir -p state/history state/ports")
    paths = []
    for day, folder in itertools.product(days, ["history", "ports"]):
        paths.append(f"state/{folder}/{day}T00:00:00Z.2")
        router.run(f"dd of={paths[-1]}", stdin=f"{day}T23:59:59Z\n".rjust(160 << 10, "\n"))
    return paths


def kept(router: Router, paths: list[str]) -> list[str]:
    return [path for path in paths if router.attempt("test", "-e", path).returncode == 0]


@open_bug("only the recorder of ports removes its old files")
def test_the_record_of_ports_ages_after_port_blocks_is_turned_off(net: Network) -> None:
    _, border, _ = street(net, history_days=1)
    history, ports, *_ = add_records(border, *(f"2020-01-0{day}" for day in range(1, 6)))
    net.start(border)
    wait_for("the old history to go", lambda: not kept(border, [history]))
    with the_bug():
        wait_for("the old ports to go", lambda: not kept(border, [ports]), 10)


@open_bug("each record makes room only in its own folder")
def test_a_full_disk_loses_the_oldest_files_of_both_records(net: Network) -> None:
    _, border, _ = street(net, history_days=3660)
    # Any two files make room for the leases, and one does not. So it matters not which record writes first.
    border.run("mount --mkdir -t tmpfs -o size=2m tmpfs state")
    border.run("fallocate -l 1376k state/filler")
    paths = add_records(border, "2026-01-01", "2026-01-10")
    border.start(port_blocks=True)
    wait_for("two files to go", lambda: len(kept(border, paths)) <= 2)
    with the_bug():
        assert kept(border, paths) == paths[2:]
