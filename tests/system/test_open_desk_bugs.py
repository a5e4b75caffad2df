"""Known issues of `revoke` and updates in a district with an operator's key."""

import shutil

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.switching import install, tidemeshd
from rig.updating import CTL, FAST, Desk, supervised, wait_for_steps
from test_orders_after_revoke import PAGE, VISITOR, enrol, retire, signed, split
from test_set import order, setting
from test_switch_from_last_release import EARLIER, NEW, install as install_from

OLDEST = EARLIER["0.5.1"]
needs_oldest = pytest.mark.skipif(not (OLDEST / "tidemeshd").exists(), reason="0.5.1 has not been built")


@pytest.mark.long
@open_bug("a key is handed only to a member that is known, and the member's record cannot cross without it")
def test_a_member_from_beyond_a_split_gets_the_key_by_its_own_link(net: Network, desk: Desk) -> None:
    names = ["retired", "west", "east", "new"]
    retired, west, east, new = [net.router(name, operator_key=desk.key) for name in names]
    net.link(retired, west)
    net.link(east, new)
    old_link, new_link = net.link(west, east), net.link(west, new)
    net.start(retired, west, east)
    enrol(desk, west, retired, west, east)
    old_link.cut()
    new_link.cut()
    split(east, into=1)
    new.start()
    net.settle(east, new)
    enrol(desk, east, new, by_id=True)
    retire(desk, west, retired)
    new_link.mend()
    with the_bug():
        wait_for("the merge", lambda: west.number("routers") == 3, 20)


@pytest.mark.long
@open_bug("a router that has met no other publishes a bundle's settings for phones")
def test_a_new_router_spreads_no_settings_of_an_update_that_has_stopped(net: Network, desk: Desk) -> None:
    lead, lamp, new = routers = net.line(3, operator_key=desk.key, link_kbps=FAST)
    for router in routers:
        install(router)
    net.links[1].cut()
    net.start(lead, lamp)
    net.start(new)
    bundle = desk.sign("next", f'metrics_listen = "127.0.0.1:9641"\nportal_page = "{PAGE}"\n', trial_s=10)
    with lead.socket() as taken, supervised(routers):
        taken.bind(("127.0.0.1", 9641))
        taken.listen()
        lead.run(CTL, "update", bundle)
        assert wait_for_steps(lead, "next", went_back=1, waiting=1)["stopped"]
        new.run(CTL, "update", bundle)
        wait_for_steps(new, "next", installed=1)
        new.daemon.wait_for_output("has sent new settings")
        assert setting(lamp, "portal_page")[0] is None
        net.links[1].mend()
        net.settle(*routers)
        with the_bug():
            holds_for("that there is no portal", lambda: setting(lamp, "portal_page")[0] is None, 10)


def stage_the_way_back(router: Router) -> str:
    """Gives the refusal, if there is one."""
    assert tidemeshd(router, "--hold") == ""
    install_from(OLDEST, router)
    router.configure()
    return tidemeshd(router, "--stage", "back")


@needs_oldest
@open_bug("0.5.1 refuses unsigned_orders in the held copy")
def test_a_district_with_no_operators_key_can_go_back(net: Network) -> None:
    router, _ = net.line(2)
    install_from(NEW, router)
    net.start(router)
    refusal = stage_the_way_back(router)
    assert not refusal or "unsigned_orders" in refusal
    with the_bug():
        assert not refusal


@needs_oldest
@open_bug("0.5.1 knows no values from set, and only the manual says so")
def test_a_switch_that_would_drop_the_portal_is_refused(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    install_from(NEW, router)
    net.start(router)
    order(desk, router, f"portal_page={PAGE}")
    if not stage_the_way_back(router):
        wait_for("it to be staged", lambda: bool(router.ctl("routers")[0]["staged"]))
        with the_bug():
            assert signed(desk, router, "switch", "back").returncode != 0


@needs_oldest
@open_bug("the tool wants a pardon by its own clock, which 0.5.1 ignores")
def test_this_tool_lifts_a_ban_before_the_switch(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    install_from(OLDEST, router)
    net.start(router)
    assert signed(desk, router, "ban", VISITOR).returncode == 0
    with the_bug():
        assert signed(desk, router, "unban", VISITOR).returncode == 0


@pytest.mark.long
@open_bug("the image's copy of an earlier sent key hides key_file")
def test_a_router_from_an_older_image_joins_with_the_sent_key(net: Network, desk: Desk) -> None:
    names = ["model", "first", "second", "fresh"]
    model, first, second, fresh = [net.router(name, operator_key=desk.key) for name in names]
    for router in [first, second, fresh]:
        net.link(model, router)
    net.start(model, first, second)
    enrol(desk, model, model, first, second)
    retire(desk, model, first)
    shutil.copytree(model.folder / "tidemesh.toml.update", fresh.folder / "tidemesh.toml.update")
    retire(desk, model, second)
    fresh.start()
    fresh.wait_to_listen()
    fresh.write("key", model.run("awk", '$1 == "district" { print $2 }', "state/keys"))
    fresh.reload()
    with the_bug():
        wait_for("it to join", lambda: model.number("routers") == 2, 10)


@open_bug("only the recorder of ports removes their old files")
def test_the_record_of_ports_is_aged_once_port_blocks_is_off(net: Network) -> None:
    border = add_border(net, add_internet(net), history_days=1)
    net.link(border, net.node("nobody"))
    history, ports = folders = [border.folder / "state" / name for name in ["history", "ports"]]
    for folder in folders:
        folder.mkdir(parents=True)
        for day in [1, 2, 3]:
            (folder / f"2020-01-0{day}T00:00:00Z").write_text(f"2020-01-0{day + 1}T00:00:00Z\n")
    net.start(border)
    oldest = "2020-01-01T00:00:00Z"
    wait_for("the old history to go", lambda: not (history / oldest).exists())
    with the_bug():
        wait_for("the old ports to go", lambda: not (ports / oldest).exists(), 3)
