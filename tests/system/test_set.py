"""`tidemeshctl set` and `settings`."""

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.updating import CTL, Desk, begin_another_boot
from test_district_settings import gets_out, has_portal


def order(desk: Desk, router: Router, *words: str) -> dict[str, int]:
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
    order(desk, lamp, "nat=false", "--on", "border")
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
