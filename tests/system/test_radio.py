"""The real mac80211, hostapd and wpa_supplicant. Each test runs in an emulated machine of its own, whose clock
counts instructions, so these tests alone may assert times."""

import itertools
import re
import signal
import socket
import time

import pytest

from conftest import EMULATED
from rig import GATEWAY, Network, Node, Transfer, holds_for, wait_for
from rig.border import open_uplink
from rig.open_bug import open_bug, the_bug
from rig.packets import Capture, udp_packet
from rig.station import EVERYONE, REQUEST, Station
from rig.wifi import SECURITY, Handset, Lamppost, Monitor, Town

pytestmark = pytest.mark.radio

SERVER, SERVER6 = "198.51.100.1", "2001:db8:ffff::1"
POOL6 = "2001:db8::/46"
ETH_P_ALL, ETH_P_802_2 = 3, 4
COVETED = "100.64.0.77"


def wire_server(net: Network, town: Town) -> Node:
    """To the first router, which becomes the uplink."""
    server, border = net.node("server"), town.routers[0]
    net.wire(border, "wan0", server, "eth0").set_rate(2000)
    open_uplink(border, SERVER, SERVER6)
    for node, interface, own, other in [(server, "eth0", 1, 2), (border, "wan0", 2, 1)]:
        node.run("ip -batch -", stdin="".join(
            f"address add {network}{own}/{length} dev {interface}\nroute add default via {network}{other}\n"
            for network, length in [(SERVER[:-1], 24), (SERVER6[:-1], 64)]))
    return server


def quiet_phone(town: Town, at: Lamppost) -> Handset:
    """The phone sends nothing at a roam, so only hostapd can say that it has come."""
    phone = town.phone("phone", at)
    phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    phone.sysctl("net.ipv4.conf.wlan0.arp_evict_nocarrier", 0)
    phone.lease()
    return phone


class Pings:
    """A hundred a second."""

    def __init__(self, node: Node, address: str) -> None:
        self._ping = node.spawn("ping", "ping", "-n", "-D", "-i", "0.01", address)
        self.wait_after(0)

    def _answers(self) -> list[float]:
        return [float(t) for t in re.findall(r"^\[([\d.]+)\] \d+ bytes", self._ping.output(), re.M)]

    def wait_after(self, moment: float) -> float:
        """The seconds from that moment to the next answer."""
        return wait_for("an answer", lambda: [t for t in self._answers() if t > moment])[0] - moment

    def after_connection(self, phone: Handset) -> float:
        return self.wait_after(phone.times_of("CTRL-EVENT-CONNECTED")[-1])

    def longest_gap(self) -> float:
        return max(later - earlier for earlier, later in itertools.pairwise(self._answers()))

    def stop(self) -> None:
        self._ping.stop(signal.SIGINT)


@pytest.mark.parametrize("security", SECURITY)
def test_a_phone_keeps_its_download_and_answers_at_once_after_each_roam(net: Network, security: str) -> None:
    town = Town(net, 4, security, ipv6=POOL6)
    server = wire_server(net, town)
    town.start()
    phone = town.phone("phone", town.routers[2])
    streams = [Pings(server, phone.lease()), Pings(server, phone.address6())]

    waits = []
    for number in [1, 0, 3, 2, 1, 3]:
        time.sleep(1)
        phone.roam(town.routers[number])
        waits += [round(pings.after_connection(phone), 3) for pings in streams]
    print("from connection to answer, IPv4 and IPv6 by turns:", waits)
    assert max(waits) < 0.1
    for pings in streams:
        pings.stop()

    with Transfer(server, SERVER, phone) as download:
        for router in town.routers[:3]:
            phone.roam(router)
            download.wait_for_progress(f"the roam to {router.name}")
    assert not phone.times_of("CTRL-EVENT-DISCONNECTED")


def test_a_phone_answers_another_phone_at_once_after_each_roam(net: Network) -> None:
    town = Town(net, 3)
    town.start()
    peer, phone = town.phone("peer", town.routers[0]), town.phone("phone", town.routers[2])
    peer.lease()
    pings = Pings(peer, phone.lease())
    waits = []
    for number in [1, 2, 0, 1, 0, 2]:
        time.sleep(1)
        phone.roam(town.routers[number])
        waits.append(round(pings.after_connection(phone), 3))
    print("from connection to answer:", waits)
    assert max(waits) < 0.1


@pytest.mark.parametrize("security, setting, longest_gap", [
    ("802.11r", "", 0.5), ("wpa3", "", 1.5), ("wpa3", "assoc_sa_query_max_timeout=250", 0.5)])
def test_a_quiet_phone_is_found_at_once_where_it_is_still_listed(net: Network, security: str, setting: str,
                                                                 longest_gap: float) -> None:
    """WPA3's access point first puts the phone off, while it checks the old association."""
    town = Town(net, 3, security)
    server = wire_server(net, town)
    town.start(setting)
    _, home, away = town.routers
    phone = quiet_phone(town, home)
    pings = Pings(server, phone.address)

    for old, new in [(home, away), (away, home), (home, away)]:
        phone.roam(new)
        assert pings.after_connection(phone) < 0.1
        time.sleep(3)
        assert old.lists(phone)
    print("longest gap:", pings.longest_gap())
    assert pings.longest_gap() < longest_gap
    assert not phone.times_of("CTRL-EVENT-DISCONNECTED")


@pytest.mark.parametrize("security", SECURITY)
def test_a_sleeper_that_returns_while_no_daemon_runs_gets_its_route(net: Network, security: str) -> None:
    """Both access points list it, so each must date it by its latest association. hostapd does not with
    802.11r, and there it is made to associate again."""
    town = Town(net, 3, security)
    town.start()
    _, home, away = town.routers
    phone = quiet_phone(town, home)
    phone.sysctl("net.ipv4.conf.all.arp_ignore", 8)
    time.sleep(3)
    phone.roam(away)
    wait_for("the handover", lambda: away.hosts(phone.address))
    home.kill()
    time.sleep(3)
    phone.roam(home)
    net.start(home)
    wait_for("the route to return", lambda: home.hosts(phone.address) and not away.hosts(phone.address), 30)
    assert len(phone.times_of("CTRL-EVENT-DISCONNECTED")) == (security == "802.11r")


@pytest.mark.parametrize("security", SECURITY)
def test_an_access_point_that_still_lists_a_phone_sends_a_layer_2_update_when_it_returns(
        net: Network, security: str) -> None:
    """The daemon goes by that, and so do the programs while it is stopped."""
    town = Town(net, 3, security)
    town.start()
    _, home, away = town.routers
    phone = quiet_phone(town, home)
    home.kill()
    phone.roam(away)
    with home.socket(socket.AF_PACKET, socket.SOCK_RAW) as bridge:
        bridge.bind(("br-guest", ETH_P_ALL))
        bridge.settimeout(5)
        assert home.lists(phone)
        phone.roam(home)
        senders = (bridge.recvfrom(1)[1] for _ in itertools.count())
        assert next(mac for _, kind, _, _, mac in senders if kind == ETH_P_802_2).hex(":") == phone.mac


def test_a_phone_is_told_of_the_nearest_access_points_and_then_first_of_where_phones_go(net: Network) -> None:
    town = Town(net, 4, "802.11r")
    home, west, far, east = town.routers
    east.channel = 11
    town.start()
    wait_for("three neighbours", lambda: [each["neighbours"] for each in home.ctl("status")["hostapd"]] == [3])
    phone = town.phone("phone", home)
    phone.lease()

    def told() -> list[str]:
        return [bssid for bssid, _ in phone.ask_for_neighbours()]

    assert dict(phone.ask_for_neighbours()) == {west.bssid: 6, east.bssid: 11, far.bssid: 6}
    assert told()[-1] == far.bssid
    for router in [far, home]:
        phone.roam(router)
        wait_for("the handover",
                 lambda: [each for each in town.routers if each.hosts(phone.address)] == [router])
    wait_for("the far one to come first", lambda: told()[:1] == [far.bssid])

    # The next daemon takes out what this one put in, and leaves the operator's own entry.
    own = "02:00:00:0a:00:77"
    home.run("hostapd_cli", "-s", "/run", "-i", "wlan0", "set_neighbor", own, f"ssid={b'Town'.hex()}",
             f"nr={own.replace(':', '')}03000000510106")
    home.kill()
    west.kill()
    home.start()
    wait_for("the dead one to go", lambda: set(told()) == {far.bssid, east.bssid, own})


def test_traffic_goes_round_a_cut_link_and_outlives_hostapd(net: Network) -> None:
    town = Town(net, 4, "wpa2")
    server = wire_server(net, town)
    town.start()
    border, west, far, east = town.routers
    phone = town.phone("phone", far)
    pings = Pings(server, phone.lease())
    with Transfer(server, SERVER, phone) as download:
        # Whichever way the traffic went at first, each cut after that is of the way in use.
        for link in [(west, far), (border, east), (border, west)]:
            town.cut(link)
            download.wait_for_progress(f"a cut beside {link[0].name}")
            pings.wait_after(time.time() + 1)
            town.cut()
            wait_for("the link to return", lambda: all(end.ctl("status")["neighbours"] == 2 for end in link))
            time.sleep(2)
        print("longest gap:", pings.longest_gap())
        assert 0.05 < pings.longest_gap() < 2

        far.hostapd.stop(signal.SIGKILL)
        far.start_hostapd("bridge=br-guest")
        wait_for("the phone to connect again", lambda: len(phone.times_of("CTRL-EVENT-CONNECTED")) == 2)
        download.wait_for_progress("hostapd's restart")
    wait_for("one socket, attached", lambda: [s["attached"] for s in far.ctl("status")["hostapd"]] == [True])


def test_the_loser_of_a_conflict_is_thrown_off_its_radio_once(net: Network) -> None:
    town = Town(net, 4, "wpa2")
    town.start()
    a, b, c, d = town.routers
    town.cut((b, c), (d, a))
    wait_for("a split", lambda: all(router.ctl("status")["routers"] == 2 for router in town.routers))
    phones = [town.phone("west", a), town.phone("east", c)]
    for phone in phones:
        # A wish may be turned down in a split. An address that the phone says it has may not.
        Station(phone, phone.mac).ask(REQUEST, COVETED)
        assert phone.lease() == COVETED
        phone.wait_to_ping(GATEWAY)

    town.cut()
    merged = time.time()
    loser, = wait_for("a disconnection", lambda: [p for p in phones if p.times_of("CTRL-EVENT-DISCONNECTED")])
    winner, = set(phones) - {loser}
    assert loser.times_of("CTRL-EVENT-DISCONNECTED")[0] - merged < 10
    assert a.wait_for_winner() == c.wait_for_winner() == winner.mac
    wait_for("the loser to connect again", lambda: len(loser.times_of("CTRL-EVENT-CONNECTED")) == 2)
    assert loser.lease(wish=COVETED) != COVETED
    winner.wait_to_ping(loser.address)
    holds_for("only the loser is thrown off, and once",
              lambda: [len(p.times_of("CTRL-EVENT-DISCONNECTED")) for p in (winner, loser)] == [0, 1], 3)


def test_stations_of_one_radio_are_kept_apart_with_or_without_a_daemon(net: Network) -> None:
    town = Town(net, 3, "wpa2")
    town.start()
    router = town.routers[0]
    phone, other = town.phone("phone", router), town.phone("other", router)
    sender, listener = Capture(other), Capture(phone)

    def relayed(words: bytes) -> bool:
        for destination in [EVERYONE, phone.mac]:
            sender.send(destination, other.mac, *udp_packet("192.168.137.1", "255.255.255.255", words, 68))
        time.sleep(0.2)
        return bool(listener.received(words))

    def restart_hostapd(*settings: str) -> None:
        before = [len(each.times_of("CTRL-EVENT-CONNECTED")) for each in (phone, other)]
        router.hostapd.stop()
        router.start_hostapd("bridge=br-guest", *settings)
        wait_for("both phones to connect again", lambda: all(
            len(each.times_of("CTRL-EVENT-CONNECTED")) > count for each, count in zip((phone, other), before)))

    assert not relayed(b"at first")
    phone.lease()
    phone.wait_to_ping(other.lease())
    router.kill()
    restart_hostapd()
    assert not relayed(b"with no daemon")

    restart_hostapd("ap_isolate=0")
    assert not relayed(b"by a file that a daemon would refuse")
    router.run("tc filter delete dev wlan0 egress")
    assert relayed(b"with no filter either")
    drops = len(phone.times_of("CTRL-EVENT-DISCONNECTED"))
    router.start()
    wait_for("the phone to be thrown off", lambda: len(phone.times_of("CTRL-EVENT-DISCONNECTED")) > drops)
    assert any("lacks ap_isolate=1" in fault for fault in router.ctl("status")["faults"])


@open_bug("the filter goes with the old interface, and only a daemon refuses the file", EMULATED)
def test_stations_of_a_new_interface_are_kept_apart_while_no_daemon_runs(net: Network) -> None:
    town = Town(net, 3, "wpa2")
    town.start()
    router = town.routers[0]
    router.kill()
    router.hostapd.stop()
    router.run("iw dev wlan0 interface add fresh type __ap")
    router.run("iw dev wlan0 del")
    router.run(f"ip link set dev fresh name wlan0 address {router.bssid}")
    router.start_hostapd("bridge=br-guest", "ap_isolate=0")
    phone, other = town.phone("phone", router), town.phone("other", router)
    sender, listener = Capture(other), Capture(phone)

    def apart() -> bool:
        for destination in [EVERYONE, phone.mac]:
            sender.send(destination, other.mac, *udp_packet("192.168.137.1", "255.255.255.255", b"rogue", 68))
        return not listener.received(b"rogue")

    with the_bug():
        holds_for("nothing is relayed", apart, 2)


def test_an_access_radio_needs_no_bridge_and_keeps_its_own_bssid(net: Network) -> None:
    town = Town(net, 3, "wpa2-no-control-port", access="wlan0", ipv6=POOL6)
    server = wire_server(net, town)
    _, early, late = town.routers
    early.start_hostapd()
    net.start(*town.routers)
    late.start_hostapd()
    for router in [early, late]:
        assert f"bssid[0]={router.bssid}" in router.run("hostapd_cli -s /run -i wlan0 status")

    phone = town.phone("phone", early)
    phone.lease()
    phone.address6()
    for address in [SERVER, SERVER6]:
        with Transfer(server, address, phone) as download:
            for router in [late, early]:
                phone.roam(router)
                download.wait_for_progress(f"the roam to {router.name}")


def test_no_mark_on_a_phones_packets_ranks_them_above_the_mesh(net: Network) -> None:
    town = Town(net, 3, ipv6=POOL6)
    wire_server(net, town)
    town.start()
    border, host, _ = town.routers
    phone = town.phone("phone", host)
    phone.lease()
    phone.address6()
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
        monitor = Monitor()
        # The server answers with the same mark.
        phone.run("ping", "-n", "-c1", "-Q", "0xe0", "-p", b"mark".hex(), address)
        assert monitor.priorities(b"markmark") == {
            phone.mac: 7, host.mesh_radio.mac: 0, border.mesh_radio.mac: 0, host.bssid: 0}


def test_rules_routes_and_filters_that_are_flushed_are_back_within_a_second(net: Network) -> None:
    town = Town(net, 3)
    town.start()
    lamppost = town.routers[1]

    def lines(listing: str) -> list[str]:
        return sorted(lamppost.run(listing).splitlines())  # the rules have one priority, and no order

    for removal, listing in [("ip rule delete priority 11600", "ip rule"),
                             ("ip route flush table 116", "ip route show table all"),
                             ("tc qdisc delete dev br-guest clsact", "tc filter show dev br-guest ingress")]:
        whole = lines(listing)
        lamppost.daemon.send(signal.SIGSTOP)
        lamppost.run(removal)
        assert lines(listing) != whole
        lamppost.daemon.send(signal.SIGCONT)
        wait_for(f"the undoing of `{removal}`", lambda: lines(listing) == whole, timeout=1)
