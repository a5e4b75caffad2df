"""What `routers`, `topology` and `trace` say after routers have died, moved or let a phone go."""

import json
import socket
import time

from rig import BUILD, Network, Router, holds_for, wait_for
from rig.access_point import AccessPoint


def states(router: Router) -> dict[str, str]:
    return {line["name"]: line["state"] for line in router.ctl("routers")}


def test_a_router_that_does_not_come_back_from_a_power_cut_is_listed(net: Network) -> None:
    desk, middle, _ = routers = net.line(3)
    net.start(*routers)
    wait_for("the neighbours to be saved", lambda: (file := middle.folder / "state/neighbours").exists()
             and b"r2" in file.read_bytes())
    for router in routers:
        router.kill()
    net.start(desk, middle)
    assert states(desk) == {"r0": "up", "r1": "up", "r2": "unheard"}
    assert [link["cost"] == 4096 for link in desk.ctl("topology")["links"]].count(True) == 1


def test_one_failed_link_of_two_is_shown(net: Network) -> None:
    desk, lamp = routers = net.line(2)
    spare = net.wire(desk, "spare", lamp, "spare")
    for router in routers:
        router.mesh.append("spare")
    net.start(*routers)
    wait_for("both links", lambda: all(router.number("neighbours") == 2 for router in routers))
    spare.cut()
    wait_for("one dead link and one sound",
             lambda: sorted(way["cost"] == 4096 for way in desk.ctl("topology")["links"]) == [False, True], 15)


def test_a_dead_router_is_shown_where_it_last_was(net: Network) -> None:
    desk, lamp = routers = net.line(2, position=[10, 20])
    net.start(*routers)
    lamp.reload(position=[11, 21])

    def place() -> object:
        nodes = desk.ctl("topology")["nodes"]
        return next(node["properties"]["location"] for node in nodes if node["label"] == "r1")

    wait_for("the new place", lambda: place() == {"lat": 11, "lng": 21})
    lamp.kill()
    wait_for("it to be unheard", lambda: states(desk)["r1"] == "unheard")
    assert place() == {"lat": 11, "lng": 21}


def test_a_renamed_router_is_found_under_its_new_name(net: Network) -> None:
    desk, _, lamp = routers = net.line(3)
    short_cut = net.link(desk, lamp)
    net.start(*routers)
    assert "r2" in states(desk)
    lamp.stop()
    short_cut.cut()
    lamp.start(name="moved")
    net.settle(*routers)
    address = net.phone("phone", lamp).lease()
    wait_for("the new name", lambda: "moved" in desk.attempt(BUILD / "tidemeshctl", "find", address).stdout)


def test_a_restart_never_counts_a_router_twice(net: Network) -> None:
    routers = net.ring(6)
    net.start(*routers)
    for lamp in routers[:3]:
        lamp.kill()
        lamp.start()
        holds_for("six at most", lambda: all(other.number("routers") <= 6 for other in routers[3:]), 4)


def test_every_router_can_be_asked_at_once(net: Network) -> None:
    routers = net.ring(12)
    net.start(*routers)
    for _ in range(3):
        clients = [socket.socket(socket.AF_UNIX) for _ in routers]
        for client, router in zip(clients, routers):
            client.connect(f"/proc/{router.pid}/root/run/tidemesh/control")
        for client in clients:
            client.sendall(b'{"command":"routers"}\n')
        for client in clients:
            with client, client.makefile() as lines:
                assert sum(bool(json.loads(line).get("version")) for line in lines) == len(routers)
        time.sleep(2)


def test_a_trace_fails_at_a_router_that_cannot_deliver(net: Network) -> None:
    desk, lamp = routers = net.line(2)
    net.start(*routers)
    point = AccessPoint(lamp)
    phone = net.phone("phone", lamp)
    point.command("new_sta", phone)
    address = phone.lease()

    def outcome() -> str:
        hops = json.loads(desk.attempt(BUILD / "tidemeshctl", "--json", "trace", address).stdout)
        return str(hops[-1]["outcome"]) if hops else ""

    wait_for("delivery", lambda: outcome() == "delivers")
    phone.leave()
    point.command("deauthenticate", phone)
    wait_for("its router to let it go", lambda: lamp.number("phones") == 0)
    assert outcome() == "phone_gone"
    said = desk.attempt(BUILD / "tidemeshctl", "trace", address)
    assert said.returncode == 1 and "FAILS" in said.stdout.splitlines()[-1]
