"""New connections take the best border that works, and old ones stay where they are.

    server - main - lamp - spare - (server again)
"""

import socket
import time
from typing import Callable

import pytest

from rig import Link, Network, Node, Phone, Router, Transfer, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6
from test_way_out import FAR, District, two_borders, ways_out

MAIN, SPARE = "198.51.100.1", "198.51.100.3"


def new_flow_seen_as(phone: Phone, server: Node) -> str | None:
    with server.socket(socket.AF_INET, socket.SOCK_DGRAM) as far, \
            phone.socket(socket.AF_INET, socket.SOCK_DGRAM) as near:
        far.bind((FAR, 0))
        far.settimeout(0.05)
        near.sendto(b"new", far.getsockname())
        try:
            return str(far.recvfrom(16)[1][0])
        except TimeoutError:
            return None


def wait_for_exit(phone: Phone, district: District, public: str) -> None:
    wait_for(f"new flows to leave as {public}", lambda: new_flow_seen_as(phone, district.server) == public)


def provider_falls_silent(_: Network, district: District) -> None:
    Link(district.main, "wan0", district.server, "main").cut()


def cable_is_pulled(_: Network, district: District) -> None:
    district.main.run("ip link set wan0 down")


def power_fails(net: Network, district: District) -> None:
    net.cut_off(district.main)
    district.main.kill()


@pytest.mark.parametrize("fault", [provider_falls_silent, cable_is_pulled, power_fails])
@pytest.mark.alone
def test_new_connections_take_another_border_within_two_seconds(
        net: Network, fault: Callable[[Network, District], None]) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    fault(net, district)
    began = time.monotonic()
    wait_for_exit(phone, district, SPARE)
    assert time.monotonic() - began < 2


def test_a_reload_of_the_preference_moves_new_connections(net: Network) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    district.main.reload(uplink_preference=1)
    wait_for_exit(phone, district, SPARE)


def test_ipv6_leaves_only_by_the_border_that_has_the_prefix_and_the_other_is_well(net: Network) -> None:
    district = two_borders(net, ipv6=POOL6)
    net.start(district.main, district.spare, district.lamp)
    wait_for("the borders to find out", lambda: district.roles() == ["ipv4_only", "working"])
    assert district.main.ctl("status")["uplink"]
    phone = net.phone("phone", district.lamp)
    phone.lease()
    phone.address6()
    phone.wait_to_ping(SERVER6)
    wait_for_exit(phone, district, MAIN)
    district.spare.run("ip link set wan0 down")
    wait_for("IPv6 to have no way out", lambda: ways_out(district.lamp) == ("none", "working", "none"))


def test_a_border_that_returns_takes_new_connections_and_resets_no_old_one(net: Network) -> None:
    district = two_borders(net)
    phone = district.start(net)
    cable_is_pulled(net, district)
    wait_for_exit(phone, district, SPARE)
    with Transfer(district.server, FAR, phone) as download:
        district.main.run("ip link set wan0 up")
        district.main.run(f"ip route add default via {SERVER}")
        wait_for_exit(phone, district, MAIN)
        download.wait_for_progress("the main border's return")


@pytest.mark.parametrize("end", [Router.stop, Router.kill])
def test_a_connection_outlives_its_borders_restart_at_a_merge(
        net: Network, end: Callable[[Router], None]) -> None:
    district = two_borders(net)
    link = net.links[-2]
    phone = district.start(net)
    link.cut()
    wait_for_exit(phone, district, SPARE)
    with Transfer(district.server, FAR, phone) as download:
        end(district.spare)
        link.mend()
        wait_for_exit(phone, district, MAIN)
        district.spare.start()
        district.spare.wait_ready()
        wait_for("the merge", lambda: district.roles() == ["working", "working"])
        download.wait_for_progress("the merge")


def test_a_connection_outlives_a_slow_restart_between_the_borders(net: Network) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    with Transfer(district.server, FAR, phone) as download:
        district.lamp.kill()
        time.sleep(9)
        net.start(district.lamp)
        download.wait_for_progress("the restart")
        wait_for_exit(phone, district, MAIN)


def test_a_spare_border_that_boots_alone_resets_no_connection_of_its_own_phone(net: Network) -> None:
    district = two_borders(net)
    net.give_access(district.spare)
    phone = district.start(net)
    phone.roam(district.spare)
    wait_for_exit(phone, district, MAIN)
    with Transfer(district.server, FAR, phone) as download:
        with district.lamp.paused():
            district.spare.stop()
            district.spare.run(*district.spare.program, "--clean", "--config", district.spare.configure())
            district.spare.start()
            wait_for_exit(phone, district, SPARE)
        download.wait_for_progress("the spare border's boot")


def nine_checks_in_ten_are_lost(district: District) -> None:
    district.server.nft("add table ip lossy\nadd chain ip lossy in { type filter hook input priority 0; }\n"
                        f"add rule ip lossy in ip saddr {MAIN} icmp type echo-request "
                        "numgen random mod 10 != 0 drop")


def a_flood_fills_a_queue_of_seconds(district: District) -> None:
    district.main.run("tc qdisc add dev wan0 root tbf rate 200kbit burst 3k latency 2s")
    district.main.spawn("flood", "bash", "-c",
                        f"while sleep 0.01; do printf %1200s > /dev/udp/{SERVER}/9; done")


@pytest.mark.parametrize("trouble", [nine_checks_in_ten_are_lost, a_flood_fills_a_queue_of_seconds])
def test_a_lasting_doubt_of_a_living_uplink_ends_no_idle_connection(
        net: Network, trouble: Callable[[District], None]) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    with district.server.socket(socket.AF_INET, socket.SOCK_STREAM) as listener, \
            phone.socket(socket.AF_INET, socket.SOCK_STREAM) as near:
        listener.bind((FAR, 0))
        listener.listen()
        near.settimeout(5)
        near.connect(listener.getsockname())
        with listener.accept()[0] as far:
            trouble(district)
            district.main.daemon.wait_for_output("does not answer")
            holds_for("there is a way out", lambda: ways_out(district.lamp)[1] != "none", 35)
            far.settimeout(20)
            near.sendall(b"still here")
            # The flooded queue could drop every copy of that segment by chance.
            district.main.run("tc qdisc replace dev wan0 root pfifo")
            assert far.recv(16) == b"still here"
