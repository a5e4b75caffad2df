"""Access interfaces as routers' own tools make them: a VLAN of a bridge, or a bridge that answers ARP."""

import json
import re
import time

import pytest

from rig import BUILD, GATEWAY, GATEWAY_MAC, Network, Node, Phone, Router, wait_for
from rig.packets import Capture, udp_packet
from rig.station import EVERYONE
from rig.wifi import Town
from test_beside_other_settings import ip
from test_border_firewall import assert_refused, wait_for_fault


def plug_in(net: Network, router: Router, port: str, name: str) -> Phone:
    """A station behind a new port of br-guest."""
    phone = net.keep(Phone(name, net.folder / name, net.air, f"02:00:00:00:02:{len(net.nodes):02x}"))
    net.wire(phone, "wlan0", router, port, phone.mac)
    router.run(f"ip link set {port} master br-guest")
    return phone


def is_heard(sender: Phone, listener: Node) -> bool:
    """As a laptop that shares its connection answers DHCP."""
    capture = Capture(listener)
    Capture(sender).send(EVERYONE, sender.mac, *udp_packet("192.168.137.1", "255.255.255.255", b"rogue", 68))
    time.sleep(0.2)
    return bool(capture.received(b"rogue"))


def port_settings(router: Router, port: str) -> dict[str, object]:
    return dict(json.loads(router.run(f"ip -json -details link show {port}"))[0]["linkinfo"]["info_slave_data"])


@pytest.mark.radio
@pytest.mark.parametrize("bridged_again", [False, True])
def test_a_guest_vlans_ports_are_isolated_and_its_hostapd_found_and_the_lan_is_left_alone(
        net: Network, bridged_again: bool) -> None:
    town = Town(net, 1, "wpa2", ipv6="2001:db8::/46")
    router, = town.routers
    router.run("ip link add br-guest up type bridge vlan_filtering 1")
    router.run("ip link add link br-guest name br-guest.20 up type vlan id 20")
    router.start_hostapd("bridge=br-guest")
    cabled, desk, printer = (plug_in(net, router, f"lan{n}", f"at-lan{n}") for n in range(3))
    router.run("bridge -batch -", stdin="vlan add dev br-guest vid 20 self\n" + "".join(
        f"vlan del dev {port} vid 1\nvlan add dev {port} vid 20 pvid untagged\n" for port in ["wlan0", "lan0"]))
    if bridged_again:
        router.add_bridge("br-outer")
        router.run("ip link set br-guest.20 master br-outer")
    phone = town.phone("phone", router)
    wait_for("the bridge to pass frames between guests", lambda: is_heard(phone, cabled))

    router.start(access="br-outer" if bridged_again else "br-guest.20")
    router.wait_ready()
    assert [(each["path"], each["attached"]) for each in router.ctl("status")["hostapd"]] == [
        ("/var/run/hostapd/wlan0", True)]
    phone.lease()
    phone.wait_to_ping(cabled.lease())
    phone.wait_to_ping(cabled.address6())
    assert not is_heard(phone, cabled) and not is_heard(cabled, phone)
    assert is_heard(desk, printer)

    router.run("bridge vlan add dev lan1 vid 10-30")
    wait_for("a port that joins the VLAN to be isolated", lambda: port_settings(router, "lan1")["isolated"], 2)
    router.run("bridge vlan del dev lan1 vid 20")
    wait_for("a port that leaves it to be let go", lambda: not port_settings(router, "lan1")["isolated"], 2)


@pytest.mark.parametrize("flushed", [False, True], ids=["kept", "flushed"])
def test_phones_stay_apart_though_their_ports_rejoin_the_bridge_while_no_daemon_runs(
        net: Network, flushed: bool) -> None:
    """As each does when its hostapd restarts."""
    router, _ = net.line(2)
    phone, other = plug_in(net, router, "wlan1", "phone"), plug_in(net, router, "wlan2", "other")
    net.start(router)
    phone.lease()
    phone.wait_to_ping(other.lease())
    router.kill()
    if flushed:
        router.nft("flush ruleset")
    for port in ["wlan1", "wlan2"]:
        ip(router, f"link set {port} nomaster", f"link set {port} master br-guest")
        other.wait_to_ping(phone.address)
        assert not is_heard(phone, other) and not is_heard(other, phone)
    stranger = plug_in(net, router, "wlan3", "stranger")
    wait_for("the new port to forward", lambda: port_settings(router, "wlan3")["state"] == "forwarding")
    assert not is_heard(stranger, phone)

    router.run(BUILD / "tidemeshd", "--config", router.configure(), "--clean")
    assert is_heard(phone, other) and "tidemesh" not in router.run("nft list tables")


def test_phones_stay_apart_though_their_radios_are_made_anew_while_no_daemon_runs(net: Network) -> None:
    """As OpenWrt's `wifi` does. The daemon has seen them go, and the firewall flushed."""
    router, _ = net.line(2)
    ports = ["wlan1", "wlan2"]
    for port in ports:
        plug_in(net, router, port, f"first-{port}")
    net.start(router)
    ip(router, *(f"link delete {port}" for port in ports))
    router.nft("flush ruleset")
    wait_for("the table to be put back", lambda: "tidemesh_guards" in router.run("nft list tables"))
    router.kill()
    phone, other = (plug_in(net, router, port, port) for port in ports)
    wait_for("the ports to forward", lambda: all(
        port_settings(router, port)["state"] == "forwarding" for port in ports))
    assert not is_heard(phone, other) and not is_heard(other, phone)

    router.add_bridge("br-lan")
    ip(router, *(f"link set {port} master br-lan" for port in ports))
    net.start(router)
    wait_for("another bridge's ports to be let go", lambda: is_heard(phone, other))


def test_the_ports_of_a_bridge_beneath_a_macvlan_are_isolated(net: Network) -> None:
    router, _ = net.line(2)
    router.settings["access"] = "guests"
    router.run("ip link add link br-guest name guests up type macvlan mode passthru")
    phone, other = plug_in(net, router, "lan0", "phone"), plug_in(net, router, "lan1", "other")
    wait_for("the bridge to pass frames", lambda: is_heard(phone, other))
    net.start(router)
    assert not is_heard(phone, other)
    phone.lease()
    phone.wait_to_ping(other.lease())


@pytest.mark.radio
def test_a_plain_bridge_beneath_the_guests_vlan_does_not_flood_their_packets(net: Network) -> None:
    router, _ = net.line(2)
    phone, desk = plug_in(net, router, "lan0", "phone"), plug_in(net, router, "lan1", "desk")
    ip(phone, "link set wlan0 down", "link set wlan0 name cable", "link set cable up",
       "link add link cable name wlan0 up type vlan id 20")
    ip(router, "link add link br-guest name guests up type vlan id 20")
    router.settings.update(access="guests", hostapd=[])
    net.start(router)
    phone.lease()
    phone.wait_to_ping(GATEWAY)
    at_router, at_desk = Capture(router, "guests"), Capture(desk)
    Capture(phone).send(GATEWAY_MAC, phone.mac, *udp_packet(phone.address, "192.0.2.1", b"private"))
    at_router.wait_for(b"private")
    assert not at_desk.received(b"private")

    router.stop()
    router.run(BUILD / "tidemeshd", "--config", router.configure(), "--clean")
    assert GATEWAY_MAC not in router.run("bridge fdb")


@pytest.mark.parametrize("change, cause", [
    ("link set to-r1 master br-guest", "to-r1 is a port of the bridge br-guest"),
    ("link add link br-guest name second type macvlan", "second is made on br-guest"),
], ids=["port-of-a-bridge", "made-on-access"])
def test_a_mesh_interface_that_no_frame_could_reach_is_refused_or_a_fault(
        net: Network, change: str, cause: str) -> None:
    router, _ = net.line(2)
    router.mesh.append("second")
    net.start(router)
    ip(router, change)
    wait_for_fault(router, cause)
    router.stop()
    assert_refused(router, cause)


@pytest.mark.parametrize(("port", "setting"), [("wlan2", "proxy_arp_wifi"), ("wlan1", "proxy_arp"),
                                               ("wlan2", "neigh_suppress")])
def test_phones_reach_each_other_though_the_bridge_is_told_to_answer_arp(
        net: Network, port: str, setting: str) -> None:
    """The first is what hostapd's proxy_arp=1 sets. It also makes the neighbour entries."""
    router, _ = net.line(2)
    caller, called = phones = [plug_in(net, router, name, name) for name in ["wlan1", "wlan2"]]
    net.start(router)
    for phone in phones:
        router.run(f"ip neighbour replace {phone.lease()} lladdr {phone.mac} dev br-guest nud permanent")
    router.run(f"ip link set {port} type bridge_slave hairpin on {setting} on")

    def calls_afresh() -> bool:
        for phone in phones:
            phone.run("ip -4 neighbour flush all")
        return caller.pings(called.address)

    wait_for("a call", calls_afresh, 5)
    assert caller.pings(GATEWAY) and called.mac not in caller.run("ip -4 neighbour")

    router.stop()
    router.run(BUILD / "tidemeshd", "--config", router.configure(), "--clean")
    assert re.search(rf"\b{setting} on", router.run(f"ip -details link show {port}"))


@pytest.mark.radio
def test_phones_reach_each_other_though_hostapd_has_proxy_arp_on(net: Network) -> None:
    town = Town(net, 1)
    router, = town.routers
    router.add_bridge("br-guest")
    router.run("mount -t sysfs sysfs /sys")  # where hostapd sets the bridge up
    router.start_hostapd("bridge=br-guest", "proxy_arp=1")
    assert port_settings(router, "wlan0")["proxy_arp_wifi"]
    router.start(access="br-guest")
    router.wait_ready()
    caller, called = town.phone("caller", router), town.phone("called", router)
    caller.lease()
    called.lease()
    wait_for("hostapd to learn the address", lambda: called.mac in router.run("ip -4 neighbour"))
    caller.wait_to_ping(called.address, 5)
    assert called.mac not in caller.run("ip -4 neighbour")


@pytest.mark.radio  # for its kernel's VLANs
def test_the_owners_devices_behind_another_bridge_cross_the_guests_trunk(net: Network) -> None:
    router, _ = net.line(2)
    nas, laptop = net.node("nas"), net.node("laptop")
    net.wire(router, "lan1", nas, "eth0")
    net.wire(router, "home0", laptop, "eth0")
    for line in ["add br0 up type bridge vlan_filtering 1", "add br-lan up type bridge",
                 "add link br0 name br0.20 up type vlan id 20", "add link br0 name br0.1 up type vlan id 1",
                 "set br0.1 master br-lan", "set home0 master br-lan", "set lan1 master br0"]:
        router.run(f"ip link {line}")
    for line in ["br0 vid 20 self", "br0 vid 1 self", "lan1 vid 20"]:
        router.run(f"bridge vlan add dev {line}")
    nas.run("ip address add 192.168.1.2/24 dev eth0")
    laptop.run("ip address add 192.168.1.3/24 dev eth0")
    router.start(access="br0.20")
    router.wait_ready()
    laptop.wait_to_ping("192.168.1.2", 5)
