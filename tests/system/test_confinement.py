"""Where phones' packets may go and how they rank, and that no other program's tidying changes either."""

import json
import signal
import socket
import time
from dataclasses import dataclass

import pytest

from rig import GATEWAY, Capture, Network, Node, Phone, Router, wait_for
from rig.border import open_uplink

POOL6 = "2001:db8::/46"
INTERNET = ["203.0.113.9", "2001:db8:ffff::9"]
PRIVATE = ["10.1.2.3", "172.31.0.1", "192.168.0.1", "100.100.0.1", "169.254.169.1", "fd00:1::1"]
LAN = ["192.168.1.1", "192.0.2.1", "fd00:2::1", "2001:db8:eeee::1"]  # with public addresses as well


def add_network(net: Network, router: Router, interface: str, addresses: list[str]) -> Node:
    """A host with these addresses, on a cable of its own. In each subnet the router is number 200."""
    host = net.node(f"{router.name}-{interface}")
    net.wire(router, interface, host, "eth0")
    for address in addresses:
        length, own = (64, address.rpartition(":")[0] + ":200") if ":" in address else \
            (24, address.rpartition(".")[0] + ".200")
        host.run(f"ip address add {address}/{length} dev eth0")
        router.run(f"ip address add {own}/{length} dev {interface}")
        host.attempt(f"ip route add default via {own}")
    return host


def add_provider(net: Network, router: Router) -> Node:
    gateways = ["198.51.100.1", "2001:db8:dddd::1"]
    provider = add_network(net, router, "wan0", gateways)
    for gateway in gateways:
        router.run(f"ip route add default via {gateway}")
    for address in INTERNET + PRIVATE:
        provider.run(f"ip address add {address} dev lo")
    return provider


@dataclass
class Sender:
    """Each packet has a payload of its own."""

    phone: Phone
    sent: int = 0

    def __post_init__(self) -> None:
        self.phone.lease()
        self.address6 = self.phone.address6()

    def send(self, destination: str, port: int = 9) -> bytes:
        self.sent += 1
        payload = f"{self.phone.name}'s packet {self.sent}.".encode()
        source = self.address6 if ":" in destination else self.phone.address
        self.phone.send_udp(source, destination, payload, port)
        return payload

    def reaches(self, view: Capture, destination: str, port: int = 9) -> None:
        payloads = []

        def arrived() -> bool:
            payloads.append(self.send(destination, port))
            return any(view.received(payload) for payload in payloads)

        wait_for(f"{self.phone.name} to reach port {port} of {destination}", arrived)

    def is_dropped(self, router: Router, counter: str, destination: str, port: int = 9) -> bytes:
        before = router.ctl("status")["counters"][counter]
        payload = self.send(destination, port)
        wait_for(f"{counter} to count a packet to port {port} of {destination}",
                 lambda: int(router.ctl("status")["counters"][counter]) > int(before), timeout=10)
        return payload


def test_a_border_lets_phones_reach_the_internet_and_only_what_is_listed(net: Network) -> None:
    lamppost, border = net.line(2, ipv6=POOL6)
    outside = Capture(add_provider(net, border), "eth0")
    lan = Capture(add_network(net, border, "lan0", LAN), "eth0")
    border.configure(uplink="wan0")
    net.start(lamppost, border)
    senders = [Sender(net.phone("far", lamppost)), Sender(net.phone("near", border))]
    refused = []
    for sender in senders:
        for address in INTERNET:
            sender.reaches(outside, address)
        refused += [sender.is_dropped(border, "guard_private_network", address) for address in PRIVATE]
        refused += [sender.is_dropped(border, "guard_private_network", address) for address in LAN[::2]]
        refused += [sender.is_dropped(border, "guard_wrong_way_out", address) for address in LAN[1::2]]

    far = senders[0]
    border.reload(dns=["192.168.0.1", "fd00:1::1"], portal="https://10.1.2.3:8443/api",
                  open_prefixes=["192.168.1.0/24", "2001:db8:eeee::1"])
    for view, address, port in [(outside, "192.168.0.1", 53), (outside, "fd00:1::1", 53),
                                (outside, "10.1.2.3", 8443),
                                (lan, "192.168.1.1", 9), (lan, "2001:db8:eeee::1", 9)]:
        far.reaches(view, address, port)
    assert far.phone.pings("192.168.0.1")
    for address, port in [("192.168.0.1", 80), ("fd00:1::1", 80), ("192.168.0.2", 53), ("10.1.2.4", 8443)]:
        refused.append(far.is_dropped(border, "guard_private_network", address, port))

    border.reload(dns=[], portal=None, open_prefixes=["::/0"])
    far.reaches(lan, "fd00:2::1")
    for address in ["192.168.0.1", LAN[0]]:
        refused.append(far.is_dropped(border, "guard_private_network", address, 53))
    refused.append(far.is_dropped(border, "guard_wrong_way_out", LAN[1]))
    assert not [payload for payload in refused if outside.received(payload) or lan.received(payload)]


@pytest.mark.parametrize("removal", ["rule delete priority 11600", "route flush table 116"])
def test_with_no_rule_and_no_daemon_phones_stay_off_a_routers_networks(net: Network, removal: str) -> None:
    router, neighbour = net.line(2, ipv6=POOL6)
    views = [Capture(add_provider(net, router), "eth0"), Capture(add_network(net, router, "lan0", LAN), "eth0")]
    net.start(router, neighbour)
    sender, other = Sender(net.phone("phone", router)), Sender(net.phone("other", neighbour))
    sender.phone.wait_to_ping(other.phone.address)
    for address in [*LAN, "198.51.100.1", "2001:db8:dddd::1"]:
        router.wait_to_ping(address)  # so that nothing waits for a neighbour's MAC address
    router.kill()
    for family in ["-4", "-6"]:
        router.run(f"ip {family} {removal}")
    refused = [sender.send(address) for address in LAN + INTERNET]
    assert sender.phone.pings(other.phone.address) and sender.phone.pings(other.address6)
    assert not [payload for payload in refused for view in views if view.received(payload)]


def our_state(router: Router) -> list[str]:
    lines = [line for family in ["-4", "-6"] for command in ["rule", "route show table all proto 116"]
             for line in router.run(f"ip {family} {command}").splitlines()]
    for link, side in [("br-guest", "ingress"), ("wlan0", "ingress"), ("to-r1", "ingress"), ("to-r1", "egress"),
                       ("tidemesh0", "egress")]:
        lines += router.run(f"tc filter show dev {link} {side}").splitlines()
    return sorted(lines)


@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_whatever_is_removed_is_put_back(net: Network, routes: str) -> None:
    router, border = net.line(2, ipv6=POOL6, routes=routes)
    add_provider(net, border)
    border.configure(uplink="wan0")
    net.start(router, border)
    near, far = Sender(net.phone("near", router)), Sender(net.phone("far", border))
    destinations = [far.phone.address, far.address6, *INTERNET]
    for address in destinations:
        near.phone.wait_to_ping(address)
    whole = our_state(router)

    removals = [f"ip {family} {what}" for family in ["-4", "-6"] for what in [
        "rule delete priority 11600", "route flush table 116", "route flush proto 116"]]
    removals += ["tc qdisc delete dev br-guest clsact", "tc filter delete dev to-r1 egress",
                 "tc filter delete dev wlan0 ingress priority 116", "tc qdisc delete dev tidemesh0 clsact"]
    for removal in removals:
        router.daemon.send(signal.SIGSTOP)  # or `ip` may find new routes to flush for ever
        router.run(removal)
        router.daemon.send(signal.SIGCONT)
        resumed = time.monotonic()
        wait_for(f"the undoing of `{removal}`", lambda: our_state(router) == whole, timeout=10)
        print(f"{removal}: back within {time.monotonic() - resumed:.2f} s")
    for address in destinations:
        near.phone.wait_to_ping(address)
    assert "putting it back" in router.daemon.output() and "putting it back" not in border.daemon.output()


def send_marked(node: Node, source: str, destination: str, traffic_class: int) -> bytes:
    payload = f"class {traffic_class} from {source}.".encode()
    family, level, option = (socket.AF_INET6, socket.IPPROTO_IPV6, socket.IPV6_TCLASS) if ":" in source else \
        (socket.AF_INET, socket.IPPROTO_IP, socket.IP_TOS)
    with node.socket(family, socket.SOCK_DGRAM) as marked:
        marked.setsockopt(level, option, traffic_class)
        marked.bind((source, 0))
        marked.sendto(payload, (destination, 9))
    return payload


def test_no_packet_from_or_to_a_phone_ranks_above_best_effort(net: Network) -> None:
    lamppost, border = net.line(2, ipv6=POOL6)
    provider = add_provider(net, border)
    open_uplink(border)
    net.start(lamppost, border)
    far, near = Sender(net.phone("far", lamppost)), Sender(net.phone("near", border))
    for sender in [far, near]:
        for address in INTERNET:
            sender.phone.wait_to_ping(address)
    # The second view is behind a router, which checks the IPv4 header's checksum.
    ways: list[tuple[Node, str, str, list[Capture]]] = []
    for internet, far_address, near_address in [(INTERNET[0], far.phone.address, near.phone.address),
                                                (INTERNET[1], far.address6, near.address6)]:
        ways += [(far.phone, far_address, internet, [Capture(border, "to-r0"), Capture(provider, "eth0")]),
                 (provider, internet, far_address, [Capture(lamppost, "to-r1"), Capture(far.phone)]),
                 (provider, internet, near_address, [Capture(near.phone)])]
    congestion_bits = 2
    for sent, expected in [(56, 0), (46, 0), (1, 1), (8, 8)]:
        for node, source, destination, views in ways:
            payload = send_marked(node, source, destination, sent << 2 | congestion_bits)
            for view in views:
                assert view.wait_for(payload).traffic_class == expected << 2 | congestion_bits
    babel_ports = (6696).to_bytes(2, "big") * 2
    assert Capture(border, "to-r0").wait_for(babel_ports).traffic_class >> 2 in (48, 51)


def test_an_access_radio_with_no_bridge_keeps_its_bssid(net: Network) -> None:
    bare, bridged = net.line(2, ipv6=POOL6)
    bare.run("ip link set wlan0 nomaster")

    def addresses() -> tuple[str, str]:
        link, = json.loads(bare.run("ip -json link show wlan0"))
        return link["address"], bare.run("bridge fdb show dev wlan0")

    bssid, _ = addresses()
    bare.configure(access="wlan0")
    net.start(bare, bridged)
    still, walker = Sender(net.phone("still", bare)), Sender(net.phone("walker", bridged))
    for router in [bare, bridged]:
        walker.phone.roam(router)
        for address in [GATEWAY, still.phone.address, still.address6]:
            walker.phone.wait_to_ping(address)
    assert addresses()[0] == bssid and "02:74:69:64:65:01" in addresses()[1]
    bare.stop()
    bare.run(*bare.program, "--clean", "--config", bare.configure())
    assert addresses()[0] == bssid and "02:74:69:64:65:01" not in addresses()[1]


@pytest.mark.parametrize("opened", [PRIVATE, ["0.0.0.0/0", "::/0"]], ids=["private", "all"])
def test_only_answers_from_the_internet_count_as_the_uplinks_replies(net: Network, opened: list[str]) -> None:
    lamppost, border = net.line(2, ipv6=POOL6)
    provider = add_provider(net, border)
    border.configure(uplink="wan0", open_prefixes=opened)
    net.start(lamppost, border)
    phones = [Sender(net.phone("far", lamppost)).phone, Sender(net.phone("near", border)).phone]

    def replies() -> int:
        return int(border.ctl("status")["counters"]["uplink_replies"])

    for phone in phones:
        for address in PRIVATE[0], PRIVATE[-1], phones[0].address:
            phone.wait_to_ping(address)
        errors = Capture(phone)
        errors.wait_for(send_marked(phone, phone.address, INTERNET[0], 0))  # which "port unreachable" quotes
    assert replies() == 0
    for phone in phones:
        for address in INTERNET:
            phone.run("ping", "-n", "-c1", "-W10", address)
    assert replies() == 4
    assert provider.pings("198.51.100.200") and replies() == 4
