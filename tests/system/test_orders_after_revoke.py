"""A `revoke` has every router give its orders again, and only those hold."""

import subprocess

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.updating import CTL, Desk
from test_district_settings import gets_out
from test_set import cut_power

VISITOR = "02:00:00:00:99:01"
PAGE = "http://10.99.0.1/"
OLD_KEY_ENDED = "old key is no longer accepted"


def signed(desk: Desk, router: Router, *words: str) -> "subprocess.CompletedProcess[str]":
    return router.attempt(CTL, *words, "--operator-key", desk.folder / "secret")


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
    holds_for("the admissions", lambda: admitted(portal) == set(phones), 5)


@pytest.mark.long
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
    holds_for("the ending", lambda: not admitted(portal), 5)


@pytest.mark.long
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
    holds_for("the ending", lambda: not admitted(portal), 5)


@pytest.mark.long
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
    holds_for("the admissions", lambda: admitted(lamp) >= phones, 5)


def test_admissions_in_the_name_of_a_member_that_is_away_are_suspended(net: Network, desk: Desk) -> None:
    portal, lamp, retired = net.line(3, operator_key=desk.key, portal_page=PAGE)
    border = add_border(net, add_internet(net), operator_key=desk.key)
    net.link(border, lamp)
    net.start(portal, lamp, retired, border)
    enrol(desk, lamp, portal, lamp, retired, border)
    phone = net.phone("phone", lamp)
    phone.lease(renew=True)
    for visitor in [phone.mac, VISITOR]:
        portal.ctl("admit", visitor)
    phone.wait_to_ping(SERVER)
    portal.stop()
    assert signed(desk, lamp, "revoke", retired.name).returncode == 0
    wait_for("the wall", lambda: not gets_out(phone))
    lamp.ctl("unadmit", VISITOR)
    portal.start()
    phone.wait_to_ping(SERVER)
    assert admitted(lamp) == {phone.mac}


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
    assert signed(desk, asked, "revoke", retired.name).returncode == 2
    done = signed(desk, asked, "enrol")
    assert done.returncode == 1 and "another operator_key" in done.stdout
