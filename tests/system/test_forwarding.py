"""What the kernel does with phones' packets, with each kind of routes."""

import contextlib
import os
import select
import signal
from dataclasses import dataclass
from typing import Any, Iterator

import pytest

from rig import GATEWAY, Capture, Network, Phone, Router, holds_for, wait_for
from rig.packets import udp_packet
from rig.providers import DNS_QUERY
from rig.waiting import repeating

POOL6 = "2001:db8::/46"
UNUSED = "100.67.255.200"
SERVER = "198.51.100.2"


@pytest.fixture(params=["anchored", "plain"])
def mode(request: pytest.FixtureRequest) -> dict[str, Any]:
    return {"routes": request.param, "ipv6": POOL6}


@dataclass
class Street:
    routers: list[Router]
    near: Phone
    far: Phone

    def wait_until_connected(self) -> None:
        self.near.wait_to_ping(self.far.address)
        self.near.wait_to_ping(self.far.address6())


def populate(net: Network, routers: list[Router]) -> Street:
    net.start(*routers)
    street = Street(routers, net.phone("near", routers[0]), net.phone("far", routers[-1]))
    for phone in [street.near, street.far]:
        phone.lease()
        phone.address6()
    street.wait_until_connected()
    return street


def add_upstream(net: Network, router: Router) -> Capture:
    """Returns the view of the server at the far end."""
    server = net.node(f"isp-{router.name}")
    net.wire(router, "wan0", server, "eth0")
    server.run(f"ip address add {SERVER}/24 dev eth0")
    server.run("ip route add default via 198.51.100.1")
    router.run(f"ip address add 198.51.100.1 peer {SERVER} dev wan0")
    router.run(f"ip route add default via {SERVER}")
    return Capture(server, "eth0")


@contextlib.contextmanager
def tunnel(a: Router, b: Router, mtu: int) -> Iterator[None]:
    """A mesh link with no link-layer header, like WireGuard's."""
    def carry() -> None:
        for end in select.select(ends, [], [], 0.1)[0]:
            with contextlib.suppress(OSError):
                os.write(ends[1 - ends.index(end)], os.read(end, 2000))

    with a.tun("tun0") as at_a, b.tun("tun0") as at_b:
        ends = [at_a, at_b]
        for router in [a, b]:
            router.run(f"ip link set tun0 mtu {mtu} up")
        with repeating(carry):
            yield


def test_a_narrow_tunnel_carries_phones_and_tells_them_its_size(net: Network, mode: dict[str, Any]) -> None:
    first, second = net.line(2, **mode)
    third = net.router("third", **mode)
    with tunnel(second, third, mtu=1400):
        street = populate(net, [first, second, third])
        room = "1400" if mode["routes"] == "plain" else "1392"  # beside a stamp
        for address in [street.far.address, street.far.address6()]:
            assert room in street.near.attempt(f"ping -n -c1 -W5 -M do -s 1420 {address}").stdout


def test_a_forged_packet_does_not_divert_a_neighbours_traffic(net: Network) -> None:
    first, second = net.line(2, ipv6=POOL6)
    street = populate(net, [first, second])
    link_local = first.ctl("neighbours")[0]["at"]["address"]
    second.kill()
    forgery = udp_packet(link_local, "ff02::1:6", b"\x2a\x02\0\0", port=6696, ttl=1)
    Capture(second, "to-r0").send("33:33:00:01:00:06", "02:00:00:00:0b:ad", *forgery)
    wait_for("the forgery to be counted", lambda: "babel_no_mac" in first.ctl("status")["counters"])
    assert link_local in (neighbours := first.run("ip neighbour")) and "0b:ad" not in neighbours
    second.start()
    street.wait_until_connected()


def test_both_families_follow_a_phone_that_roams(net: Network, mode: dict[str, Any]) -> None:
    street = populate(net, net.line(3, **mode))
    assert street.near.pings(GATEWAY)
    for router in street.routers:
        street.far.roam(router)
        street.wait_until_connected()


def test_forwarding_outlasts_the_daemon(net: Network, mode: dict[str, Any]) -> None:
    street = populate(net, net.line(3, **mode))
    for number in [signal.SIGSTOP, signal.SIGKILL]:
        for router in street.routers:
            router.daemon.send(number)
        holds_for("both families pass", lambda: street.near.pings(street.far.address)
                  and street.near.pings(street.far.address6()), 2)


@pytest.mark.parametrize("graceful", [False, True], ids=["afresh", "graceful"])
def test_a_new_daemon_uses_nothing_that_the_last_one_left(
        net: Network, mode: dict[str, Any], graceful: bool) -> None:
    first, second = net.line(2, **mode)
    street = populate(net, [first, second])
    rules = first.run("ip rule")
    for router in street.routers:
        router.kill()
    if not graceful:
        first.run("rm -f /run/tidemesh/control.restart")
    first.start()
    first.wait_ready()
    street.near.wait_to_ping(GATEWAY)
    if graceful:
        wait_for("any inherited trail to end", lambda: not street.near.pings(street.far.address), 15)
    assert not street.near.pings(street.far.address)
    assert not street.near.pings(street.far.address6())
    assert street.far.address not in first.run("ip route show table all")
    assert first.run("ip rule") == rules
    assert first.run("tc filter show dev br-guest ingress").count("direct-action") == 1
    second.start()
    street.far.wait_to_ping(street.near.address)


def test_a_packet_leaves_by_the_radio_it_came_in_on_with_no_chatter(net: Network, mode: dict[str, Any]) -> None:
    west, middle, east = routers = [net.router(name, True, **mode) for name in ["west", "middle", "east"]]
    net.radio(*routers)
    net.air.run("ip -batch -", stdin="link set dev ch-west type bridge_slave isolated on\n"
                                     "link set dev ch-east type bridge_slave isolated on\n")
    for router in routers:
        router.sysctl("net.ipv4.conf.all.rp_filter", 1)
        # Until then, a kernel forwards what is sent to its new address, and solicits that address itself.
        wait_for("the kernel to take mesh0's address for its own",
                 lambda: "local fe80" in router.run("ip -6 route show table local dev mesh0"))
    radio = Capture(middle, "mesh0")
    populate(net, routers)
    types = {frame.icmp_type for frame in radio.frames() if frame.outgoing}
    assert {8, 128} <= types, "the pings did not cross the middle router"
    redirects_and_discovery = {5, 135, 136, 137}
    assert not types & redirects_and_discovery


def test_the_ttl_is_raised_once_and_traceroute_still_works(net: Network, mode: dict[str, Any]) -> None:
    street = populate(net, net.line(3, **mode))
    near, far = street.near, street.far
    arrivals = Capture(far)
    for source, destination in [(near.address, far.address), (near.address6(), far.address6())]:
        for sent, expected in [(64, 252), (32, 252), (31, 28)]:
            payload = f"{source} sent {sent}".encode()
            near.send_udp(source, destination, payload, ttl=sent)
            assert arrivals.wait_for(payload).ttl == expected
        assert "exceeded" in near.attempt(f"ping -n -c1 -W5 -t2 {destination}").stdout


def test_an_unused_address_is_dropped_in_silence(net: Network, mode: dict[str, Any]) -> None:
    first, second = net.line(2, **mode)
    upstream = add_upstream(net, first)
    first.configure(uplink="wan0")
    near = populate(net, [first, second]).near
    near.wait_to_ping(SERVER)
    answers = Capture(near)
    near.send_udp(near.address, UNUSED, b"lost")
    near.send_udp(near.address6(), "2001:db8:3:ffc8::9", b"lost")
    assert near.pings(SERVER)
    assert not upstream.received(b"lost")
    assert not answers.received(b"lost"), "an ICMP error quoted the packet"
    assert first.ctl("status")["counters"]["kernel_no_route"] >= 2


def test_routes_return_with_their_interface(net: Network, mode: dict[str, Any]) -> None:
    street = populate(net, net.line(3, **mode))
    middle = street.routers[1]
    middle.run("ip -batch -", stdin="link set dev to-r2 down\nlink set dev to-r2 up\n")
    street.wait_until_connected()
    middle.run("ip link delete tidemesh0")
    street.wait_until_connected()


def test_an_uplink_is_used_only_while_its_upstream_answers(net: Network, mode: dict[str, Any]) -> None:
    west, middle, east = net.line(3, **mode)
    views = {router: add_upstream(net, router) for router in [west, middle, east]}
    west.configure(uplink="wan0")
    east.configure(uplink="wan0")
    near = populate(net, [west, middle, east]).near

    def wait_for_exit(router: Router, port: int) -> None:
        """A flow keeps its exit, so this polls with DNS questions, which keep none, and then begins a flow."""
        def leaves() -> bool:
            near.send_udp(near.address, "203.0.113.9", DNS_QUERY + b"question %d" % port, 53)
            return bool(views[router].received(b"question %d" % port))

        wait_for(f"the uplink of {router.name} to be used", leaves)
        near.send_udp(near.address, "203.0.113.9", b"flow %d" % port, port)
        views[router].wait_for(b"flow %d" % port)

    wait_for_exit(west, port=5001)
    west.nft('table ip dead {\nchain in {\ntype filter hook forward priority 0\niifname "wan0" drop\n}\n}\n')
    wait_for_exit(east, port=5002)
    assert west.ctl("status")["uplink"] is False
    west.nft("delete table ip dead")
    wait_for_exit(west, port=5003)
    west.run(f"ip route delete default via {SERVER}")
    wait_for_exit(east, port=5004)
    assert not views[middle].received(bytes([203, 0, 113, 9])), "a router's own default route carried phones"
