"""Names, management addresses, and the view of the whole district from any one router."""

import json
import socket
import time
from datetime import datetime
from typing import Any

from rig import BUILD, SOURCE, Network, Router, holds_for, wait_for

MANAGEMENT = "fd5e:7a1d:e000::/64"


def rows(router: Router) -> dict[str, Any]:
    return {row["name"]: row for row in router.ctl("routers")}


def states(router: Router) -> dict[str, str]:
    return {name: row["state"] for name, row in rows(router).items()}


def seconds_ago(text: str) -> float:
    return time.time() - datetime.fromisoformat(text).timestamp()


def test_commands_and_logs_use_names(net: Network) -> None:
    first, middle, last = net.line(3)
    last.configure(name='Pier "7" <b>')
    net.start(first, middle, last)
    phone = net.phone("phone", last)
    phone.lease()
    wait_for("the phone to be placed", lambda: any(lease["location"] for lease in first.ctl("leases")))
    for words, name in [(["status"], "r0"), (["neighbours"], "r1"), (["find", phone.mac], 'Pier "7" <b>'),
                        (["routes"], 'Pier "7" <b>'), (["leases"], 'Pier "7" <b>')]:
        assert name in first.run(BUILD / "tidemeshctl", *words), words
    assert first.ctl("status")["counters"]["admin.surveys"] == 1
    assert 'name="Pier \\"7\\" <b>"' in last.ctl("metrics")["text"]

    monitor = first.spawn("monitor", BUILD / "tidemeshctl", "--json", "monitor", "--kinds", "neighbour_down")
    monitor.wait_for_output("monitoring")
    middle.kill()
    monitor.wait_for_output('"router_name":"r1"')
    assert abs(seconds_ago(json.loads(monitor.output().splitlines()[1])["time"])) < 30
    assert "started as r0" in first.daemon.output() and "router=r1" in first.daemon.output()


def test_an_id_outlives_a_late_radio_but_is_not_copied_with_the_disk(net: Network) -> None:
    router, other = net.line(2)

    def id_at_start(at: Router) -> str:
        net.start(at)
        found = str(at.ctl("status")["id"])
        at.stop()
        return found.split(".")[0]

    first = id_at_start(router)
    router.mesh[0] = "not-yet"
    assert id_at_start(router) == first
    other.run("cp", "-r", router.folder / "state", other.folder / "state")
    assert id_at_start(other) != first


def test_a_dead_router_stays_on_the_list_with_its_name_and_time(net: Network) -> None:
    routers = net.line(5)
    desk, far = routers[0], routers[3]
    far.write("key", (far.folder / "key").read_text() + "ab" * 32)
    net.start(*routers)
    net.phone("phone", far).lease()
    wait_for("the phone to be hosted", lambda: far.number("phones") == 1)

    # The desk has never heard of r4, so only r3 can name it.
    routers[4].kill()
    wait_for("r4 to be unheard", lambda: desk.number("routers") == 4)
    listed = wait_for("r3 to speak for r4", lambda: "r4" in states(desk) and rows(desk))
    assert isinstance(listed, dict) and listed["r4"]["state"] == "unheard"
    assert 0 <= seconds_ago(listed["r4"]["since"]) < seconds_ago(listed["r3"]["since"])
    assert (listed["r3"]["phones"], listed["r3"]["disk"], listed["r3"]["uplink"]) == (1, "ok", None)
    assert listed["r3"]["version"] == desk.ctl("status")["version"]
    assert len(listed["r3"]["keys"]) == 2 and listed["r3"]["keys"][:1] == listed["r0"]["keys"]

    # Nobody in reach ever stood beside r3, and the desk has restarted, so only its disk can name them.
    net.links[1].cut()
    desk.stop()
    net.start(desk)
    cut_off = {"r0": "up", "r1": "up", "r2": "unheard", "r3": "unheard", "r4": "unheard"}
    wait_for("the far side to be listed as unheard", lambda: states(desk) == cut_off)
    assert "r3" in desk.run(BUILD / "tidemeshctl", "routers")
    wait_for("the other fragment to have its own view", lambda: states(far).get("r1") == "unheard")

    net.links[1].mend()
    routers[4].start()
    wait_for("one row for each, all up", lambda: [row["state"] for row in desk.ctl("routers")] == ["up"] * 5)


def test_the_lab_reads_the_topology(net: Network) -> None:
    routers = net.ring(4)
    for place, router in enumerate(routers):
        router.configure(position=[53.5, -9.9 + place / 1000])
    net.links[1].set_loss(0.3)
    net.start(*routers)

    def costs() -> dict[frozenset[str], float]:
        graph = routers[0].ctl("topology")
        names = {node["id"]: node["label"] for node in graph["nodes"]}
        return {frozenset([names[link["source"]], names[link["target"]]]): link["cost"]
                for link in graph["links"]}

    lossy, cut = frozenset(["r1", "r2"]), frozenset(["r2", "r3"])
    wait_for("four links, one lossy", lambda: len(found := costs()) == 4 and 1.3 < found[lossy] < 4096)
    net.links[1].mend()
    net.links[2].cut()
    wait_for("a dead link", lambda: len(found := costs()) == 4 and found[cut] == 4096 > found[lossy])

    text = routers[0].run(BUILD / "tidemeshctl", "topology")
    graph = json.loads(text)
    assert graph["type"] == "NetworkGraph" and {"protocol", "version", "metric"} <= graph.keys()
    assert graph["nodes"][1]["properties"]["location"] == {"lat": 53.5, "lng": -9.899}
    path = routers[0].write("map.json", text)
    scenario = routers[0].run(BUILD / "tidemesh-lab", "generate", "day", "--topology", path)
    lines = [json.loads(line) for line in scenario.splitlines()]
    assert [line["x"] for line in lines if "router" in line and "x" in line][1:] == [66, 132, 199]
    assert sum("link" in line for line in lines) == 3


def test_the_lab_finds_the_site_for_an_uplink_in_the_topology(net: Network) -> None:
    routers = net.line(3)
    net.start(*routers)
    net.phone("phone", routers[2]).lease()
    wait_for("two links and the phone", lambda: len((graph := routers[0].ctl("topology"))["links"]) >= 2
             and any(node["properties"]["phones"] for node in graph["nodes"]))
    path = routers[0].write("map.json", routers[0].run(BUILD / "tidemeshctl", "topology"))
    ranking = routers[0].run(BUILD / "tidemesh-lab", "sites", path)
    best = ranking.partition("One more uplink:")[2].split()
    assert best[5] == '"r2"', ranking


def test_trace_shows_the_path_and_where_it_fails(net: Network) -> None:
    routers = net.line(4)
    net.start(*routers)
    phone = net.phone("phone", routers[3])
    phone.lease()

    def trace() -> list[tuple[str, str]]:
        done = routers[0].attempt(BUILD / "tidemeshctl", "--json", "trace", phone.mac)
        hops = [(hop["name"], hop["outcome"]) for hop in json.loads(done.stdout)]
        assert (done.returncode == 0) == (hops[-1:] == [("r3", "delivers")])
        return hops

    whole = [("r0", "forwards"), ("r1", "forwards"), ("r2", "forwards"), ("r3", "delivers")]
    wait_for("the whole path", lambda: trace() == whole)
    assert f"delivers to {phone.address}" in routers[0].run(BUILD / "tidemeshctl", "trace", phone.address)
    rows(routers[0])
    routers[3].kill()
    wait_for("the path to fail", lambda: trace()[-1][1] == "no_route")
    assert "FAILS: no route to r3" in routers[0].attempt(BUILD / "tidemeshctl", "trace", phone.address).stdout


def test_routers_reach_each_other_and_phones_reach_none(net: Network) -> None:
    routers = net.ring(5, management=MANAGEMENT, metrics_listen="management:9641", ipv6="2001:db8::/46",
                       open_ports=[9641])
    desk, far = routers[0], routers[2]
    net.start(*routers)
    address = rows(desk)["r2"]["address"]

    def scraped() -> bool:
        answer = desk.attempt(f"timeout 1 busybox wget -qO- http://[{address}]:9641/metrics")
        return 'name="r2"' in answer.stdout

    wait_for("a scrape", scraped)
    net.links[1].cut()
    wait_for("a scrape the long way round", scraped)
    far.kill()
    far.start()
    wait_for("a scrape at the same address after a restart", scraped)

    for router in [desk, far]:
        phone = net.phone(f"at-{router.name}", router)
        phone.lease()
        phone.wait_to_ping("2001:db8:0:1::1")
        with phone.socket(socket.AF_INET6) as client:
            client.settimeout(1)
            assert client.connect_ex((address, 9641)) != 0 and not phone.pings(address)
        assert router.ctl("status")["counters"]["guard_management"] >= 2


def test_nothing_is_sent_for_the_operator_while_nobody_asks(net: Network) -> None:
    routers = net.line(3, management=MANAGEMENT)
    net.start(*routers)

    def sent() -> int:
        return sum(router.ctl("status")["counters"].get("admin.bytes", 0) for router in routers)

    for router, count in zip(routers, [1, 2, 1]):
        wait_for("introductions", lambda: router.daemon.output().count("neighbour ") == count)
    net.links[0].cut()
    wait_for("the link to fail", lambda: routers[0].number("neighbours") == 0)
    before = sent()
    net.links[0].mend()
    net.settle(*routers)
    holds_for("nothing more is sent", lambda: sent() == before, 2)


def test_every_key_is_in_the_manual_and_the_man_page(net: Network) -> None:
    router, _ = net.line(2, colour="blue")
    refusal = router.attempt(*router.program, "--check", "--config", router.configure()).stderr
    keys = refusal.split("the keys are ")[1].strip().split(", ")
    assert len(keys) > 20
    for page, form in [("docs/configuration.md", "\n| `{}` |"), ("packaging/man/tidemesh.toml.5", "\n.B {}\n")]:
        assert [key for key in keys if form.format(key) not in (SOURCE / page).read_text()] == [], page
