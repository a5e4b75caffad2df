"""Each of the operator's tools names a link that drops phones' packets, though its radio loses none."""

import re
import socket
from typing import Any

from rig import BUILD, Network, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.browser import chromium
from rig.waiting import repeating
from test_health import assert_alerts, scrape
from test_live_map import search, wait_for_text

ENDS = ("from_source", "from_target")


def test_every_tool_names_the_link_that_a_phone_overloads(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server, map_listen="127.0.0.1:9642", link_kbps=100_000)
    quay = net.router("quay", link_kbps=100_000)
    pier = net.router("pier", link_kbps=500, hostapd=[])
    net.link(border, quay)
    net.radio(quay, pier)
    net.air.run("tc qdisc add dev ch-quay root tbf rate 500kbit burst 8k latency 100ms")
    net.start(border, quay, pier)
    wait_for_state(border)
    phone = net.phone("phone", pier)
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    well = scrape(pier)

    def strained() -> dict[tuple[str, str], Any]:
        graph = border.ctl("topology")
        names = {node["id"]: node["label"] for node in graph["nodes"]}
        return {(names[link[near]], names[link[far]]): traffic
                for link in graph["links"] for near, far in [("source", "target"), ("target", "source")]
                if (traffic := link["properties"][f"from_{near}"]) and traffic["state"] != "clear"}

    assert strained() == {}
    assert "HELD BACK" not in border.run(BUILD / "tidemeshctl", "trace", phone.address)

    def send() -> None:
        for _ in range(5):
            flood.sendto(bytes(1200), (SERVER, 5001))

    with phone.socket(kind=socket.SOCK_DGRAM) as flood, server.socket(kind=socket.SOCK_DGRAM) as sink:
        sink.bind((SERVER, 5001))
        with repeating(send, 0.01):
            wait_for("a wait and drops", lambda: re.search(r"\d% +[1-9]\d+ms +[3-9]\d[\d.]*%",
                                                           pier.run(BUILD / "tidemeshctl", "neighbours")))
            with border.inside(), chromium() as browser:
                wait_for("that link alone", lambda: list(strained()) == [("pier", "quay")])
                browser.get("http://127.0.0.1:9642/")
                wait_for_text(browser, "verdict", "1 link overloaded")
                wait_for_text(browser, "busy-links", "pier \u2192 quay: overloaded")
                search(browser, phone.address, "What it sends is held back from pier to quay: overloaded")

            trace = border.run(BUILD / "tidemeshctl", "trace", phone.address)
            assert re.findall(r"^\d+ +(\w+) .* to (\w+); HELD BACK", trace, re.M) == [("pier", "quay")]
            flooded = wait_for("a full load", lambda: [samples for samples in [scrape(pier)] for name in samples
                                                       if "link_load" in name and samples[name] >= 0.5])[0]
    assert_alerts(net.folder, well, flooded, {"LinkOverloaded", "LinkFull"})


def test_of_two_links_between_two_routers_only_the_one_in_use_shows_a_load(net: Network) -> None:
    a, b = net.line(2)
    net.radio(a, b)
    net.start(a, b)
    near, far = net.phone("near", a), net.phone("far", b)
    for phone in (near, far):
        phone.lease(renew=True)
    near.spawn("ping", "ping", "-q", "-i", "0.05", "-s", "1000", far.address)

    def links_in_use() -> list[int]:
        links = [link["properties"] for link in a.ctl("topology")["links"] if link["cost"] < 4096]
        return [len(links), *(sum(link[end]["kbps"] > 0 for link in links) for end in ENDS)]

    wait_for("one of the two to carry each way", lambda: links_in_use() == [2, 1, 1])
