"""What a router does for those that have stopped asking."""

import socket
import time
from pathlib import Path

import pytest

from rig import Network, Router, wait_for
from rig.access_point import AccessPoint
from rig.border import add_border, add_internet
from test_babel_interop import has_route, start_babeld
from test_guards_fail_closed import GATEWAY6, heard, listening
from test_ipv6 import POOL6, join, preferred, wait_for_address


def seqno_file(border: Router) -> Path:
    folder = Path(str(border.settings["state_dir"]))
    folder.mkdir(exist_ok=True)
    return folder / "seqnos"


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


@pytest.mark.parametrize("daemon", ["running", "stopped"])
def test_a_phone_that_was_asked_for_its_prefix_reaches_the_routers_resolver(net: Network, daemon: str) -> None:
    home, beyond = net.line(2, ipv6=POOL6, dns=[GATEWAY6])
    net.links[0].cut()
    net.start(home)
    net.start(beyond)
    radio = AccessPoint(beyond)
    phone = join(net, "phone", home)
    wait_for_address(phone)
    time.sleep(8)  # until it has stopped checking its new address
    phone.roam(beyond)
    radio.command("new_sta", phone)
    wait_for("the question", lambda: "via" not in phone.run(f"ip route get {GATEWAY6}"), 30)
    if daemon == "stopped":
        beyond.stop()
        phone.run("ip -6 neighbour flush dev wlan0")  # what it learned at the question lasts 15 to 45 s
    with listening(beyond, GATEWAY6, 53) as resolver, phone.socket(socket.AF_INET6, socket.SOCK_DGRAM) as query:
        wait_for("a query to arrive",
                 lambda: query.sendto(b"query", (GATEWAY6, 53)) and heard(resolver, 0.5), 15)


@pytest.mark.parametrize("both_announce", [False, True])
def test_a_border_starts_from_the_seqno_on_its_disk_and_keeps_it_there(net: Network,
                                                                       both_announce: bool) -> None:
    """babeld does not ask a border that is far behind for a newer seqno."""
    server = add_internet(net)
    old, new = add_border(net, server, "old", 1), add_border(net, server, "new", 3)
    net.link(old, new)
    seqno_file(old).write_text("0 5000\n")
    kept = seqno_file(new)
    # A seqno that is heard from a running border outranks the disk.
    if both_announce:
        net.start(old)
        wait_for("its uplink", lambda: bool(old.ctl("status")["uplink"]))
        new.start()
        new.wait_ready()
        wait_for("the other's uplink", lambda: bool(new.ctl("status")["uplink"]))
    else:
        new.run("ip link set wan0 down")
        net.start(old, new)
    wait_for("the other to keep it", lambda: kept.exists() and int(kept.read_text().split()[1]) >= 5000)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="babeld ignores a seqno that is far behind")
def test_a_border_that_has_lost_its_disk_is_used_again_by_babeld(net: Network) -> None:
    border, stock = add_border(net, add_internet(net), routes="plain"), net.node("stock")
    net.link(border, stock)
    start_babeld(stock, ["to-border"])
    seqno_file(border).write_text("0 5000\n")
    net.start(border)
    wait_for("the default route", lambda: has_route(stock, 4, "default"), 60)
    time.sleep(5)  # babeld remembers a seqno once it has passed it on
    border.stop()
    seqno_file(border).unlink()
    time.sleep(40)
    net.start(border)
    wait_for("the default route again", lambda: has_route(stock, 4, "default"), 20)
