"""Programs that run on a lamppost beside tidemeshd, as Debian and OpenWrt ship them."""

import re
import socket

import pytest

from rig import GATEWAY, Network, Node, wait_for
from rig.border import POOL6

GATEWAY6 = "2001:db8:0:1::1"
FOUND = "192.0.2.7"


def start_dnsmasq(node: Node, *options: str) -> None:
    node.spawn("dnsmasq", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
               *options).wait_for_output("started")


def looks_up(phone: Node, resolver: str, kind: int = socket.SOCK_DGRAM) -> bool:
    question = b"\x12\x34\1\0\0\1\0\0\0\0\0\0\7example\3org\0\0\1\0\1"
    with phone.socket(socket.AF_INET6 if ":" in resolver else socket.AF_INET, kind) as client:
        client.settimeout(1)
        try:
            client.connect((resolver, 53))
            client.send(len(question).to_bytes(2, "big") * (kind == socket.SOCK_STREAM) + question)
            return socket.inet_aton(FOUND) in client.recv(512)
        except OSError:
            return False


@pytest.mark.parametrize("options", [["--local-service"], ["--local-service", "--bind-dynamic"]],
                         ids=["debian", "openwrt"])
def test_a_dnsmasq_that_serves_only_its_own_subnets_answers_phones_at_the_gateway(
        net: Network, options: list[str]) -> None:
    router, _ = net.line(2, ipv6=POOL6, dns=[GATEWAY, GATEWAY6])
    start_dnsmasq(router, f"--address=/example.org/{FOUND}", *options)
    net.start(router)
    phone = net.phone("phone", router)
    phone.lease()
    phone.address6()
    for resolver in [GATEWAY, GATEWAY6]:
        for kind in [socket.SOCK_DGRAM, socket.SOCK_STREAM]:
            wait_for(f"an answer from {resolver} by {kind!r}", lambda: looks_up(phone, resolver, kind), 10)


def test_the_gateways_subnet_follows_a_pool_that_grows(net: Network) -> None:
    router, _ = net.line(2, pool="100.64.0.0/24")
    net.start(router)
    router.stop()
    router.settings["pool"] = "100.64.0.0/23"
    net.start(router)
    assert re.findall(r"inet (\S+)", router.run("ip address show dev br-guest")) == [f"{GATEWAY}/23"]
    assert "100.64.0.255" not in router.run("ip route show table local")
