"""Phones that have two leases or two prefixes."""

import socket
import time

from rig import GATEWAY_MAC, Network, Phone, Router, holds_for, wait_for
from rig.open_bug import open_bug, the_bug
from rig.packets import Capture
from rig.station import ACK, DECLINE, DISCOVER, REQUEST, Station
from rig.void import void
from rig.waiting import repeating
from test_ipv6 import POOL6, addresses, join, leases_of, preferred, wait_for_address


def dual_stack_phone(net: Network, router: Router) -> tuple[Phone, str]:
    """And its IPv6 address. It knows the gateway, as after a roam with no loss of carrier."""
    phone = join(net, "phone", router)
    phone.lease()
    phone.pin_gateway()
    phone.run(f"ip neighbour replace fe80::1 lladdr {GATEWAY_MAC} dev wlan0 nud permanent router")
    return phone, wait_for_address(phone)


def send_discovery(phone: Phone, message: bytes, destination: str, source: str = "::") -> None:
    with phone.inside(), socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6) as icmp:
        icmp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        icmp.bind((source, 0))
        icmp.sendto(message, (destination, 0, 0, socket.if_nametoindex("wlan0")))


def get_second_prefix(phone: Phone, router: Router, first: str) -> str:
    phone.leave()
    phone.associate(router)
    send_discovery(phone, bytes([133]) + bytes(7), "ff02::2")
    (second,) = wait_for("a second prefix", lambda: set(preferred(phone)) - {first})
    return second


def cross_a_split(net: Network, **settings: object) -> tuple[Router, Router, Phone, str]:
    """The phone solicits on the far side, and gets a second IPv6 address, which is returned."""
    near, far = net.line(2, 0, ipv6=POOL6, **settings)
    net.links[0].cut()
    for router in [near, far]:
        net.start(router)
    phone, first = dual_stack_phone(net, near)
    return near, far, phone, get_second_prefix(phone, far, first)


def test_a_winner_with_only_ipv6_keeps_the_lease_that_it_is_using(net: Network) -> None:
    near, far = net.line(2, ipv6=POOL6)
    net.start(near, far)
    net.links[0].cut()
    wait_for("the split", lambda: near.number("routers") == far.number("routers") == 1)
    phone = join(net, "phone", near)
    first = wait_for_address(phone)
    (lease,) = leases_of(phone, near)
    get_second_prefix(phone, far, first)
    phone.associate(near)
    # The address's owner is out of reach, so this claim has generation 0, and loses.
    assert Station(net.phone("rival", far), "02:00:00:00:40:01").ask(REQUEST, lease).kind == ACK
    with repeating(lambda: phone.send_udp(first, "2001:db8:ffff::1", b"call"), 0.1):
        net.links[0].mend()
        near.wait_for_winner()
        holds_for("the phone holds its lease", lambda: lease in leases_of(phone, near), 10)


@open_bug("a router keeps one address in use for each phone, and gives only that credit")
def test_ipv4_stays_on_credit_when_its_phone_looks_for_the_gateway_in_ipv6(net: Network) -> None:
    _, far, phone, second = cross_a_split(net)
    peer = net.phone("peer", far)
    peer.lease()
    seen = Capture(phone)
    search = bytes([135]) + bytes(7) + socket.inet_pton(socket.AF_INET6, "fe80::1")
    with phone.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener, \
            repeating(lambda: peer.send_udp(peer.address, phone.address, b"call"), 0.1):
        listener.bind(("", 9))
        phone.ask_for_gateway()
        seen.wait_for(b"call")
        with repeating(lambda: send_discovery(phone, search, "ff02::1:ff00:1", second), 0.1), the_bug():
            wait_for("its packets to go on", lambda: len(seen.received(b"call")) >= 50, 15)


@open_bug("an answer by ARP denies an unknown prefix its credit, and nothing withdraws it")
def test_a_prefix_from_across_a_split_is_carried_or_withdrawn(net: Network) -> None:
    near, _, phone, second = cross_a_split(net)
    peer = join(net, "peer", near)
    target, seen = wait_for_address(peer), Capture(peer)
    phone.roam(near)
    assert f"src {second} " in phone.run("ip -6 route get 2001:db8:ffff::1")
    with repeating(lambda: phone.send_udp(second, target, b"call"), 0.1), the_bug():
        wait_for("its packets to get out, or another prefix to be preferred",
                 lambda: len(seen.received(b"call")) >= 50 or second not in preferred(phone), 15)


@open_bug("a router renews only the lease of the address that it last saw in use")
def test_a_second_prefix_lasts_while_its_phone_uses_it(net: Network) -> None:
    _, far, phone, second = cross_a_split(net, lease_s=40)  # one router grants 20 s
    phone.ask_for_gateway()
    with repeating(lambda: phone.send_udp(second, "2001:db8:ffff::1", b"call"), 0.1), the_bug():
        holds_for("the phone has the address of its call",
                  lambda: second in [address["local"] for address in addresses(phone)], 30)
    assert leases_of(phone, far)


@open_bug("a router withdraws a declined prefix only if it has advertised that itself")
def test_a_prefix_is_withdrawn_though_its_address_is_declined_at_another_router(net: Network) -> None:
    first, second = net.line(2, ipv6=POOL6)
    net.start(first, second)
    phone, declined = dual_stack_phone(net, first)
    wait_for("the lease to spread", lambda: leases_of(phone, second))
    phone.leave()
    # From another node, so that the phone's kernel can send nothing there before it.
    Station(net.phone("stand-in", second), phone.mac).send_dhcp(DECLINE, phone.address)
    wait_for("the lease to end", lambda: not leases_of(phone, second))
    phone.run("ip -4 address flush dev wlan0")
    phone.associate(second)
    phone.lease()
    wait_for("another prefix", lambda: set(preferred(phone)) - {declined})
    with the_bug():
        wait_for("the declined prefix to be withdrawn", lambda: declined not in preferred(phone), 10)


@open_bug("a router does not take back the route to a lease that the phone's first frame does not show")
def test_both_leases_follow_a_phone_back_to_a_router(net: Network) -> None:
    routers = net.line(4)
    net.links[0].cut()
    net.start(routers[0])
    net.start(*routers[1:])
    node = net.phone("phone", routers[0])
    station, leases = Station(node, "02:00:00:00:40:01"), []
    for router in routers[:2]:
        node.associate(router)
        leases.append(station.ask(DISCOVER).address)
    net.links[0].mend()
    wait_for("both leases to spread", lambda: all(len(router.ctl("leases")) == 2 for router in routers))

    def walk_to(router: Router) -> None:
        node.associate(router)
        station.ask_for_gateway(leases[1])
        wait_for("the route to the address that it shows", lambda: router.hosts(leases[1]))

    for router in routers[2:]:
        walk_to(router)
        wait_for("the route to the other", lambda: router.hosts(leases[0]))
    wait_for("the last router to let go", lambda: not any(routers[2].hosts(lease) for lease in leases))
    walk_to(routers[2])
    with the_bug():
        wait_for("the route to the other", lambda: routers[2].hosts(leases[0]), 10)


@open_bug("neither router seeks the other's address, so no route swings, and nothing else begins a watch")
def test_clones_with_a_lease_each_are_reported_after_a_merge(net: Network) -> None:
    routers, mac = net.line(2), "02:00:00:00:40:01"
    net.start(*routers)
    net.links[0].cut()
    wait_for("the split", lambda: all(router.number("routers") == 1 for router in routers))
    stations = {}
    for number, router in enumerate(routers):
        clone, address = net.phone(f"p{number}", router, mac), f"100.64.7.{number + 7}"
        clone.sysctl("net.ipv6.conf.wlan0.disable_ipv6", 1)
        clone.run(f"ip address add {address}/14 dev wlan0")  # so that its kernel answers probes
        stations[address] = Station(clone, mac)
    began = time.monotonic()
    for address, station in stations.items():
        station.send_dhcp(REQUEST, address)
    if time.monotonic() - began > 0.2:
        void("the machine held the second request up, so one sighting is clearly the later")
    for station in stations.values():
        assert wait_for("a DHCP reply", station.replies)[0].kind == ACK
    net.links[0].mend()
    wait_for("both leases to spread", lambda: all(len(router.ctl("leases")) == 2 for router in routers))
    with the_bug():
        wait_for("a report", lambda: any(router.ctl("conflicts") for router in routers), 15)
