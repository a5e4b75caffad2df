"""What a router does for those that have stopped asking."""

import time
from pathlib import Path

import pytest

from rig import Network, wait_for
from rig.access_point import AccessPoint
from rig.border import add_border, add_internet
from test_ipv6 import POOL6, preferred


@pytest.mark.long
def test_dhcpcd_gets_a_prefix_after_it_has_given_up_soliciting(net: Network) -> None:
    router, neighbour = net.line(2, ipv6=POOL6)
    net.start(router, neighbour)
    radio = AccessPoint(router)
    router.stop()
    phone = net.phone("phone", router)
    radio.command("new_sta", phone)
    config = phone.write("dhcpcd.conf", "nodelay\n")
    phone.spawn("dhcpcd", "dhcpcd", "-6Bd", "-f", config, "-c", "/bin/true", "wlan0")
    time.sleep(16)  # its last solicitation goes after 12 s
    net.start(router)
    wait_for("a prefix", lambda: preferred(phone), 90)


def test_a_border_starts_from_the_seqno_on_its_disk_and_keeps_it_there(net: Network) -> None:
    """babeld does not ask a border that is far behind for a newer seqno."""
    server = add_internet(net)
    old, new = add_border(net, server, "old", 1), add_border(net, server, "new", 3)
    net.link(old, new)
    given, kept = (Path(str(border.settings["state_dir"])) / "seqnos" for border in [old, new])
    given.parent.mkdir(exist_ok=True)
    given.write_text("0 5000\n")
    # A seqno that is heard from a running border outranks the disk.
    new.run("ip link set wan0 down")
    net.start(old, new)
    wait_for("the other to keep it", lambda: kept.exists() and int(kept.read_text().split()[1]) >= 5000)
