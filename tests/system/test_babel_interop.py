"""Babel against programs that we did not write: babeld, BIRD and tshark."""

import json
import signal
import time
from typing import Any

import pytest

from rig import KEY, Capture, Network, Node, Process, Router, holds_for, wait_for

ALGORITHMS = ["blake2s128", "hmac-sha256"]
IPV6_POOL = "2001:db8::/46"


def start_babeld(node: Node, interfaces: list[str], algorithm: str = "blake2s128", key: str = KEY) -> Process:
    lines = [f"key id mesh type {algorithm} value {key}", "default key mesh type wireless hello-interval 1",
             *[f"interface {name}" for name in interfaces]]
    return node.spawn("babeld", "babeld", "-c", node.write("babeld.conf", "\n".join(lines) + "\n"))


def start_bird(node: Node, interface: str, algorithm: str) -> Process:
    config = f"""
        router id 192.0.2.9;
        log stderr all;
        protocol device {{}}
        protocol direct {{ ipv4; ipv6; interface "lo"; }}
        protocol kernel {{ ipv6 {{ export where source = RTS_BABEL; }}; }}
        protocol babel {{
            ipv4 {{ export all; }};
            ipv6 {{ export all; }};
            interface "{interface}" {{
                type wireless;
                hello interval 1 s;
                authentication mac;
                password {KEY} {{ algorithm {algorithm.replace("-", " ")}; }};
            }};
        }}"""
    return node.spawn("bird", "bird", "-f", "-s", "/run/bird.ctl", "-c", node.write("bird.conf", config))


def routers_round_babeld(net: Network) -> tuple[Router, Router]:
    left, right = net.router("left", routes="plain"), net.router("right", routes="plain")
    stock = net.node("stock")
    net.link(left, stock)
    net.link(stock, right)
    start_babeld(stock, ["to-left", "to-right"])
    net.start(left)
    net.start(right)
    return left, right


def routes_via_neighbour(router: Router) -> set[str]:
    return {route["prefix"] for route in router.ctl("routes") if route["prefix"] and route["via"]}


def has_route(node: Node, family: int, prefix: str) -> bool:
    routes: list[dict[str, Any]] = json.loads(node.run(f"ip -json -{family} route show {prefix}"))
    return any(route.get("type", "unicast") == "unicast" for route in routes)


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_babeld_exchanges_routes(net: Network, algorithm: str) -> None:
    router, stock = net.router("router", routes="plain", mac_algorithm=algorithm), net.node("stock")
    net.link(router, stock)
    stock.run("ip address add 192.0.2.9/32 dev lo")
    stock.run("ip address add 2001:db8:f::9/128 dev lo")
    babeld = start_babeld(stock, ["to-router"], algorithm)
    net.start(router)
    phone = net.phone("phone", router)
    phone.lease()
    wait_for("babeld's routes", lambda: {"192.0.2.9/32", "2001:db8:f::9/128"} <= routes_via_neighbour(router))
    phone.wait_to_ping("192.0.2.9")
    holds_for("the route to stay", lambda: has_route(stock, 4, phone.address), 8)
    assert router.ctl("status")["counters"].get("neighbour_downs", 0) == 0

    babeld.stop(signal.SIGKILL)
    wait_for("the routes to go", lambda: not routes_via_neighbour(router))


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_bird_exchanges_routes(net: Network, algorithm: str) -> None:
    """BIRD 2.0.12 lacks RFC 9229, so IPv4 routes travel only from it."""
    router = net.router("router", routes="plain", mac_algorithm=algorithm, ipv6=IPV6_POOL)
    stock = net.node("stock")
    net.link(router, stock)
    stock.run("ip address add 198.51.100.1/32 dev to-router")
    stock.run("ip address add 192.0.2.9/32 dev lo")
    stock.run("ip address add 2001:db8:f::9/128 dev lo")
    bird = start_bird(stock, "to-router", algorithm)
    net.start(router)
    net.phone("phone", router).lease()
    wait_for("BIRD's routes", lambda: {"192.0.2.9/32", "2001:db8:f::9/128"} <= routes_via_neighbour(router))
    wait_for("the phone's /64", lambda: has_route(stock, 6, f"root {IPV6_POOL}"))
    holds_for("the route to stay", lambda: has_route(stock, 6, f"root {IPV6_POOL}"), 8)
    assert router.ctl("status")["counters"].get("neighbour_downs", 0) == 0
    assert "Bad " not in bird.output()


def test_babeld_with_another_key_stays_apart(net: Network) -> None:
    router, stock = net.router("router", routes="plain"), net.node("stock")
    net.link(router, stock)
    stock.run("ip address add 192.0.2.9/32 dev lo")
    start_babeld(stock, ["to-router"], key="ab" * 32)
    net.start(router)
    wait_for("the note", lambda: [row["note"] for row in router.ctl("neighbours")] == ["different key"])
    holds_for("no routes", lambda: not routes_via_neighbour(router), 4)


def test_babeld_carries_traffic_between_phones(net: Network) -> None:
    left, right = routers_round_babeld(net)
    near, far = net.phone("near", left), net.phone("far", right)
    near.lease()
    near.wait_to_ping(far.lease())

    # A restart brings a new index, router-id and seqno, and babeld must accept all three.
    right.kill()
    net.start(right)
    far.ask_for_gateway()
    origin = right.ctl("status")["id"]
    wait_for("the new origin", lambda: any(route["prefix"] == f"{far.address}/32" and route["router"] == origin
                                           for route in left.ctl("routes")))
    near.wait_to_ping(far.address)


UNAWARE = pytest.mark.xfail(strict=True, raises=AssertionError,
                            reason="the old router has no sign of a stock router, so it does not ask")


@pytest.mark.parametrize("beside_babeld, other_routes",
                         [(True, False), (False, True), pytest.param(False, False, marks=UNAWARE)])
def test_packets_follow_a_phone_across_babeld(net: Network, beside_babeld: bool, other_routes: bool) -> None:
    """No access point reports that the phone has left, and babeld finds the old route no worse."""
    old, new = net.router("old", routes="plain"), net.router("new", routes="plain")
    edge = old if beside_babeld else net.router("edge", routes="plain")
    stock = net.node("stock")
    if edge is not old:
        net.link(old, edge)
    net.link(edge, stock)
    net.link(stock, new)
    start_babeld(stock, [f"to-{edge.name}", "to-new"])
    net.start(*{old, edge})
    net.start(new)
    phone, peer = net.phone("phone", old), net.phone("peer", old)
    phone.lease()
    peer.lease()
    wait_for("babeld to carry the phone's route", lambda: f"{phone.address}/32" in routes_via_neighbour(new))
    if other_routes:
        peer.wait_to_ping(net.phone("resident", new).lease())

    phone.roam(new)
    wait_for("the old router to let go", lambda: int(old.ctl("status")["phones"]) == 1, 25)
    peer.wait_to_ping(phone.address)


@pytest.mark.long
def test_packets_follow_a_phone_that_sleeps_after_a_roam_across_babeld(net: Network) -> None:
    old, edge, new = (net.router(name, routes="plain") for name in ["old", "edge", "new"])
    stock = net.node("stock")
    for one, another in [(old, edge), (edge, stock), (stock, new)]:
        net.link(one, another)
    # With babeld's own half-life of 4 s, the new route sometimes wins in time.
    config = (f"key id mesh type blake2s128 value {KEY}\ndefault key mesh type wireless\n"
              "smoothing-half-life 12\ninterface to-edge\ninterface to-new\n")
    stock.sysctl("net.ipv4.ip_forward", 1)
    stock.spawn("babeld", "babeld", "-c", stock.write("babeld.conf", config))
    net.start(old, edge)
    net.start(new)
    sleeper, caller = net.phone("sleeper", old), net.phone("caller", edge)
    sleeper.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    caller.lease(renew=True)
    resident = net.phone("resident", new)
    resident.lease(renew=True)
    resident.wait_to_ping(sleeper.lease(), 60)
    time.sleep(12)  # so that the old route may become a last resort at once
    sleeper.roam(new)
    wait_for("the new router to serve it", lambda: int(new.ctl("status")["phones"]) == 2)
    sleeper.run("ip link set wlan0 arp off")
    wire = Capture(sleeper)

    def reached() -> bool:
        caller.send_udp(caller.address, sleeper.address, b"wake up")
        return bool(wire.received(b"wake up"))

    wait_for("a packet at the new router", reached, timeout=30)


def test_a_phone_that_answers_no_probe_keeps_its_packets_across_babeld(net: Network) -> None:
    left, right = routers_round_babeld(net)
    sleeper, peer = net.phone("sleeper", left), net.phone("peer", right)
    peer.lease()
    peer.wait_to_ping(sleeper.lease(), 30)

    def metric() -> int:
        (route,) = (route for route in right.ctl("routes") if route["prefix"] == f"{sleeper.address}/32")
        assert route["via"]
        return int(route["metric"])

    sleeper.leave()
    wait_for("the route to be a last resort", lambda: metric() > 0x8000, 25)
    holds_for("the route to stay", lambda: left.ctl("status")["phones"] == 1 and metric() > 0x8000, 3)
    sleeper.associate(left)
    peer.wait_to_ping(sleeper.address)
    wait_for("the route to be good again", lambda: metric() < 0x8000, 20)


def test_tshark_decodes_every_packet(net: Network) -> None:
    a, b = net.line(2, routes="plain", ipv6=IPV6_POOL)
    capture = a.folder / "babel.pcap"
    dumpcap = a.spawn("dumpcap", "dumpcap", "-i", "to-r1", "-f", "udp port 6696", "-w", capture)
    dumpcap.wait_for_output("File:")
    net.start(a, b)
    near, far = net.phone("near", a), net.phone("far", b)
    near.lease()
    near.wait_to_ping(far.lease())
    far.roam(a)
    wait_for("the roam", lambda: a.hosts(far.address) and not b.hosts(far.address))

    def decode(*options: str) -> str:
        return a.attempt("tshark", "-n", "-r", capture, *options).stdout

    def types() -> set[int]:
        return {int(word) for word in decode("-Tfields", "-ebabel.message.type").replace(",", " ").split()}

    wait_for("every kind of TLV", lambda: {2, 3, 4, 5, 6, 8, 16, 17, 18, 19, 224, 225, 227} <= types())
    dumpcap.stop()
    assert decode("-Y", '!babel || _ws.malformed || _ws.expert.severity >= "Warning"') == ""
