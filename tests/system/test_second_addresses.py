"""Phones that send from an address that is not theirs: by a leak, or because they have just lost it."""

import socket
import time

import pytest

from rig import GATEWAY, Capture, Network, holds_for, wait_for
from rig.access_point import AccessPoint
from rig.station import ACK, DISCOVER, NAK, REQUEST, Station

COVETED = "100.64.9.9"
# When an iPhone that has connected repeats its request for the gateway. It heeds a NAK only after the check.
APPLE_ARP_S = [0.02, 0.06, 0.14, 0.3, 0.62]
APPLE_CHECK_S = 1.26


@pytest.mark.parametrize("whose", ["another network's", "nobody's", "another phone's"])
def test_a_packet_from_a_phones_other_address_harms_nobody(net: Network, whose: str) -> None:
    """Mobile networks and VPNs use 100.64.0.0/10 too. Linux asks for the gateway from the packet's address."""
    routers = net.line(3)
    net.start(*routers)
    point = AccessPoint(routers[0])
    phone, third, peer = (net.phone(name, at) for name, at in zip(["phone", "third", "peer"], routers))
    point.command("new_sta", phone)
    for each in [phone, third, peer]:
        each.lease()
    for each in [phone, third]:
        peer.wait_to_ping(each.address)

    other = {"another network's": "100.99.9.9", "nobody's": "100.66.9.9"}.get(whose, third.address)
    phone.run("ip -batch -", stdin=f"address add {other}/32 dev lo\nneighbour flush to {GATEWAY}\n")
    view = Capture(phone)
    with phone.socket(kind=socket.SOCK_DGRAM) as leak:
        leak.bind((other, 0))
        leak.sendto(b"leak", ("192.0.2.9", 9))
    wait_for("a request from that address", lambda: any(
        frame.outgoing and frame.data[28:32] == socket.inet_aton(other) for frame in view.frames()))

    # The fault lasted half a minute, so this much patience with a busy machine cannot hide it.
    holds_for("both phones are reached",
              lambda: all(any(peer.pings(each.address) for _ in range(6)) for each in [phone, third]), 6)
    assert not point.has_dropped(phone)
    assert [lease["address"] for lease in routers[0].ctl("find", phone.mac)] == [phone.address]


def test_an_iphone_that_has_lost_its_address_is_thrown_off_only_once(net: Network) -> None:
    routers = net.line(2)
    net.links[0].cut()
    sides = {}
    for router in routers:
        net.start(router)
        point, phone = AccessPoint(router), net.phone(f"at-{router.name}", router)
        phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        point.command("new_sta", phone)
        station = Station(phone, phone.mac)
        assert station.ask(REQUEST, COVETED).address == COVETED
        station.ask_for_gateway(COVETED)
        sides[point] = phone, station

    net.links[0].mend()
    point, = wait_for("a deauthentication", lambda: [ap for ap in sides if ap.has_dropped(sides[ap][0])])
    phone, station = sides[point]
    time.sleep(1.5)
    point.command("new_sta", phone)
    # Its retry timer, of 1 to 2 s, can fire before the check has ended, and it then begins both again.
    for lasts_s in [1.1, APPLE_CHECK_S]:
        began = time.monotonic()
        station.ask_for_gateway(COVETED)
        station.send_dhcp(REQUEST, COVETED)
        for at_s in APPLE_ARP_S:
            time.sleep(max(0, began + at_s - time.monotonic()))
            station.ask_for_gateway(COVETED)
        time.sleep(max(0, began + lasts_s - time.monotonic()))
    assert {reply.kind for reply in station.replies(latest=False)[1:]} == {NAK}

    fresh = station.ask(DISCOVER)
    assert fresh.kind == ACK and fresh.address != COVETED
    holds_for("one deauthentication in all", lambda: sum(
        router.ctl("status")["counters"].get("deauthentications", 0) for router in routers) == 1, 2)
