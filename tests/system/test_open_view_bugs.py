"""`show`, `trace`, `report` and the alerts, where they tell the operator something untrue."""

import json
from typing import Any

import pytest

from rig import Link, Network, Router, Transfer, holds_for, wait_for
from rig.border import POOL6, SERVER6, add_border, wait_for_state
from rig.open_bug import open_bug, the_bug
from test_health import assert_alerts, scrape
from test_open_client_bugs import street
from test_report import arrive, walk
from test_show import CTL, MANAGEMENT, shown
from test_stolen_router import Operator

DEAD_COST = 4096


def assert_a_cause_is_shown(desk: Router, name: str) -> None:
    """For long enough that a busy machine's passing trouble cannot stand in for it."""
    with the_bug():
        holds_for(f"{name} shows a cause", lambda: shown(desk, name)["cause"], 30)


@open_bug("a router that is cut off is the heir of all that it lost, and confirms the roam to itself")
def test_a_roam_into_a_dead_end_is_unconfirmed(net: Network) -> None:
    _, border, lamp = street(net)
    dead_end = net.router("dead-end")
    link = net.link(lamp, dead_end)
    net.start(border, lamp, dead_end)
    phone = arrive(net, "phone", lamp, dead_end)
    link.cut()
    wait_for("it to be alone", lambda: dead_end.number("routers") == 1)
    walk(phone, dead_end)
    with the_bug():
        assert "tidemesh_roams_unconfirmed_total 1\n" in dead_end.ctl("metrics")["text"]


@open_bug("the bridge's counters are read once a minute, and end with it")
def test_report_keeps_the_bytes_of_an_access_bridge_that_is_made_anew(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    server, phone = arrive(net, "server", router), arrive(net, "phone", router)
    phone.wait_to_ping(server.address)
    with router.paused():  # so that no reading comes between
        with Transfer(server, server.address, phone) as download:
            download.wait_for_progress("its start")
        router.run("ip link delete br-guest")
        router.add_bridge("br-guest")
        router.run("ip link set wlan0 master br-guest")
    phone.wait_to_ping(server.address)
    with the_bug():
        assert router.ctl("report", "yesterday", "today")["bytes_down"] >= download.received


@pytest.mark.long
@open_bug("it blames the mesh only if every link is lossy")
def test_show_blames_a_lossy_way_out_beside_a_clean_link(net: Network) -> None:
    _, border, lamp = street(net)
    net.link(lamp, far := net.router("far"))
    net.start(border, lamp, far)
    net.links[0].set_loss(0.45)

    def while_it_is_lossy() -> Any:
        router = shown(lamp, "lamp")
        lossy = any(link["name"] == "border" and 2 <= link["cost"] < DEAD_COST for link in router["links"])
        return lossy and router["status"] and router["status"]["way_out"] == "working" and router

    with_loss = wait_for("the loss to be measured", while_it_is_lossy, 300)
    with the_bug():
        assert with_loss["cause"] and "lose" in with_loss["cause"]["detail"]


@open_bug("a refusal is no fault, and `show` reads no counter")
def test_show_has_a_cause_while_a_full_pool_refuses_phones(net: Network) -> None:
    _, border, lamp = street(net, pool="100.64.0.0/30")
    net.start(border, lamp)
    net.phone("lucky", lamp).lease(renew=True)
    net.phone("late", lamp).spawn("udhcpc", "busybox udhcpc -i wlan0 -s /bin/true -fq -t 600 -T 1")
    wait_for("a refusal", lambda: lamp.number("pool_full"))
    assert_a_cause_is_shown(border, "lamp")


@open_bug("it reads the router's way out, which another border keeps working, and not its uplink")
def test_show_has_a_cause_at_a_border_whose_provider_is_dead(net: Network) -> None:
    server, border, lamp = street(net)
    net.link(east := add_border(net, server, "east", 3), lamp)
    net.start(border, east, lamp)
    wait_for_state(east)
    Link(east, "wan0", server, "east").cut()
    wait_for_state(east, "doubtful")
    assert_a_cause_is_shown(lamp, "east")


@open_bug("it goes by the worse of the two families")
def test_show_names_ipv6_if_that_alone_has_no_way_out(net: Network) -> None:
    _, border, lamp = street(net, ipv6=POOL6)
    net.start(border, lamp)
    border.run(f"ip route delete default via {SERVER6}")

    def with_ipv4_alone() -> Any:
        router = shown(lamp, "lamp")
        status = router["status"]
        return status and (status["way_out_ipv4"], status["way_out_ipv6"]) == ("working", "none") and router

    cause = wait_for("IPv4 alone to work", with_ipv4_alone)["cause"]
    with the_bug():
        assert cause and "IPv6" in cause["detail"]


@pytest.mark.alone
@open_bug("an answer of over 27,200 bytes is not sent, which is taken for silence")
def test_show_gives_the_status_of_a_border_with_many_tunnels(net: Network) -> None:
    _, border, lamp = street(net)
    names = [f"wg-lamppost-{number:03}" for number in range(254)]
    border.run("ip -batch -", stdin="".join(f"tuntap add {name} mode tun\n" for name in names))
    border.mesh.extend(names)
    net.start(border, lamp)
    wait_for("its name", lambda: "border" in [row["name"] for row in lamp.ctl("routers")])
    with the_bug():
        wait_for("its status", lambda: bool(shown(lamp, "border")["status"]), 10)


@open_bug("a trace that is refused ends with no hops, as one of an unknown address does")
def test_a_busy_trace_denies_no_lease(net: Network) -> None:
    desk, far = net.line(2)
    net.start(desk, far)
    phone = arrive(net, "phone", far, desk)
    with far.paused():  # so that each trace keeps its place until its deadline
        said = desk.attempt("xargs", "-n1", "-P40", CTL, "trace", stdin=f"{phone.address}\n" * 40, timeout=180)
    with the_bug():
        assert "no lease is known" not in said.stderr


@open_bug("every rule needs a series, and only a daemon's /targets leads to any")
def test_an_alert_rings_if_prometheus_has_no_targets(net: Network) -> None:
    routers = net.line(2, hostapd=[])
    net.start(*routers)
    with the_bug():
        assert_alerts(net.folder, scrape(*routers), {}, {"NoWayOut", "NoTargets"})


@open_bug("a lost border is counted only in memory, and for ten minutes")
def test_the_alert_of_the_last_border_outlasts_a_blackout(net: Network) -> None:
    server, border, lamp = street(net, hostapd=[])
    net.link(east := add_border(net, server, "east", 3), lamp)
    Operator(border).start_and_enrol(net, border, east, lamp)
    for router in [east, border, lamp]:
        router.kill()
    net.cut_off(east)
    for router in [border, lamp]:
        router.run(*router.program, "--config", router.configure(), "--clean")
    net.start(border, lamp)
    wait_for("the last border", lambda: lamp.number("working_borders") == 1)
    samples = scrape(lamp)
    with the_bug():
        assert_alerts(net.folder, samples, samples, {"LastBorder"})


@open_bug("/targets gives them one instance, and the rule takes the maximum by that")
def test_a_dead_access_interface_rings_among_routers_with_one_name(net: Network) -> None:
    routers = net.line(2, hostapd=[], management=MANAGEMENT, metrics_listen="management:9641")
    for router in routers:
        router.configure(name="OpenWrt")
    net.start(*routers)
    ends = [f"[{router.ctl('status')['address']}]:9641" for router in routers]

    def labels_of_both() -> dict[str, str]:
        said = routers[0].attempt(f"busybox wget -Y off -qO- http://{ends[0]}/targets").stdout
        found = {each["targets"][0]: ",".join(f'{key}="{value}"' for key, value in each["labels"].items())
                 for each in json.loads(said or "[]")}
        return found if all("OpenWrt" in found.get(end, "") for end in ends) else {}

    labels = wait_for("both targets", labels_of_both)
    well = {series.replace(f'instance="{router.name}"', labels[end]): value
            for router, end in zip(routers, ends) for series, value in scrape(router).items()}
    (access,) = [series for series in well if labels[ends[1]] in series and 'role="access"' in series
                 and series.startswith("tidemesh_interface_up")]
    with the_bug():
        assert_alerts(net.folder, well, well | {access: 0}, {"NoWayOut", "AccessDown"})
