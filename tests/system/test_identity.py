"""Routers that share an id part by themselves, and any other keeps its own."""

import shutil

from rig import Network, Router, wait_for

MANAGEMENT = "fd00:1d::/64"


def lasting_id(router: Router) -> str:
    return str(router.ctl("status")["id"]).split(".")[0]


def wait_to_part(net: Network, *routers: Router) -> None:
    def parted() -> bool:
        # A router closes its control socket for a moment as it takes its new id.
        try:
            return len({lasting_id(router) for router in routers}) == len(routers)
        except AssertionError:
            return False

    wait_for("each router to have an id of its own", parted)
    net.settle(*routers)


def test_two_with_one_id_part_at_a_merge_and_keep_their_leases(net: Network) -> None:
    west, middle, east = routers = net.line(3, management=MANAGEMENT)
    west.run("ip link set dev to-r1 address 02:aa:00:00:42:42")
    east.run("ip link set dev to-r1 address 02:bb:00:00:42:42")
    net.start(west, middle)
    first = net.phone("first", west)
    first.lease()
    for router in (west, middle):
        router.stop()
    net.start(east)
    second = net.phone("second", east)
    second.lease()

    for router in (west, middle):
        router.start()
    wait_to_part(net, *routers)
    assert lasting_id(west) == "004242", "the router that has run before keeps the id"
    for router in routers:
        wait_for("both leases", lambda: {lease["address"] for lease in router.ctl("leases") if lease["holder"]}
                 == {first.address, second.address})
        middle.wait_to_ping(router.ctl("status")["address"])
    assert west.ctl("status")["address"] not in east.run("ip -6 address")
    first.wait_to_ping(second.address)

    taken = lasting_id(east)
    east.stop()
    east.start()
    net.settle(*routers)
    assert lasting_id(east) == taken


def test_copies_of_a_disk_leave_the_id_to_the_first_machine(net: Network) -> None:
    first, *copies = routers = net.line(4)
    net.start(first)
    before = lasting_id(first)
    first.stop()
    for copy in copies:
        shutil.copytree(first.folder / "state", copy.folder / "state")
    for router in routers:
        router.start()
    wait_to_part(net, *routers)
    assert lasting_id(first) == before


def test_a_router_keeps_its_id_when_its_interfaces_change(net: Network) -> None:
    _, middle, _ = routers = net.line(3)
    net.start(*routers)
    before = lasting_id(middle)
    middle.stop()
    middle.mesh.reverse()
    for number, name in enumerate(middle.mesh):
        middle.run(f"ip link set dev {name} address 06:00:00:00:77:0{number}")
    middle.start()
    middle.wait_ready()
    assert lasting_id(middle) == before


def test_an_id_that_changes_between_runs_takes_its_address_with_it(net: Network) -> None:
    west, middle, _ = routers = net.line(3, management=MANAGEMENT)
    net.start(*routers)
    old = middle.ctl("status")["address"]
    middle.stop()
    identity = middle.folder / "state" / "identity"
    _, *interfaces = identity.read_text().splitlines(keepends=True)
    identity.write_text("02:cc:00:00:43:43\n" + "".join(interfaces))
    middle.start()
    net.settle(*routers)
    assert lasting_id(middle) == "004343"
    west.wait_to_ping(middle.ctl("status")["address"])
    wait_for("the old address to go", lambda: f"{old}/" not in middle.run("ip -6 address"))
