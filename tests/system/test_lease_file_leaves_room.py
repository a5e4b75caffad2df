"""A lease file that outgrows its disk can still be replaced, once it has few leases."""

from rig import Network, wait_for
from rig.station import DISCOVER, Station


def test_a_growing_lease_file_leaves_room_for_a_small_one(net: Network) -> None:
    router, _ = routers = net.line(2)
    router.run("mount --mkdir -t tmpfs -o size=128k tmpfs state")
    net.start(*routers)
    station, numbers = Station(net.phone("phone", router), ""), iter(range(1 << 16))

    def refuses_a_crowd() -> bool:
        for _ in range(50):
            station.mac = "02:00:00:41:%02x:%02x" % divmod(next(numbers), 256)
            station.send_dhcp(DISCOVER)
        return "No space left" in (router.ctl("status")["disk_error"] or "")

    wait_for("the disk to be full", refuses_a_crowd, 120)
    assert int(router.run("stat -c %s state/leases")) > 64 << 10
    wait_for("a free block between two replacements", lambda: int(router.run("stat -f -c %f state")), 5)
