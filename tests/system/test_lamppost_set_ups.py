"""Nothing that an operator sets up on a lamppost diverts, stops or frees its phones' packets."""

import socket

import pytest

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, Node, Phone, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.packets import udp_packet
from test_beside_other_settings import add_lan, ip
from test_guards_fail_closed import district, served_phone

LAN, LAN6 = "192.168.1.53", "fd00:9::2"
UDP_SEGMENT = 103

BOTH = ["-4", "-6"]
LAN_DEFAULTS = [f"ip route add default via {gateway} table 52" for gateway in [LAN, LAN6]]
MARK_ALL = ("nft add table inet own; add chain inet own in { type filter hook prerouting priority mangle; }; "
            "add rule inet own in meta mark set 7")
SET_UPS = {
    "mark": [*LAN_DEFAULTS, *[f"ip {each} rule add fwmark 7 table 52 priority 1" for each in BOTH], MARK_ALL],
    "vpn": [*LAN_DEFAULTS, *[f"ip {each} rule add {rule}" for each in BOTH
                             for rule in ["not fwmark 52 table 52", "table main suppress_prefixlength 0"]]],
    "throw": ["ip -6 rule add table 200 priority 5000", "ip -6 route add throw default table 200",
              f"ip route add default via {LAN6}", "ip -6 rule add ipproto tcp dport 25 prohibit priority 6000"],
    "firewall": ["nft add table inet own; "
                 "add chain inet own through { type filter hook forward priority filter; policy drop; }"],
}


def add_lan_of_both_families(net: Network, router: Router) -> Node:
    lan = add_lan(net, router)
    ip(router, "address add fd00:9::1/64 dev lan0 nodad")
    ip(lan, f"address add {LAN6}/64 dev eth0 nodad")
    for address in [LAN, LAN6]:
        router.wait_to_ping(address)  # so that nothing waits for a MAC address
    return lan


def send_to(phone: Phone, address: str, payload: bytes) -> None:
    phone.send_udp(phone.address6() if ":" in address else phone.address, address, payload)


@pytest.mark.parametrize("set_up", SET_UPS)
def test_phones_reach_each_other_and_the_internet_and_not_the_lan(net: Network, set_up: str) -> None:
    """It is set up on the router that has one phone and relays for another."""
    _, border, lamp = district(net)
    far = net.router("far", ipv6=POOL6)
    net.link(lamp, far)
    lan = Capture(add_lan_of_both_families(net, lamp), "eth0")
    net.start(border, lamp, far)
    phones = [served_phone(net, router) for router in [lamp, far]]
    for command in SET_UPS[set_up]:
        lamp.run(*command.split(maxsplit=1) if command.startswith("nft") else [command])
    phones[0].sysctl("net.ipv6.conf.wlan0.accept_ra_mtu", 0)  # or the next advertisement forestalls the error
    lamp.run("ip link set to-far mtu 1400")
    for phone, other in [phones, phones[::-1]]:
        for address in [LAN, LAN6]:
            send_to(phone, address, b"refuse")
        for address in [SERVER, SERVER6, other.address, other.address6()]:
            phone.wait_to_ping(address, timeout=10)
    for address in [phones[1].address, phones[1].address6()]:
        phones[0].run("ip route flush cache")
        assert "1392" in phones[0].attempt(f"ping -n -c1 -W5 -M do -s 1420 {address}").stdout
    assert not lan.received(b"refuse")


@pytest.mark.parametrize("interface", ["br-guest", "to-far"])
def test_with_no_guard_and_no_daemon_the_kernel_forwards_no_phone(net: Network, interface: str) -> None:
    _, border, lamp = district(net)
    far = net.router("far", ipv6=POOL6)
    net.link(lamp, far)
    lan = Capture(add_lan_of_both_families(net, lamp), "eth0")
    net.start(border, lamp, far)
    phone = served_phone(net, lamp if interface == "br-guest" else far)
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
    for router in [lamp, far]:
        router.kill()
    lamp.run(f"tc qdisc delete dev {interface} clsact")
    arrivals = Capture(lamp, interface)
    for address in [LAN, LAN6]:
        send_to(phone, address, b"refuse")
    wait_for("both to arrive", lambda: len(arrivals.received(b"refuse")) == 2)
    assert lamp.pings(LAN) and lamp.pings(LAN6) and not lan.received(b"refuse")


def test_a_carriers_address_inside_the_pool_serves_the_router_and_a_phone(net: Network) -> None:
    own, carriers = "100.65.3.6", "100.65.3.5"
    _, border, lamp = district(net)
    carrier = net.node("carrier")
    net.wire(lamp, "wwan0", carrier, "eth0")
    ip(carrier, f"address add {carriers}/24 dev eth0", "address add 203.0.113.9 dev lo")
    ip(lamp, f"address add {own}/24 dev wwan0", f"route add default via {carriers}")
    net.start(border, lamp)
    assert lamp.pings("203.0.113.9")
    for number, wish in enumerate([own, "100.65.3.77"]):
        phone = net.phone(f"phone{number}", lamp)
        phone.claim(wish, lamp)
        phone.run(f"ip address replace {wish}/14 dev wlan0")
        phone.run(f"ip route replace default via {GATEWAY}")
        phone.wait_to_ping(SERVER, timeout=10)
    assert phone.pings(GATEWAY) and lamp.pings("203.0.113.9")


def test_frames_of_another_interface_on_a_mesh_cable_are_left_alone(net: Network) -> None:
    first, second = net.line(2)
    guests = "02:00:00:00:07:07"
    ip(first, f"link add link to-r1 name guests address {guests} up type macvlan")
    net.start(first, second)
    cable, mac = Capture(second, "to-r0"), first.run("ip -brief link show to-r1").split()[2]
    view = Capture(first, "guests")
    kind, renewal = udp_packet("100.64.0.9", GATEWAY, b"renewal", port=67)
    cable.send(guests, GATEWAY_MAC, kind, renewal)
    view.wait_for(b"renewal")
    for vlan, dropped in [(20, 0), (0, 1)]:  # the second tag only carries a priority
        cable.send(mac, GATEWAY_MAC, 0x8100, vlan.to_bytes(2, "big") + kind.to_bytes(2, "big") + renewal)
        assert first.number("guard_management") == dropped


def test_each_packet_of_a_burst_loses_its_priority_and_gets_a_new_ttl(net: Network) -> None:
    """OpenWrt merges bursts into chains, in which each packet has its own header."""
    border = add_border(net, add_internet(net), link_kbps=100_000)
    lamp = net.router("lamp", link_kbps=100_000)
    net.link(border, lamp)
    lamp.run("ethtool --offload wlan0 gro on rx-gro-list on")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    mesh = Capture(border, "to-lamp")
    phone.run("ethtool --offload wlan0 tx on")
    with phone.socket(kind=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 0xB8)
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1000)
        sender.sendto(b"video".ljust(1000) * 10, (SERVER, 9))
    wait_for("the burst", lambda: len(mesh.received(b"video")) == 10)
    assert {(frame.traffic_class, frame.ttl) for frame in mesh.received(b"video")} == {(0, 254)}
    lamp.stop()
    lamp.run(*lamp.program, "--clean", "--config", lamp.configure())
    assert "rx-gro-list: on" in lamp.run("ethtool --show-features wlan0")
