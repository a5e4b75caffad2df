"""Unusual providers and firewalls that a border works with."""

import select
import socket

import pytest

from rig import GATEWAY, Network, Node, wait_for
from rig.border import SERVER, add_border, add_internet
from rig.providers import connect, seen_as
from test_forgotten_connections import lose_power

NAT64, CLAT = "2001:db8:64::/96", "2001:db8:c1a7::1"
FAR = "192.0.2.2"
# As OpenWrt's firewall has it for a zone that masquerades.
DROP_INVALID = ("table inet fw4 { chain forward { type filter hook forward priority filter; "
                "meta nfproto ipv4 oifname wan0 ct state invalid drop; }; }")


def translate(node: Node, name: str, own4: str, own6: str, mapped4: str) -> None:
    config = node.write("tayga.conf", f"tun-device {name}\nipv4-addr {own4}\nipv6-addr {own6}\n"
                                      f"prefix {NAT64}\nmap {mapped4} {CLAT}\n")
    node.run("tayga", "--config", config, "--mktun")
    node.run(f"ip link set {name} up")
    node.sysctl("net.ipv6.conf.all.forwarding", 1)
    node.spawn("tayga", "tayga", "--config", config, "--nodetach")


def test_an_uplink_by_464xlat_carries_phones_and_opens_no_other_network(net: Network) -> None:
    provider = add_internet(net)
    border, lamp = add_border(net, provider, uplink_check=[SERVER]), net.router("lamp")
    net.link(border, lamp)
    border.run("ip -4 address flush dev wan0")
    translate(provider, "nat64", "192.0.2.1", "2001:db8:eeee::64", "192.0.2.7")
    provider.run("ip -batch -", stdin=f"route add {NAT64} dev nat64\nroute add 192.0.2.0/24 dev nat64\n"
                                      f"route add {CLAT} via 2001:db8:ffff::1\n")
    translate(border, "clat", "192.0.0.2", "2001:db8:c1a7::2", "192.0.0.1")
    border.run("ip -batch -", stdin=f"address add 192.0.0.1 dev clat\nroute add {CLAT} dev clat\n"
                                    "route add default dev clat mtu 1260\n")
    border.wait_to_ping(SERVER)
    border.settings.update(uplink="clat")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    wait_for("an answer", lambda: seen_as(provider, phone), 15)
    lan = net.node("lan")
    net.wire(border, "lan0", lan, "eth0")
    inside = NAT64.replace("/96", "c000:2f0")  # so that the translator makes a packet for it
    lan.run(f"ip address add {inside} peer fe80::9 dev eth0 nodad")
    border.run(f"ip route add {inside} dev lan0")
    wait_for("the firewall to follow", lambda: inside in border.run("nft list table inet tidemesh"))
    with lan.socket(socket.AF_INET6, socket.SOCK_DGRAM) as far, phone.socket(kind=socket.SOCK_DGRAM) as near:
        far.bind((inside, 0))
        for _ in range(3):
            near.sendto(b"knock", ("192.0.2.240", far.getsockname()[1]))
            assert not select.select([far], [], [], 0.5)[0]


@pytest.mark.parametrize("narrow_hop", ["100.65.3.9", GATEWAY])
def test_a_carriers_error_reaches_a_phone_from_any_address(net: Network, narrow_hop: str) -> None:
    carrier, far = add_internet(net), net.node("far")
    border, lamp = add_border(net, carrier), net.router("lamp")
    net.give_access(border)
    net.link(border, lamp)
    net.wire(carrier, "far", far, "eth0")
    carrier.sysctl("net.ipv4.ip_forward", 1)
    carrier.run("ip -batch -", stdin="address add 192.0.2.1/24 dev far\nlink set far mtu 1300\n")
    far.run("ip -batch -", stdin=f"address add {FAR}/24 dev eth0\nroute add default via 192.0.2.1\n")
    carrier.nft("table ip hop { chain out { type filter hook postrouting priority 0; "
                f"icmp type destination-unreachable ip saddr set {narrow_hop}; }}; }}")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(FAR)
    near, server = connect(far, FAR, phone)
    with near, server:
        near.sendall(bytes(10_000))
        assert select.select([server], [], [], 10)[0]


@pytest.mark.long
@pytest.mark.parametrize("rules", ["", DROP_INVALID], ids=["alone", "beside-openwrts"])
def test_a_forgotten_connection_is_reset_when_its_phone_closes_it(net: Network, rules: str) -> None:
    server = add_internet(net)
    border, lamp = routers = add_border(net, server), net.router("lamp")
    net.link(border, lamp)
    border.nft(rules)
    net.start(*routers)
    phone = net.phone("phone", lamp)
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    near, far = connect(server, SERVER, phone)
    with near, far:
        for router in routers:
            lose_power(router)
        net.settle(*routers)
        phone.wait_to_ping(SERVER)
        near.shutdown(socket.SHUT_WR)
        assert select.select([near], [], [], 40)[0]  # No router knows its exit, so it has its whole wait.
        with pytest.raises(ConnectionResetError):
            near.recv(1)
