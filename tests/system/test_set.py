"""`tidemeshctl set` and `settings`."""

import json
from typing import Any

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.switching import SMALL, WIDE, install, tidemeshd
from rig.updating import CTL, FAST, Desk, begin_another_boot, supervised, wait_for_steps
from test_district_settings import gets_out, has_portal, update

PORTAL_PAGE = "portal_page=http://10.99.0.1/"


def order(desk: Desk, router: Router, *words: str) -> dict[str, Any]:
    return dict(router.ctl("set", *words, "--operator-key", str(desk.folder / "secret")))


def setting(router: Router, key: str, asker: Router | None = None) -> tuple[object, str]:
    (answer,) = (asker or router).ctl("settings", router.name)
    found = answer["settings"].get(key, {"value": None, "from": ""})
    return found["value"], found["from"]


def wait_for_value(routers: list[Router], key: str, value: object) -> None:
    wait_for(f"{key}={value}", lambda: all(setting(router, key)[0] == value for router in routers), 60)


def saved(router: Router) -> str:
    file = router.folder / "tidemesh.toml.update/set.txt"
    return file.read_text() if file.exists() else ""


def cut_power(router: Router) -> None:
    router.kill()
    begin_another_boot(router)


def test_the_narrowest_pattern_counts_until_it_is_taken_back(net: Network, desk: Desk) -> None:
    first, second, third = routers = net.line(3, operator_key=desk.key, lease_s=900)
    net.start(*routers)
    assert order(desk, first, "lease_s=90", "--on", third.name) == {"in_reach": 1, "unheard": 0}
    assert order(desk, first, "lease_s=1800", 'dns=["9.9.9.9", "1.1.1.1"]') == {"in_reach": 3, "unheard": 0}
    assert order(desk, first, "lease_s = 1800") == {"in_reach": 2, "unheard": 0}
    wait_for_value([first, second], "lease_s", 1800)
    wait_for_value(routers, "dns", ["9.9.9.9", "1.1.1.1"])
    assert setting(third, "lease_s", asker=first) == (90, f"set --on '{third.name}'")
    phone = net.phone("phone", third)
    phone.lease()
    assert third.ctl("find", phone.address)[0]["remaining_s"] < 100
    order(desk, second, "lease_s=", "--on", third.name)
    wait_for_value([third], "lease_s", 1800)
    order(desk, second, "lease_s=")
    wait_for_value(routers, "lease_s", 900)
    rows = [" ".join(line.split()) for line in first.run(CTL, "settings", third.name).splitlines()]
    assert {f"lease_s 900 {third.folder}/tidemesh.toml", "log_movements false the default"} <= set(rows)


def test_orders_from_both_sides_of_a_split_hold_and_the_later_wins(net: Network, desk: Desk) -> None:
    west, east = routers = [net.router(name, operator_key=desk.key) for name in ["west", "east"]]
    link = net.link(west, east)
    net.start(*routers)
    west.ctl("routers")
    link.cut()
    wait_for("the split", lambda: west.number("routers") == east.number("routers") == 1)
    assert order(desk, west, "lease_s=600", "log_movements=true") == {"in_reach": 1, "unheard": 1}
    order(desk, east, "lease_s=700", "position=[53.54, 9.98]")
    link.mend()
    for key, value in [("lease_s", 700), ("log_movements", True), ("position", [53.54, 9.98])]:
        wait_for_value(routers, key, value)


def test_a_setting_outlasts_power_cuts_and_reaches_a_router_that_was_off(net: Network, desk: Desk) -> None:
    first, second = routers = net.line(2, operator_key=desk.key)
    net.start(*routers)
    second.stop()
    order(desk, first, "portal_page=http://10.99.0.1/")
    cut_power(first)
    net.start(*routers)
    wait_for("the portal", lambda: has_portal(first) and has_portal(second))
    wait_for("its copy", lambda: "portal_page" in saved(second))
    first.stop()
    cut_power(second)
    second.run("rm -r state")
    second.start()
    assert has_portal(second)
    second.reload(lease_s=900)
    wait_for_value([second], "lease_s", 900)
    assert has_portal(second)


@pytest.mark.long
def test_a_setting_that_cuts_the_way_out_undoes_itself_across_a_power_cut(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    lamp = net.router("lamp", operator_key=desk.key)
    net.link(border, lamp)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    assert [each["name"] for each in order(desk, lamp, "nat=false", "--on", "border")["on_trial"]] == ["border"]
    wait_for("the harm", lambda: not gets_out(phone), 60)
    cut_power(border)
    border.start()
    wait_for("the fault", lambda: "has undone nat=false" in str(border.ctl("status")["faults"]), 90)
    phone.wait_to_ping(SERVER)
    wait_for_state(border)
    assert setting(border, "nat") == (True, "the default") and "nat" not in saved(border)
    order(desk, lamp, "nat=", "--on", "border")
    order(desk, lamp, "uplink_preference=50")
    wait_for("the trial to pass", lambda: "uplink_preference=50" in saved(border), 90)
    assert border.ctl("status")["faults"] == lamp.ctl("status")["faults"] == []
    border.stop()
    border.start()
    assert setting(border, "uplink_preference") == (50, "set --on '*'")


@pytest.mark.long
def test_a_setting_is_not_kept_while_the_uplink_that_it_could_break_is_down(net: Network, desk: Desk) -> None:
    server = add_internet(net)
    border = add_border(net, server, operator_key=desk.key)
    lamp = net.router("lamp", operator_key=desk.key)
    net.link(border, lamp)
    server.run("ip link set dev border down")
    net.start(border, lamp)
    order(desk, lamp, "nat=false", "--on", "border")
    wait_for("the verdict", lambda: "nat=false" in str(border.ctl("status")["faults"]) + saved(border), 60)
    assert setting(border, "nat") == (True, "the default") and "nat" not in saved(border)


@pytest.mark.long
def test_a_value_is_in_force_during_its_trial_though_another_does_not_fit(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    lamp = net.router("lamp", operator_key=desk.key, portal_prefixes=["10.99.0.1"])
    net.link(border, lamp)
    net.start(border, lamp)
    lamp.attempt(CTL, "set", "portal_page=https://portal.example/", "--operator-key", desk.folder / "secret")
    wait_for("the misfit", lambda: "portal_prefixes" in str(border.ctl("status")["faults"]))
    order(desk, lamp, "nat=false", "--on", "border")
    wait_for("the verdict", lambda: "nat=false" in str(border.ctl("status")["faults"]) + saved(border), 60)
    assert "nat" not in saved(border)


@pytest.mark.long
def test_a_value_that_failed_does_not_take_a_later_one_with_it(net: Network, desk: Desk) -> None:
    border = add_border(net, add_internet(net), operator_key=desk.key)
    net.link(border, net.node("nobody"))
    net.start(border)
    wait_for_state(border)
    order(desk, border, "nat=false")
    border.daemon.wait_for_output("has undone nat=false", 60)
    order(desk, border, "link_kbps=5000")
    wait_for("its trial to pass", lambda: "link_kbps=5000" in saved(border), 35)


def test_stage_refuses_a_change_that_does_not_fit_what_was_set(net: Network, desk: Desk) -> None:
    router = net.router("router", operator_key=desk.key, pool=SMALL)
    net.link(router, net.node("nobody"))
    install(router)
    net.start(router)
    order(desk, router, 'dns=["100.64.8.53"]')
    wait_for("it to be saved", lambda: "dns" in saved(router))
    assert tidemeshd(router, "--hold") == ""
    router.configure(pool=WIDE)
    assert "would serve no phones" in tidemeshd(router, "--stage", "wider")


def test_an_update_that_does_not_fit_what_was_set_stops_at_its_first_router(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    update(desk, [router], 'portal_prefixes = ["192.0.2.80"]')
    order(desk, router, "portal_page=https://terms.example/")
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", "lease_s = 1800", trial_s=5))
        verdict = wait_for_steps(router, "next", went_back=1)
    assert verdict["stopped"] and "portal_prefixes" in str(verdict["troubles"])
    assert router.ctl("status")["faults"] == []


@pytest.mark.long
def test_an_update_changes_no_setting_of_an_uplink_that_is_down(net: Network, desk: Desk) -> None:
    server = add_internet(net)
    border = add_border(net, server, operator_key=desk.key, link_kbps=FAST)
    net.link(border, net.node("nobody"))
    server.run("ip link set dev border down")
    net.start(border)
    update(desk, [border], "lease_s = 600")
    with supervised([border]):
        border.run(CTL, "update", desk.sign("next", "nat = false", trial_s=3))
        assert "nat=false" in str(wait_for_steps(border, "next", went_back=1)["troubles"])


def test_set_names_a_router_that_refuses_it_which_keeps_its_other_values(net: Network, desk: Desk) -> None:
    first, odd = routers = net.line(2, operator_key=desk.key)
    odd.settings["portal"] = "https://portal.example/api"
    net.start(*routers)
    order(desk, first, "lease_s=900")
    done = first.attempt(CTL, "--json", "set", PORTAL_PAGE, "--operator-key", desk.folder / "secret")
    (refusal,) = json.loads(done.stdout)["refused"]
    assert done.returncode == 1 and refusal["name"] == odd.name and "portal_prefixes" in refusal["why"]
    assert order(desk, first, "log_movements=true") == {"in_reach": 2, "unheard": 0}
    wait_for("its copy", lambda: "log_movements" in saved(odd))
    odd.stop()
    odd.start()
    assert [setting(odd, key)[0] for key in ["lease_s", "log_movements"]] == [900, True]
    assert "serves no phones" in str(odd.ctl("status")["faults"])


def test_set_names_a_router_that_has_not_taken_it(net: Network, desk: Desk) -> None:
    first, second, keyless = routers = net.line(3, operator_key=desk.key)
    keyless.settings["operator_key"] = None
    net.start(*routers)
    text = first.run(CTL, "set", "lease_s=900", "--operator-key", desk.folder / "secret")
    assert "Taken by 2 of 3 routers" in text and keyless.name in text and second.name not in text


def test_a_bad_order_is_refused_before_it_is_signed(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    order(desk, router, "portal_page=https://terms.example/", 'portal_prefixes=["192.0.2.1"]', "--on", "*")
    before = wait_for("the first to be saved", lambda: saved(router))
    for words, cause in [
            (["lease_s=soon"], "lease_s: must be a whole number"),
            (["log_movements=true", "leas_s=600"], '"leas_s" is no key'),
            (['mesh=["wlan9"]'], '"mesh" needs a bundle'),
            (["lease_s"], "is not KEY=VALUE"),
            (["lease_s=600\nnat=false"], "is not KEY=VALUE"),
            (['dns=["100.64.0.9"]'], "phones cannot reach"),
            (["uplink_preference=0"], "from 1 to 255"),
            (["portal_prefixes="], "list its addresses in portal_prefixes"),
            (["drain_ms="], "has not been set on '*'"),
            (["lease_s=600", "--on", "pier-*"], "no router is known")]:
        refused = router.attempt(CTL, "set", *words, "--operator-key", desk.folder / "secret")
        assert refused.returncode == 2 and cause in refused.stderr, words
    assert "needs --operator-key" in router.attempt(CTL, "set", "lease_s=600").stderr
    holds_for("the settings", lambda: saved(router) == before, 1)


def test_no_other_pattern_hides_a_bad_value_from_the_check(net: Network, desk: Desk) -> None:
    pier = net.router("pier-12", operator_key=desk.key)
    net.link(pier, net.node("nobody"))
    net.start(pier)
    order(desk, pier, 'dns=["9.9.9.9"]', "--on", "pier-*")
    order(desk, pier, "portal_page=https://terms.example/", 'portal_prefixes=["192.0.2.1"]', "--on", "p*")
    for words in [["dns=1.1.1.1", "--on", "pier-??"], ["portal_prefixes=[]", "--on", "*12"]]:
        assert pier.attempt(CTL, "set", *words, "--operator-key", desk.folder / "secret").returncode == 2, words
    assert pier.ctl("status")["faults"] == []
