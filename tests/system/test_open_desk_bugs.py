"""Known issues of `revoke`, `set`, switches and updates in a district with an operator's key."""

import subprocess

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.open_bug import open_bug, the_bug
from rig.switching import SMALL, WIDE, install, tidemeshd
from rig.updating import CTL, FAST, Desk, supervised, wait_for_steps
from test_set import cut_power, order, saved, setting

VISITOR = "02:00:00:00:99:01"
PAGE = "http://10.99.0.1/"
OLD_KEY_ENDED = "old key is no longer accepted"


def signed(desk: Desk, router: Router, *words: str) -> "subprocess.CompletedProcess[str]":
    return router.attempt(CTL, *words, "--operator-key", desk.folder / "secret")


def faults(router: Router) -> str:
    return " ".join(router.ctl("status")["faults"])


def admitted(router: Router) -> set[str]:
    return {row["phone"] for row in router.ctl("admissions")}


def enrol(desk: Desk, asked: Router, *routers: Router, by_id: bool = False) -> None:
    ids = [router.ctl("status")["id"][:6] for router in routers if by_id]

    def done() -> bool:
        signed(desk, asked, "enrol", *ids)
        enrolled = {row["name"] for row in asked.ctl("routers") if row["enrolled"]}
        return all(router.name in enrolled for router in routers)

    wait_for("the enrolment", done)


def retire(desk: Desk, asked: Router, retired: Router) -> None:
    before = asked.daemon.output().count(OLD_KEY_ENDED)
    retired.stop()
    done = signed(desk, asked, "revoke", retired.name)
    assert done.returncode == 0, done.stderr
    wait_for("the old key's end", lambda: asked.daemon.output().count(OLD_KEY_ENDED) > before)


def split(*routers: Router, into: int) -> None:
    wait_for("the split", lambda: all(router.number("routers") == into for router in routers))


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
@open_bug("all values that have not passed share one trial")
def test_a_value_that_failed_does_not_take_a_later_one_with_it(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    net.link(border, net.node("nobody"))
    net.start(border)
    wait_for_state(border)
    order(desk, border, "nat=false")
    border.daemon.wait_for_output("has undone nat=false", 60)
    order(desk, border, "link_kbps=5000")
    with the_bug():
        wait_for("its trial to pass", lambda: "link_kbps=5000" in saved(border), 35)


@pytest.mark.long
@open_bug("a trial runs though a misfit keeps its value out of force")
def test_a_value_does_not_pass_its_trial_while_another_does_not_fit(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    lamp = net.router("lamp", operator_key=desk.key, portal_prefixes=["10.99.0.1"])
    net.link(border, lamp)
    net.start(border, lamp)
    lamp.wait_to_ping(SERVER)
    order(desk, lamp, "portal_page=https://portal.example/")
    wait_for("the misfit", lambda: "portal_prefixes" in faults(border))
    order(desk, lamp, "nat=false", "--on", "border")
    with the_bug():
        holds_for("that it is not saved", lambda: "nat=false" not in saved(border), 40)


@pytest.mark.long
@open_bug("of two words that are put aside in one second, the bytes choose")
def test_revoke_keeps_the_later_of_two_orders_of_one_second(net: Network, desk: Desk) -> None:
    portal, lamp, other, retired = routers = net.line(4, operator_key=desk.key, portal_page=PAGE)
    net.start(*routers)
    enrol(desk, lamp, *routers)
    net.links[1].cut()
    split(portal, other, into=2)
    # Their ends' lowest seven bits decide, so these go right round.
    phones = [f"02:00:00:00:99:{number:02x}" for number in range(32)]
    for number, phone in enumerate(phones):
        other.ctl("admit", phone, f"{7 * 86400 + 4 * number}s")
    for phone in phones:
        portal.ctl("admit", phone)
    net.links[1].mend()
    wait_for("the merge", lambda: all(row["remaining_s"] < 2 * 86400 for row in other.ctl("admissions")))
    holds_for("the admissions", lambda: admitted(portal) == set(phones), 3)
    for phone in phones:
        portal.ctl("unadmit", phone)
        portal.ctl("admit", phone)
    retire(desk, portal, retired)
    with the_bug():
        holds_for("the admissions", lambda: admitted(portal) == set(phones), 5)


@pytest.mark.long
@open_bug("a backup's order is taken for the router's last word")
def test_revoke_revives_no_ended_admission_from_a_backup(net: Network, desk: Desk) -> None:
    portal, lamp, retired = routers = net.line(3, operator_key=desk.key, portal_page=PAGE)
    net.start(*routers)
    enrol(desk, lamp, *routers)
    portal.ctl("admit", VISITOR, "30d")
    with portal.paused():
        portal.run("cp -r state backup")
    portal.ctl("unadmit", VISITOR)
    cut_power(portal)
    portal.run("rm -r state")
    portal.start()
    net.settle(*routers)
    wait_for("its own orders", lambda: portal.number("admissions") == 1)
    portal.run(CTL, "restore", "backup")
    enrol(desk, lamp, portal, by_id=True)
    assert not admitted(portal)
    retire(desk, portal, retired)
    with the_bug():
        holds_for("the ending", lambda: not admitted(portal), 5)


@open_bug("a router's row does not say which operator's key it has")
def test_revoke_refuses_to_shut_out_a_router_with_the_last_operators_key(net: Network, desk: Desk) -> None:
    earlier = Desk(desk.folder / "earlier")
    retired, asked, missed = routers = net.line(3, operator_key=earlier.key)
    net.start(*routers)
    enrol(earlier, asked, *routers)
    missed.stop()
    for router in [retired, asked]:
        router.reload(operator_key=desk.key)
        router.daemon.wait_for_output("reloaded")
    assert signed(desk, asked, "enrol").returncode == 0
    missed.start()
    net.settle(*routers)
    wait_for("its answer", lambda: all(row["ready"] for row in asked.ctl("routers")))
    with the_bug():
        assert signed(desk, asked, "revoke", retired.name).returncode == 2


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


@open_bug("a misfit with the district's settings is only a warning")
def test_stage_refuses_a_change_that_does_not_fit_what_was_set(net: Network, desk: Desk) -> None:
    router = net.router("router", operator_key=desk.key, pool=SMALL)
    net.link(router, net.node("nobody"))
    install(router)
    net.start(router)
    order(desk, router, 'dns=["100.64.8.53"]')
    wait_for("it to be saved", lambda: "dns" in saved(router))
    assert tidemeshd(router, "--hold") == ""
    router.configure(pool=WIDE)
    with the_bug():
        assert "100.64.8.53" in tidemeshd(router, "--stage", "wider")


@pytest.mark.long
@open_bug("a restore brings back a word that was put aside and has been given again since")
def test_a_restore_onto_a_sound_router_undoes_no_order_at_the_next_revoke(net: Network, desk: Desk) -> None:
    portal, lamp, other, second, first = routers = net.line(5, operator_key=desk.key, portal_page=PAGE)
    net.start(*routers)
    enrol(desk, lamp, *routers)
    net.links[1].cut()
    split(portal, into=2)
    other.ctl("admit", VISITOR, "30d")
    portal.ctl("admit", VISITOR, "7d")
    net.links[1].mend()
    wait_for("the merge", lambda: int(other.ctl("admissions")[0]["remaining_s"]) < 8 * 86400)
    holds_for("the admission, while it is saved", lambda: admitted(portal), 7)
    with portal.paused():
        portal.run("cp -r state backup")
    retire(desk, portal, first)
    portal.ctl("unadmit", VISITOR)
    portal.run(CTL, "restore", "backup")
    assert not admitted(portal)
    retire(desk, portal, second)
    with the_bug():
        holds_for("the ending", lambda: not admitted(portal), 5)


@pytest.mark.long
@open_bug("one write's records for a phone are read back in another order")
def test_a_reboot_undoes_no_admission_that_all_had_agreed_on(net: Network, desk: Desk) -> None:
    retired, portal, lamp, other = everyone = net.line(4, operator_key=desk.key, portal_page=PAGE)
    routers = everyone[1:]
    net.start(*everyone)
    enrol(desk, portal, *everyone)
    phones = {f"02:00:00:00:77:{number:02x}" for number in range(32)}
    for phone in phones:
        other.ctl("admit", phone)
    wait_for("the admissions", lambda: admitted(portal) == phones)
    net.links[1].cut()
    cut_power(lamp)
    cut_power(other)
    net.start(lamp, other)
    retire(desk, other, retired)
    for phone in phones:
        other.ctl("unadmit", phone)
    holds_for("the endings", lambda: not admitted(lamp), 3)
    for phone in phones:
        portal.ctl("admit", phone)
    # So the portal saves nothing of the merge, and the lamppost saves it all in one write.
    for router in [portal, lamp]:
        router.run("mount --bind -o ro state/admissions state/admissions")
    assert other.attempt(CTL, "admit", VISITOR).returncode == 1
    net.links[1].mend()
    wait_for("the merge", lambda: admitted(lamp) >= phones)
    holds_for("it, while the key is saved", lambda: admitted(portal) >= phones, 1)
    cut_power(portal)
    portal.run("umount state/admissions")
    portal.start()
    net.settle(*routers)
    holds_for("the admissions", lambda: all(admitted(router) >= phones for router in routers), 5)
    lamp.run("umount state/admissions")
    lamp.ctl("unadmit", VISITOR)
    cut_power(lamp)
    lamp.start()
    net.settle(*routers)
    with the_bug():
        holds_for("the admissions", lambda: admitted(lamp) >= phones, 5)
