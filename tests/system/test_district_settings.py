"""An update's settings for phones reach every router, with or without its program."""

import subprocess

import pytest

from rig import Network, Phone, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.switching import tidemeshd
from rig.updating import CTL, FAST, UPDATED, Desk, progress, supervised, sysupgrade, wait_for_steps

PORTAL = 'portal_page = "http://10.99.0.1/"\n'
VISITOR = "02:00:00:00:99:01"


def update(desk: Desk, routers: list[Router], settings: str, label: str = "terms") -> None:
    with supervised(routers):
        routers[0].run(CTL, "update", desk.sign(label, settings, trial_s=5))
        wait_for_steps(routers[0], label, installed=len(routers))
        routers[0].daemon.wait_for_output("has sent new settings")


def has_portal(router: Router) -> bool:
    return bool(router.ctl("captive", VISITOR)["captive"])


def gets_out(phone: Phone) -> bool:
    return phone.attempt(f"ping -c1 -W1 {SERVER}").returncode == 0


def test_a_new_lamppost_has_the_portal_while_it_fetches_the_program(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key, link_kbps=FAST)
    new = net.router("new", operator_key=desk.key)
    net.link(border, new)
    net.start(border)
    update(desk, [border], PORTAL)
    border.reload(link_kbps=None)
    new.start()
    phone = net.phone("phone", new)
    phone.lease()
    holds_for("the wall", lambda: not gets_out(phone), 3)
    new.ctl("admit", phone.address)
    phone.wait_to_ping(SERVER)
    assert not (new.folder / UPDATED).exists()


def test_a_new_router_gets_the_portal_after_every_other_has_had_sysupgrade(net: Network, desk: Desk) -> None:
    router, added = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    update(desk, [router], PORTAL)
    router.stop()
    sysupgrade(router)
    net.start(*routers)
    assert has_portal(added) and not progress(added)
    router.stop()
    added.stop()
    added.run("rm -r state")
    net.start(added)
    assert has_portal(added)


def test_the_portal_outlasts_a_change_of_the_operators_key(net: Network, desk: Desk) -> None:
    router, added = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    update(desk, [router], PORTAL)
    new = Desk(desk.folder / "new")
    router.reload(operator_key=new.key)
    wait_for("the fault", lambda: "enrol at this router" in str(router.ctl("status")["faults"]))
    router.ctl("enrol", "--operator-key", str(new.folder / "secret"))
    added.start(operator_key=new.key)
    net.settle(*routers)
    assert has_portal(added)


@pytest.mark.long
def test_later_settings_replace_the_earlier_at_a_router_that_cannot_update(net: Network, desk: Desk) -> None:
    lead, held = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(*routers)
    update(desk, routers, PORTAL)
    assert tidemeshd(held, "--hold") == ""
    with supervised([lead]):
        lead.run(CTL, "update", desk.sign("open", "lease_s = 600", trial_s=5))
        wait_for_steps(lead, "open", on_trial=1, waiting=1)
        assert has_portal(held)
        wait_for("the portal's end", lambda: not has_portal(held), 60)


def test_a_router_that_cannot_obey_the_districts_settings_lets_no_phone_out(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key, link_kbps=FAST)
    odd = net.router("odd", operator_key=desk.key, portal="https://portal.example/api")
    net.link(border, odd)
    net.start(border)
    update(desk, [border], PORTAL)
    border.reload(link_kbps=None)
    net.start(odd)
    phone = net.phone("phone", odd)
    phone.lease()
    odd.ctl("admit", phone.address)
    assert "serves no phones" in str(odd.ctl("status")["faults"])
    holds_for("the wall", lambda: not gets_out(phone), 3)
    odd.reload(portal=None)
    phone.wait_to_ping(SERVER)
    assert has_portal(odd) and "serves no phones" not in str(odd.ctl("status")["faults"])


def test_a_reload_says_which_keys_an_update_overrides(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    update(desk, [router], "lease_s = 600\nlog_movements = true")
    router.configure(lease_s=900, log_movements=True)
    done = router.attempt(*router.program, "--config", router.folder / "tidemesh.toml", "--reload")
    assert done.returncode == 0
    assert "lease_s has no effect" in done.stderr and "log_movements" not in done.stderr
    assert "lease_s has no effect" in router.daemon.output()


@pytest.mark.parametrize("settings, cause", [
    ('lease_s = "1800"', ":1: lease_s: must be a whole number"),
    ("leas_s = 600", ':1: unknown key "leas_s"'),
    ("uplink_preference = 50", ":1: uplink_preference: it is each router's own"),
    ("# nothing", " has no settings")])
def test_bundle_signs_no_settings_that_no_router_would_take(desk: Desk, settings: str, cause: str) -> None:
    with pytest.raises(subprocess.CalledProcessError) as refused:
        desk.sign("bad", settings)
    assert f"changes.toml{cause}" in refused.value.stderr and not (desk.folder / "bad.bundle").exists()
