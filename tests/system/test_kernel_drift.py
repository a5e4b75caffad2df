"""However the kernel comes to differ from what the daemon wants, the daemon puts it right."""

import re
import socket
import time
from dataclasses import dataclass

import pytest

from rig import GATEWAY, Network, Phone, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet

MANAGEMENT = "fd5e:7a1d:e000::/64"
MODES = ["anchored", "plain"]


def kernel_state(router: Router) -> list[str]:
    commands = [f"ip {family} {what}" for family in ["-4", "-6"]
                for what in ["rule", "route show table all proto 116"]]
    commands += ["ip -6 neighbour show nud permanent to fe80::/10",
                 "ip -brief address show tidemesh0", "ip -4 -brief address",
                 r"sysctl -a -r net.ipv..conf.(to-|br-|all).*\\.(rp_filter|forwarding|accept_local)$"]
    return sorted(line for command in commands for line in router.run(command).splitlines())


@dataclass
class Street:
    lamp: Router
    near: Phone
    destinations: list[str]

    def wait_until_connected(self) -> None:
        for address in self.destinations:
            self.near.wait_to_ping(address)


def street(net: Network, **settings: object) -> Street:
    """A lamppost between a border and another lamppost."""
    settings.update(ipv6=POOL6, management=MANAGEMENT)
    border = add_border(net, add_internet(net), "border", 1, **settings)
    lamp, other = net.line(2, 0, **settings)
    net.link(border, lamp)
    net.start(border, lamp, other)
    near, far = net.phone("near", lamp), net.phone("far", other)
    near.lease()
    near.address6()
    made = Street(lamp, near, [far.lease(), far.address6(), SERVER, SERVER6])
    made.wait_until_connected()
    return made


def lose_addresses(interface: str) -> list[str]:
    """With an interface's last IPv4 address go its IPv4 routes, and nothing says so."""
    return [f"ip address add 192.0.2.1/32 dev {interface}", f"ip -4 address flush dev {interface}"]


@pytest.mark.parametrize("routes", MODES)
def test_whatever_differs_is_put_right(net: Network, routes: str) -> None:
    made = street(net, routes=routes)
    lamp, whole = made.lamp, kernel_state(made.lamp)
    changes = [
        lose_addresses("tidemesh0"),
        ["ip -6 address flush dev tidemesh0 deprecated"],
        ["ip link set lo down", "ip link set lo up"],
        ["sysctl net.ipv4.conf.to-border.rp_filter=2"],
        ["sysctl net.ipv4.conf.all.rp_filter=1"],
        ["sysctl net.ipv4.conf.br-guest.forwarding=0"],
        ["sysctl net.ipv6.conf.all.forwarding=0"],
        ["sysctl net.ipv6.conf.to-r1.forwarding=0"],
        ["sysctl net.ipv4.conf.to-r1.accept_local=0"],  # which has no notice
        ["ip -6 neighbour flush nud permanent to fe80::/10"],
        ["sysctl net.ipv6.conf.tidemesh0.disable_ipv6=1"],
        ["ip -4 address flush dev br-guest"],
        ["ip route replace blackhole default metric 2048 table 117"],
        ["ip -6 route replace default via fe80::99 dev to-r1 metric 2048 table 117 proto 116"],
        ["ip route add blackhole 198.51.100.0/25 table 116 proto 116"],
    ]
    for commands in changes:
        with lamp.paused():
            for command in commands:
                lamp.run(command)
            assert kernel_state(lamp) != whole, commands
        wait_for(f"the undoing of {commands}", lambda: kernel_state(lamp) == whole, timeout=15)
    made.wait_until_connected()


def test_a_hub_that_has_lost_its_carrier_still_carries_phones(net: Network) -> None:
    made = street(net)
    for family in ["ipv4", "ipv6"]:
        made.lamp.sysctl(f"net.{family}.conf.all.ignore_routes_with_linkdown", 1)
    with made.lamp.paused():
        made.lamp.run("ip link set tidemesh0 address 06:00:00:00:00:01")
        wait_for("the carrier to go", lambda: "NO-CARRIER" in made.lamp.run("ip link show tidemesh0"))
    made.wait_until_connected()
    made.lamp.wait_to_ping(SERVER)
    # The daemon makes a new hub, so for a moment there is none.
    wait_for("the carrier", lambda: "LOWER_UP" in made.lamp.attempt("ip link show tidemesh0").stdout)


def test_an_access_interface_that_returns_with_its_index_serves_phones(net: Network) -> None:
    router, neighbour = net.line(2)
    router.run("ip link set wlan0 nomaster")
    router.configure(access="wlan0")
    net.start(router, neighbour)
    elsewhere = net.node("elsewhere")
    with router.paused():
        net.move("wlan0", router, elsewhere)
        net.move("wlan0", elsewhere, router)
        router.run("ip link set wlan0 up")
    phone = net.phone("phone", router)
    phone.lease()
    phone.wait_to_ping(GATEWAY)


def test_what_an_earlier_run_set_up_goes_unless_this_one_wants_it(net: Network) -> None:
    first, middle, last = net.line(3, management=MANAGEMENT)
    net.start(first, middle, last)
    assert "fd5e:7a1d:e000:" in middle.run("ip address")
    middle.stop()
    middle.mesh.remove("to-r2")
    middle.start(management="fd5e:7a1d:f000::/64", access=None)
    wait_for("the old address to go", lambda: "fd5e:7a1d:e000:" not in middle.run("ip address"), timeout=15)
    assert "fd5e:7a1d:f000:" in middle.run("ip address")
    wait_for("the gateway's address to go", lambda: GATEWAY not in middle.run("ip address show br-guest"))
    for interface, used in [("to-r0", True), ("to-r2", False), ("br-guest", False), ("wlan0", False)]:
        wait_for(f"the filter and settings of {interface}", lambda: (
            "bpf" in middle.run(f"tc filter show dev {interface} ingress"),
            middle.run(f"sysctl -n net.ipv4.conf.{interface}.forwarding") == "1\n") == (used, used))


def test_a_tunnel_that_keeps_flapping_leaves_one_address_to_undo(net: Network) -> None:
    router = net.router("router")
    with router.tun("tun0"):
        router.start()
        for _ in range(6):
            router.run("ip link set tun0 up")
            wait_for("a link-local address", lambda: "fe80" in router.run("ip address show tun0"))
            router.run("ip link set tun0 down")
        wait_for("the old addresses to be forgotten", lambda: len(
            re.findall("^address tun0 fe80", router.run("cat /run/tidemesh/control.undo"), re.M)) <= 1, 10)


def test_a_tunnels_own_packets_keep_to_the_routers_own_default_route(net: Network) -> None:
    made = street(net)
    net.wire(made.lamp, "wan0", net.node("provider"), "eth0")
    for own, gateway, far in [("203.0.113.2/24", "203.0.113.1", SERVER),
                              ("2001:db8:dddd::2/64", "2001:db8:dddd::1", SERVER6)]:
        assert "tidemesh0" in made.lamp.run(f"ip route get {far}")
        made.lamp.run(f"ip address add {own} dev wan0")
        made.lamp.run(f"ip route add default via {gateway} metric 20600")
        assert "wan0" in made.lamp.run(f"ip route get {far}")
    made.wait_until_connected()


def test_interfaces_that_swap_roles_keep_nothing_of_their_old_ones(net: Network) -> None:
    server, lamp = add_internet(net), net.router("lamp")
    border = add_border(net, server)
    net.link(border, lamp)
    net.wire(border, "wlan0", net.node("cell"), "eth0")
    border.start(access="wan0", uplink=None, mesh=["wlan0", "to-lamp"])
    border.wait_ready()
    border.stop()
    border.configure(access="wlan0", uplink="wan0", mesh=["to-lamp"])
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(SERVER)
    for side in ["ingress", "egress"]:
        assert "mesh_" not in border.run(f"tc filter show dev wlan0 {side}")


def test_an_access_bridge_that_snoops_hides_no_solicitation(net: Network) -> None:
    router, neighbour = net.line(2, ipv6=POOL6)
    # In hundredths of a second, so that memberships run out at once.
    snoop = ("ip link set br-guest type bridge mcast_snooping 1 mcast_querier 1 mcast_membership_interval 200 "
             "mcast_query_interval 100 mcast_query_response_interval 50 mcast_startup_query_interval 100")
    for command in [snoop, "ip link set br-guest down", "ip link set br-guest up"]:
        router.run(command)
    net.start(router, neighbour)
    time.sleep(4)
    phone = net.phone("phone", router)
    phone.run("ip -batch -", stdin="link set wlan0 down\nlink set wlan0 up\n")
    phone.address6()
    router.stop()
    router.run(*router.program, "--clean", "--config", router.configure())
    assert "mcast_snooping 1" in router.run("ip -details link show br-guest")


@pytest.mark.parametrize("routes", MODES)
def test_a_border_clamps_tcp_to_its_narrowest_link(net: Network, routes: str) -> None:
    server, settings = add_internet(net), {"routes": routes, "ipv6": POOL6}
    border = add_border(net, server, "border", 1, **settings)
    wide, narrow = (net.router(name, True, **settings) for name in ["wide", "narrow"])
    net.link(border, wide)
    net.link(border, narrow)
    net.start(border, wide, narrow)
    phone = net.phone("phone", wide)
    phone.lease()
    border.run("ip link set to-narrow mtu 1400")
    for family, address, headers in [(socket.AF_INET, SERVER, 40), (socket.AF_INET6, SERVER6, 60)]:
        phone.wait_to_ping(address)

        def clamped() -> bool:
            with server.socket(family) as listener, phone.socket(family) as near:
                listener.bind((address, 0))
                listener.listen()
                near.settimeout(10)
                near.connect(listener.getsockname())
                with listener.accept()[0] as far:
                    return far.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + headers <= 1400

        wait_for(f"small segments from {address}", clamped, timeout=10)
