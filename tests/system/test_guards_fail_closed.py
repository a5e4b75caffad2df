"""The guards pass only what is known to be allowed, whatever else is set up on the router."""

import contextlib
import json
import select
import socket
import time
from typing import Iterator

import pytest

from rig import GATEWAY, Capture, Network, Node, Phone, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.providers import family_of as family_of
from test_forwarding import tunnel

GATEWAY6 = "2001:db8:0:1::1"
CLOSED, OPEN = 22, 8080


@contextlib.contextmanager
def listening(node: Node, address: str, port: int) -> Iterator[socket.socket]:
    with node.socket(family_of(address), socket.SOCK_DGRAM) as service:
        service.bind(("", port))
        yield service


def knock(phone: Phone, address: str, port: int, size: int = 5) -> None:
    with phone.socket(family_of(address), socket.SOCK_DGRAM) as out:
        out.sendto(bytes(size), (address, port))


def heard(service: socket.socket, wait_s: float = 0) -> bool:
    return bool(select.select([service], [], [], wait_s)[0])


def assert_only_open_port(phone: Phone, node: Node, address: str, size: int = 5, port: int = OPEN) -> None:
    with listening(node, address, CLOSED) as closed, listening(node, address, port) as opened:
        def answered() -> bool:
            knock(phone, address, CLOSED, size)
            knock(phone, address, port, size)
            return heard(opened, 0.2)

        wait_for(f"port {port} of {address}", answered, timeout=15)
        assert not heard(closed), f"a phone reached a closed port of {address}"


def served_phone(net: Network, router: Router) -> Phone:
    phone = net.phone(f"at-{router.name}", router)
    phone.lease()
    phone.address6()
    phone.wait_to_ping(GATEWAY)
    return phone


def district(net: Network, **settings: object) -> tuple[Node, Router, Router]:
    """The internet, a border and a lamppost, not yet started."""
    server = add_internet(net)
    settings.update(ipv6=POOL6, open_ports=[OPEN])
    border, lamp = add_border(net, server, "border", 1, **settings), net.router("lamp", True, **settings)
    net.link(border, lamp)
    return server, border, lamp


@pytest.mark.parametrize("kind", ["cable", "vxlan"])
def test_a_subnet_on_a_mesh_interface_is_no_part_of_the_mesh(net: Network, kind: str) -> None:
    _, border, lamp = district(net)
    host = net.node("host")
    net.wire(border, "eth1", host, "eth1")
    interface = "eth1"
    if kind == "vxlan":
        interface = "vx0"
        for node, own, far in [(border, 1, 2), (host, 2, 1)]:
            node.run(f"ip address add 172.20.0.{own}/24 dev eth1")
            node.run(f"ip link add vx0 up type vxlan id 1 remote 172.20.0.{far} dstport 4789")
    border.mesh.append(interface)
    # Private, public, and inside the pool.
    subnets = [("10.9.0.", 24), ("192.0.2.", 24), ("100.67.255.", 24),
               ("fd00:9::", 64), ("2001:db8:eeee::", 64)]
    for start, length in subnets:
        border.run(f"ip address add {start}1/{length} dev {interface}")
        host.run(f"ip address add {start}2/{length} dev {interface}")
    # A route such as a router advertisement gives.
    host.run(f"ip address add fe80::77/64 dev {interface}")
    host.run("ip address add fd00:10::2/128 dev lo")
    border.run(f"ip route add fd00:10::/64 via fe80::77 dev {interface}")
    net.start(border, lamp)
    phone, view = served_phone(net, lamp), Capture(host, interface)
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
    for address in [f"{start}2" for start, _ in subnets] + ["fd00:10::2"]:
        border.pings(address)  # so that nothing waits for a MAC address
        phone.send_udp(phone.address6() if ":" in address else phone.address, address, b"refuse")
    assert phone.pings(SERVER) and phone.pings(SERVER6)
    assert not view.received(b"refuse")


def test_every_address_that_the_kernel_takes_for_its_own_is_guarded(net: Network) -> None:
    server, border, lamp = district(net)
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
    for router in [border, lamp]:
        router.kill()  # the guards must need no list of these
    own = {}
    for router, number in [(lamp, 1), (border, 2)]:
        router.run(f"ip address add 203.0.{112 + number}.1/24 dev lo")
        router.run(f"ip route add local 2001:db8:ee0{number}::/64 dev lo")
        router.run(f"ip address add 2001:db8:ef0{number}::1/128 dev lo")
        own[router] = [f"203.0.{112 + number}.9", f"2001:db8:ee0{number}::9", f"2001:db8:ef0{number}::1"]
    for address in own[border]:
        assert_only_open_port(phone, border, address)
    internet = Capture(server, "eth0")
    for address in own[lamp]:  # its kernel never sees these
        with listening(lamp, address, CLOSED) as closed:
            phone.send_udp(phone.address6() if ":" in address else phone.address, address, address.encode(),
                           CLOSED)
            internet.wait_for(address.encode())
            assert not heard(closed)
    # With forwarding off, the kernel does not tell the guard where a packet would go.
    border.sysctl("net.ipv4.conf.tidemesh0.forwarding", 0)
    assert_only_open_port(phone, border, "203.0.114.9")


def test_a_host_that_moves_to_the_lan_is_closed_with_no_firewall_and_no_daemon(net: Network) -> None:
    """The guard remembers that the way to it was the uplink."""
    _, border, lamp = district(net)
    lan = net.node("lan")
    net.wire(border, "lan0", lan, "eth0")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(SERVER)
    for router in [border, lamp]:
        router.kill()
    border.run("nft flush ruleset")
    phone.send_udp(phone.address, SERVER, b"remember")
    border.run(f"ip route replace {SERVER} dev lan0")
    border.run(f"ip neighbour add {SERVER} dev lan0 lladdr 02:00:00:00:00:99")
    time.sleep(0.1)
    view, arrivals = Capture(lan, "eth0"), Capture(border, "to-lamp")
    phone.send_udp(phone.address, SERVER, b"refuse")
    arrivals.wait_for(b"refuse")
    border.pings(SERVER)
    assert view.received(socket.inet_aton(SERVER)) and not view.received(b"refuse")


def replace_queue(router: Router, interface: str, *filters: str) -> None:
    """As a shaper's script does. The daemon sees only the outcome."""
    with router.paused():
        router.run(f"tc qdisc delete dev {interface} clsact")
        router.run(f"tc qdisc add dev {interface} ingress")
        for priority in filters:
            router.run(f"tc filter add dev {interface} ingress priority {priority} u32 match u32 0 0 flowid :1")


def first_filter(router: Router, interface: str) -> str:
    return router.run(f"tc filter show dev {interface} ingress").partition("\n")[0]


def enabled(router: Router, interface: str) -> bool:
    return "UP" in json.loads(router.run(f"ip -json link show {interface}"))[0]["flags"]


@pytest.mark.parametrize("filters", [[], ["10"]], ids=["empty", "with-a-filter"])
def test_the_guard_goes_first_on_a_shapers_queue(net: Network, filters: list[str]) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    replace_queue(lamp, "br-guest", *filters)
    wait_for("the guard", lambda: " bpf " in first_filter(lamp, "br-guest"), timeout=10)
    for address in [GATEWAY, GATEWAY6]:
        assert_only_open_port(phone, lamp, address)
    assert lamp.run("tc filter show dev br-guest ingress").count("match") == len(filters)
    lamp.stop()
    lamp.run(*lamp.program, "--clean", "--config", lamp.configure())
    assert "bpf" not in lamp.run("tc filter show dev br-guest ingress")


@pytest.mark.parametrize("interface", ["br-guest", "wlan0", "to-border"])
def test_an_interface_that_cannot_be_guarded_is_down_until_it_can(net: Network, interface: str) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    replace_queue(lamp, interface, "1")
    wait_for("the interface to go down", lambda: not enabled(lamp, interface), timeout=10)
    lamp.daemon.wait_for_output(f"{interface} is kept down")
    lamp.run(f"ip link set {interface} up")
    wait_for("it to go down again", lambda: not enabled(lamp, interface), timeout=10)
    lamp.kill()
    lamp.start()
    lamp.wait_ready()
    assert not enabled(lamp, interface)
    lamp.run(f"tc qdisc delete dev {interface} ingress")
    phone.wait_to_ping(SERVER)
    assert_only_open_port(phone, lamp, GATEWAY)


def test_a_mesh_interface_with_no_egress_side_is_guarded_and_not_used(net: Network) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    replace_queue(border, "to-lamp")
    border.daemon.wait_for_output("to-lamp is down", timeout=10)
    assert " bpf " in first_filter(border, "to-lamp") and enabled(border, "to-lamp")
    border.run("tc qdisc delete dev to-lamp ingress")
    phone.wait_to_ping(SERVER)


def test_fragments_and_routers_errors_serve_allowed_flows_and_no_others(net: Network) -> None:
    resolvers = ["10.0.0.53", "fd00:53::53"]
    server, border, relay = district(net, dns=resolvers)
    lamp = net.router("far", ipv6=POOL6)
    link = net.link(relay, lamp)
    relay.run(f"ip link set {link.a_interface} mtu 1280")
    lamp.run(f"ip link set {link.b_interface} mtu 1280")
    for address in resolvers:
        server.run(f"ip address add {address} dev lo")
    net.start(border, relay, lamp)
    phone = served_phone(net, lamp)
    services = [(server, address, 53) for address in resolvers]
    services += [(border, address, OPEN) for address in ["198.51.100.1", "2001:db8:ffff::1"]]
    for node, address, port in services:
        # First, while the far end does not yet know of the narrow link.
        with node.socket(family_of(address)) as listener, phone.socket(family_of(address)) as near:
            listener.bind((address, port))
            listener.listen()
            near.settimeout(15)
            near.connect((address, port))
            with listener.accept()[0] as far:
                far.send(bytes(4000))
                assert near.recv(4000)
        assert_only_open_port(phone, node, address, size=3000, port=port)
        for each in ["-4", "-6"]:
            for host in [node, phone]:
                host.run(f"ip {each} route flush cache")


def test_a_resolver_on_the_borders_lan_can_answer_and_do_nothing_else(net: Network) -> None:
    resolvers = {"192.168.1.": 24, "192.0.2.": 24, "fd00:2::": 64, "2001:db8:eeee::": 64}
    server, border, lamp = district(net, dns=[f"{start}53" for start in resolvers])
    lan = net.node("lan")
    net.wire(border, "lan0", lan, "eth0")
    for start, length in resolvers.items():
        border.run(f"ip address add {start}1/{length} dev lan0")
        lan.run(f"ip address add {start}53/{length} dev eth0")
        lan.attempt(f"ip route add default via {start}1")
    lan.run("ip address add 192.168.1.54/24 dev eth0")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    for start in resolvers:
        phone.wait_to_ping(f"{start}53")
        assert_only_open_port(phone, lan, f"{start}53", port=53)
    border.reload(inbound_from=["tidemesh0"])  # so that only the guard stands in the way
    wait_for("the table and its copy to follow", lambda: all(
        'iifname "tidemesh0" accept' in table for table in border.run("nft list ruleset").split("\ntable ")))
    views = [Capture(phone), Capture(server, "eth0")]
    for source, port, destination, payload in [
            ("192.168.1.53", 54, phone.address, b"refuse"), ("192.168.1.54", 53, phone.address, b"refuse"),
            ("192.168.1.53", 53, SERVER, b"refuse"), ("192.168.1.53", 53, phone.address, b"answer")]:
        with lan.socket(kind=socket.SOCK_DGRAM) as out:
            out.bind((source, port))
            out.sendto(payload, (destination, 9))
    views[0].wait_for(b"answer")
    assert not [view for view in views if view.received(b"refuse")] and lan.pings("192.168.1.1")
    border.reload(dns=[])
    wait_for("the interface to be given back", lambda: not first_filter(border, "lan0"))
    assert border.run("sysctl -n net.ipv4.conf.lan0.forwarding") == "0\n"


@pytest.mark.parametrize("access", [True, False])
@pytest.mark.parametrize("numbered", [False, True], ids=["unnumbered", "numbered"])
def test_errors_about_phones_packets_keep_off_a_routers_own_default_route(
        net: Network, access: bool, numbered: bool) -> None:
    server = add_internet(net)
    border, relay, lamp = add_border(net, server), net.router("relay", access), net.router("lamp")
    net.link(border, relay)
    net.link(relay, lamp)
    provider = net.node("provider")
    net.wire(relay, "wan0", provider, "eth0")
    provider.run("ip address add 192.168.1.1/24 dev eth0")
    for command in ["link set to-lamp mtu 1400", "address add 192.168.1.2/24 dev wan0",
                    "route add default via 192.168.1.1"]:
        relay.run(f"ip {command}")
    if numbered:
        relay.run("ip address add 172.20.0.1/24 dev to-border")
    net.start(border, relay, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    errors = Capture(server, "eth0")
    with server.socket() as listener, phone.socket() as near:
        listener.bind((SERVER, 80))
        listener.listen()
        near.settimeout(15)
        near.connect((SERVER, 80))
        with listener.accept()[0] as far:
            far.send(bytes(4000))
            assert heard(near, 15) and near.recv(4000)
    too_big, *_ = [frame for frame in errors.received() if frame.icmp_type == 3]
    assert too_big.ttl > 250, "the error would not have crossed a long path"


def test_errors_about_tunnelled_packets_keep_off_a_routers_own_default_route(net: Network) -> None:
    server, border, lamp = district(net)
    relay, far = net.router("relay", False, ipv6=POOL6), net.router("far", ipv6=POOL6)
    net.link(relay, far)
    net.wire(relay, "wan0", net.node("provider"), "eth0")
    for command in ["link set to-far mtu 1400", "address add 192.168.1.2/24 dev wan0",
                    "route add default via 192.168.1.1"]:
        relay.run(f"ip {command}")
    border.settings.update(nat=False, inbound_from=["wan0"])
    server.run("ip route add 100.64.0.0/14 via 198.51.100.1")
    with tunnel(lamp, relay, mtu=1500):
        net.start(border, lamp, relay, far)
        address = served_phone(net, far).address
        server.wait_to_ping(address)
        answer = server.attempt(f"ping -n -c1 -W5 -M do -s 1420 {address}").stdout
        assert f"From {GATEWAY} " in answer and "1392" in answer


@pytest.mark.parametrize("opened", [[], ["192.168.1.0/24", "fd00:2::/64"]], ids=["alone", "in-an-open-prefix"])
def test_a_resolver_on_the_border_itself_is_reached_and_nothing_beside_it(
        net: Network, opened: list[str]) -> None:
    resolvers = ["192.168.1.1", "fd00:2::1"]
    _, border, lamp = district(net, dns=resolvers, open_prefixes=opened)
    for address in [*resolvers, "192.168.1.2"]:
        border.run(f"ip address add {address} dev lo")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    for address in resolvers:
        assert_only_open_port(phone, border, address, port=53)
    with listening(border, "192.168.1.2", 53) as service:
        knock(phone, "192.168.1.2", 53)
        assert not heard(service, 1)
