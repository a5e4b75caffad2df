"""The operator's tools say which border a phone leaves by, and what each border carries.

    server - west - r0 - r1 - r2 - r3 - east - (server again)
"""

import contextlib

from rig import BUILD, Link, Network, Node, Phone, Router, Transfer, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.browser import chromium
from rig.providers import connect
from test_border_firewall import online_phone
from test_guards_fail_closed import district
from test_health import assert_alerts, scrape
from test_live_map import search, wait_for_text


def street(net: Network) -> tuple[Node, list[Router], Phone]:
    server = add_internet(net)
    lamps = net.line(4)
    west = add_border(net, server, "west", 1, map_listen="127.0.0.1:9642")
    east = add_border(net, server, "east", 3)
    net.link(west, lamps[0])
    net.link(east, lamps[-1])
    net.set_rate(2000)
    routers = [west, *lamps, east]
    net.start(*routers)
    wait_for("both borders", lambda: all(router.number("working_borders") == 2 for router in routers))
    phone = net.phone("phone", lamps[0])
    phone.lease(renew=True)
    return server, routers, phone


def way_out(desk: Router, phone: Phone) -> list[str]:
    last = desk.ctl("trace", phone.address)[-1]
    assert [last["way_out"][-1]["outcome"], last["way_back"][-1]["outcome"]] == ["leaves", "delivers"]
    return [hop["name"] for hop in last["way_out"]]


def test_each_router_names_its_nearest_working_border_and_an_alert_rings_for_the_last(net: Network) -> None:
    server, routers, phone = street(net)
    west, desk = routers[0], routers[2]
    phone.wait_to_ping(SERVER)
    wait_for("the nearest exits", lambda: {row["name"]: row["exit_name"] for row in desk.ctl("routers")} == {
        "west": "west", "r0": "west", "r1": "west", "r2": "east", "r3": "east", "east": "east"})
    assert way_out(desk, phone) == ["r0", "west"]
    assert "lets it out to the internet" in desk.run(BUILD / "tidemeshctl", "trace", phone.address)
    before = scrape(west, routers[-1])
    Link(west, "wan0", server, "west").cut()
    wait_for("the other border", lambda: str(desk.ctl("status")["exit_ipv4"]["name"]) == "east")
    assert "east: 0 connections, and new ones" in desk.run(BUILD / "tidemeshctl", "find", phone.mac)
    assert_alerts(net.folder, before, scrape(west, routers[-1]), {"UplinkFailed", "LastBorder"})


def test_the_tools_follow_a_download_to_the_border_that_its_phone_has_walked_away_from(net: Network) -> None:
    server, routers, phone = street(net)
    west, desk, east = routers[0], routers[2], routers[-1]
    with Transfer(server, SERVER, phone) as download:
        phone.roam(routers[-2])
        download.wait_for_progress("the roam")
        assert way_out(desk, phone) == ["r3", "r2", "r1", "r0", "west"]
        wait_for("a rate", lambda: 1000 < int(west.ctl("status")["carries"]["kbps_in"]) < 2500)
        carried = {row["name"]: row["carries"]["connections"] for row in desk.ctl("routers") if row["carries"]}
        assert carried == {"west": 1, "east": 0}
        exits = desk.ctl("find", phone.address)[0]["exits"]
        assert [(use["name"], use["connections"], use["takes_new"]) for use in exits] == [
            ("west", 1, False), ("east", 0, True)]
        assert "\ntidemesh_uplink_phones 1\n" in west.ctl("metrics")["text"]
        assert "\ntidemesh_uplink_phones 0\n" in east.ctl("metrics")["text"]
        with west.inside(), chromium() as browser:
            browser.get("http://127.0.0.1:9642/")
            wait_for_text(browser, "borders", "west: 1 phone, ")
            search(browser, "r2", "exit east")
            search(browser, phone.mac, "leaves by west (1 connection) and east (0 connections, and new ones)")


def test_a_border_counts_no_router_among_its_phones(net: Network) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    with contextlib.ExitStack() as sockets:
        for client in [lamp, phone, phone]:
            client.wait_to_ping(SERVER)
            for end in connect(server, SERVER, client):
                sockets.enter_context(end)
        wait_for("the phone's flows", lambda: int(border.ctl("status")["carries"]["connections"]) >= 2)
        assert border.ctl("status")["carries"]["phones"] == 1
