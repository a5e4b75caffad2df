"""Finding what is wrong at a lamppost from any other, by its name."""

import json
import re
import time
from typing import Any

import pytest

from rig import BUILD, GATEWAY, SOURCE, Network, Router, wait_for
from rig.access_point import AccessPoint
from rig.border import add_border, add_internet
from rig.wifi import Town

CTL = BUILD / "tidemeshctl"
MANAGEMENT = "fd5e:7a1d:e000::/64"


def shown(desk: Router, name: str) -> Any:
    (router,) = json.loads(desk.attempt(CTL, "--json", "show", name).stdout)
    return router


def wait_for_cause(desk: Router, name: str, words: str) -> None:
    wait_for(f"{name} to show {words!r}",
             lambda: words in desk.attempt(CTL, "show", name).stdout.rpartition("\n\n")[2])


def test_show_names_each_cause_through_a_split_and_a_restart(net: Network) -> None:
    server = add_internet(net)
    desk = add_border(net, server)
    near, far = net.line(2)
    spare = net.link(far, net.node("unplugged"))
    net.link(desk, near)
    far.configure(name=(name := "quay 3 \u202e<b>"))
    net.start(desk, near, far)
    access_point = AccessPoint(far)
    wait_for_cause(desk, name, "Nothing is amiss")
    router = shown(desk, name)
    assert [link["name"] for link in router["links"]] == ["r0"] and router["status"]["hostapd"][0]["attached"]
    assert shown(far, router["id"].upper())["name"] == name
    assert sorted(link["name"] for link in shown(desk, "r0")["links"]) == [desk.name, name]
    assert "\u202e" not in desk.run(CTL, "show", name) + desk.run(CTL, "show", "r0")

    spare.b.run(f"ip link set {spare.b_interface} down")
    wait_for_cause(desk, name, "the router: to-unplugged is not up")
    wait_for("the list to say so", lambda: "FAULT: to-unplugged is not up" in desk.run(CTL, "routers"))
    spare.b.run(f"ip link set {spare.b_interface} up")
    wait_for_cause(desk, name, "Nothing is amiss")

    net.links[0].cut()
    wait_for_cause(desk, name, "it is off, or cut off from this one")
    assert desk.attempt(CTL, "show", name).returncode == 1
    wait_for_cause(far, name, "the way out: it has no route to the internet")
    net.links[0].mend()

    access_point.process.stop()
    wait_for_cause(desk, name, "the router: hostapd at /var/run/hostapd/wlan0")
    for restarted in [far, desk]:
        restarted.kill()
        restarted.start()
    net.settle(desk, near, far)
    wait_for_cause(desk, name, "the router: hostapd at /var/run/hostapd/wlan0")


def test_a_replaced_router_is_shown_twice_and_forgotten_by_name(net: Network) -> None:
    old, desk, new = net.line(3)
    for router in [old, new]:
        router.configure(name="pier-7")
    net.start(old, desk)
    assert shown(desk, "pier-7")["state"] == "up"
    old.kill()
    net.start(new)
    wait_for("both", lambda: sorted(row["state"] for row in desk.ctl("routers")) == ["unheard", "up", "up"])
    assert sorted(router["state"] for router in desk.ctl("show", "pier-7")) == ["unheard", "up"]
    desk.ctl("forget", "pier-7")
    assert shown(desk, "pier-7")["status"]["id"] == new.ctl("status")["id"]


def test_top_says_which_routers_it_has_no_reading_from(net: Network) -> None:
    desk, wired, far = routers = net.line(3)
    net.start(*routers)
    net.phone("phone", wired).lease()
    desk.ctl("routers")
    far.kill()
    expected = [("r0", "answered", 0), ("r1", "answered", None), ("r2", "unheard", None)]
    wait_for("each router's line", lambda: expected == [
        (line["name"], line["state"], line.get("kbps")) for line in desk.ctl("top")])
    assert "MISSING  no reading from 2 routers" in desk.run(CTL, "top")


@pytest.mark.parametrize("word, cause", [("r7", 'by the name or id "r7"'), ("", "from 1 to 6"),
                                         ("x" * 200, "from 1 to 6")], ids=["unknown", "empty", "long"])
def test_a_bad_name_is_refused(net: Network, word: str, cause: str) -> None:
    routers = net.line(2)
    net.start(*routers)
    refusal = routers[0].attempt(CTL, "show", word)
    assert refusal.returncode == 2 and cause in refusal.stderr


def test_prometheus_finds_every_router_by_the_manuals_lines_and_keeps_a_dead_one(net: Network) -> None:
    desk, _, far = routers = net.line(3, management=MANAGEMENT, metrics_listen="management:9641")
    far.configure(name='Pier "7"')
    net.start(*routers)
    manual = (SOURCE / "docs/operating.md").read_text()
    lines = re.findall(r"^    scrape_configs:\n(?: {6}.*\n)+", manual, re.M)[0]
    lines = re.sub(r"\[fd5e:[0-9a-f:]+]", f"[{desk.ctl('status')['address']}]", lines)
    config = desk.write("prometheus.yml", lines.replace("2m", "1s").replace("10m", "1s"))
    desk.spawn("prometheus", "prometheus", f"--config.file={config}", "--web.listen-address=127.0.0.1:9090",
               f"--storage.tsdb.path={desk.folder}/samples")

    def up() -> dict[str, str]:
        said = desk.attempt("busybox", "wget", "-qO-", "http://127.0.0.1:9090/api/v1/query?query=up").stdout
        found = json.loads(said)["data"]["result"] if said else []
        return {series["metric"]["instance"]: series["value"][1] for series in found}

    wait_for("three scrapes", lambda: up() == {"r0": "1", "r1": "1", 'Pier "7"': "1"}, timeout=60)
    far.kill()
    wait_for("the loss", lambda: bool(desk.ctl("routers")[0]["state"] == "unheard"))
    wait_for("a failed scrape", lambda: up() == {"r0": "1", "r1": "1", 'Pier "7"': "0"})
    targets = desk.run("busybox", "wget", "-qO-", f"http://[{desk.ctl('status')['address']}]:9641/targets")
    assert len(json.loads(targets)) == 3


@pytest.mark.radio
def test_a_real_radios_signal_and_losses_reach_the_desk(net: Network) -> None:
    town = Town(net, 3)
    town.start()
    desk, lamp, _ = town.routers
    server, phone = town.phone("server", desk), town.phone("phone", lamp)
    server.lease(renew=True)
    phone.lease(renew=True)
    server.spawn("ping", "ping", "-i", "0.05", phone.address)

    def radio() -> Any:
        return desk.ctl("find", phone.address)[0]["radio"] or {"lost": None}

    wait_for("a reading", lambda: bool(radio()["lost"] == 0), timeout=60)
    assert -70 < radio()["signal_dbm"] < 0 and not radio()["poor"]
    assert re.search(r"radio +wlan0, channel 6.*, 1 active phone, -\d+ dBm", desk.run(CTL, "show", "r1"))
    large, began = server.spawn("large", "ping", "-i", "0.05", "-s", "1000", GATEWAY), time.monotonic()

    def ranking() -> list[tuple[str, int]]:
        rows = re.findall(r"^(100\S+) +\S+ +r\d +(\d+)$", desk.run(CTL, "top"), re.M)
        return [(address, int(kbps)) for address, kbps in rows]

    def within_a_tenth() -> bool:
        """Of what ping itself counts, both ways, with the small pings and without 802.11's headers."""
        kbps = 2 * (1028 + 84) * 8 / 1000 * large.output().count("bytes from") / (time.monotonic() - began)
        return 0.9 * kbps < ranking()[0][1] < 1.1 * kbps

    wait_for("the large pings", lambda: time.monotonic() > began + 10 and within_a_tenth(), timeout=60)
    assert [address for address, _ in ranking()] == [server.address, phone.address]
    phone.radio.tune(1 << 20)
    wait_for("losses", lambda: bool(radio()["lost"] > 0.3), timeout=60)
    print(desk.run(CTL, "show", "r1"))
    assert re.search(r"radio +POOR: -\d+ dBm, .*% lost", desk.run(CTL, "trace", phone.address))
