"""A router whose id changes."""

import time

import pytest

from rig import BUILD, GATEWAY, GATEWAY_MAC, Capture, Network, Phone, Router, wait_for
from rig.access_point import AccessPoint


def change_id(router: Router) -> None:
    identity = router.folder / "state/identity"
    _, *interfaces = identity.read_text().splitlines(keepends=True)
    identity.write_text("02:cc:00:00:43:43\n" + "".join(interfaces))


def beside_a_sleeper(net: Network, routes: str) -> tuple[list[Router], Phone, Phone]:
    router, other = routers = net.line(2, routes=routes)
    net.start(*routers)
    point = AccessPoint(router)
    sleeper, caller = net.phone("sleeper", router), net.phone("caller", other)
    sleeper.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    point.command("new_sta", sleeper)
    caller.lease()
    caller.wait_to_ping(sleeper.lease())
    sleeper.sysctl("net.ipv4.conf.all.arp_ignore", 8)
    sleeper.run(f"ip neighbour replace {GATEWAY} lladdr {GATEWAY_MAC} dev wlan0 nud permanent")
    time.sleep(5)  # Clocks cannot order closer sightings.
    return routers, sleeper, caller


def start_and_reach(net: Network, routers: list[Router], sleeper: Phone, caller: Phone) -> None:
    router = routers[0]
    router.start()
    net.settle(*routers)
    wait_for("the route", lambda: router.hosts(sleeper.address), 15)
    wire = Capture(sleeper)

    def reached() -> bool:
        caller.send_udp(caller.address, sleeper.address, b"wake up")
        return bool(wire.received(b"wake up"))

    wait_for("a packet", reached, timeout=15)


@pytest.mark.parametrize("routes, stopped_s, killed", [
    ("anchored", 0, False), ("anchored", 11, False), ("plain", 0, False),
    ("anchored", 0, True), ("plain", 0, True)])
def test_its_sleeping_phone_is_still_reached(net: Network, routes: str, stopped_s: int,
                                             killed: bool) -> None:
    routers, sleeper, caller = beside_a_sleeper(net, routes)
    router = routers[0]
    router.stop()
    change_id(router)
    time.sleep(stopped_s)
    if killed:
        router.start()
        router.daemon.wait_for_output("started as")
        time.sleep(0.3)
        router.kill()
    start_and_reach(net, routers, sleeper, caller)


@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_a_sleeper_is_reached_after_a_change_of_id_and_a_kill(net: Network, routes: str) -> None:
    routers, sleeper, caller = beside_a_sleeper(net, routes)
    router = routers[0]
    change_id(router)
    router.daemon.wait_for_output("started again as")
    time.sleep(0.3)
    router.kill()
    start_and_reach(net, routers, sleeper, caller)


def test_its_old_id_is_listed_as_not_heard_until_it_is_forgotten(net: Network) -> None:
    router, neighbour, far = routers = net.line(3)
    net.start(*routers)
    old = far.ctl("routers")[0]["id"]
    router.stop()
    change_id(router)
    router.start()
    net.settle(*routers)

    def states() -> dict[str, str]:
        return {row["id"]: row["state"] for row in far.ctl("routers") if row["name"] == router.name}

    wait_for("both ids", lambda: states() == {old: "unheard", "004343": "up"})
    said = far.run(BUILD / "tidemeshctl", "routers")
    assert "not heard since" in said and "down" not in said
    far.ctl("forget", old.upper())
    assert states() == {"004343": "up"} and far.number("known_routers") == 3
    assert neighbour.number("known_routers") == 4, "its old neighbour goes on reporting it"
    far.kill()
    net.start(far)
    net.settle(*routers)
    assert states() == {"004343": "up"}
    graph = far.ctl("topology")
    assert old not in [node["id"] for node in graph["nodes"]] + [link["source"] for link in graph["links"]]


def test_a_dead_router_that_had_the_same_id_stays_listed(net: Network) -> None:
    dead, other, router = net.line(3)
    dead.run("ip link set dev to-r1 address 02:aa:00:00:42:42")
    router.run("ip link set dev to-r1 address 02:bb:00:00:42:42")
    net.start(dead, other)
    dead.kill()
    router.start()
    wait_for("the second holder", lambda: router.name in {row["name"] for row in other.ctl("routers")}, 30)
    router.stop()
    change_id(router)
    router.start()

    def states() -> set[tuple[str, str]]:
        return {(row["id"], row["state"]) for row in other.ctl("routers")}

    wait_for("the new id", lambda: ("004343", "up") in states(), 30)
    wait_for("the old id", lambda: ("004242", "unheard") in states(), 30)
