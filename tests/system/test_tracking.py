"""A border tracks a connection for as long as its two addresses last, and no longer."""

import concurrent.futures
import contextlib
import itertools
import socket
import time
from pathlib import Path
from typing import Iterator

import pytest

from rig import Capture, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, wait_for_state
from rig.providers import DNS_QUERY, Call, connect, family_of
from rig.waiting import repeating
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import on_both_kernels, online_phone, source_seen
from test_guards_fail_closed import district, heard
from test_guards_without_daemon import bridge_uplink
from test_line_behind_a_modem import wait_until_it_is_a_far_host

WEB = "203.0.113.80"
OPENWRTS_NAT = ("table inet fw4 { chain srcnat { type nat hook postrouting priority srcnat;"
                " oifname wan0 meta nfproto ipv4 masquerade; }; }")
DEAF_TO_TCP = "table inet deaf { chain in { type filter hook input priority 0; meta l4proto 6 drop; }; }"


@pytest.mark.parametrize("second, masquerades", [("", False), ("192.168.100.2", False), ("192.0.2.7", False),
                                                 ("", True)])
def test_a_connection_outlasts_the_loss_and_return_of_the_uplinks_address(
        net: Network, second: str, masquerades: bool) -> None:
    server, border, lamp = district(net)
    if masquerades:
        border.nft(OPENWRTS_NAT)
    ip(server, f"address add {WEB} dev lo")
    configure = [f"address add {PUBLIC}/24 dev wan0", f"route add default via {SERVER}"]
    another = [f"address replace {second}/24 dev wan0"] * bool(second)
    ip(border, "-4 address flush dev wan0", *configure, *another)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(WEB)
    near, far = connect(server, WEB, phone)
    with near, far:
        ip(border, "route delete default", f"address delete {PUBLIC}/24 dev wan0",
           "address flush dev wan0 to 192.0.2.0/24")
        border.daemon.wait_for_output("has failed for IPv4")
        wait_for("the firewall to follow", lambda: PUBLIC not in border.run("nft list ruleset"))
        ip(border, *another)
        holds_for("IPv4 is down", lambda: border.ctl("status")["uplink_state"] != "working", 0.5)
        ip(border, *configure)
        wait_for_state(border)
        far.send(b"news")
        assert near.recv(9) == b"news"


@pytest.mark.parametrize("rules", [
    "insert rule inet fw4 srcnat ip saddr 192.168.1.5 snat ip to 192.0.2.16",
    "insert rule inet fw4 srcnat ip saddr 100.68.0.0/14 snat ip to 192.0.2.16",
    "add chain inet fw4 vpn; add rule inet fw4 vpn snat ip to 192.0.2.16; "
    "insert rule inet fw4 srcnat oifname wg0 jump vpn"], ids=["host", "subnet", "interface"])
def test_a_connection_outlasts_a_blink_beside_a_masquerade_and_an_unrelated_snat(
        net: Network, rules: str) -> None:
    server, border, lamp = district(net)
    configure = [f"address add {PUBLIC}/24 dev wan0", f"route add default via {SERVER}"]
    ip(server, f"address add {WEB} dev lo")
    ip(border, "-4 address flush dev wan0", *configure)
    border.nft(OPENWRTS_NAT)
    border.nft(rules)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.wait_to_ping(WEB)
    near, far = connect(server, WEB, phone)
    with near, far:
        ip(border, "-4 address flush dev wan0")
        border.daemon.wait_for_output("has failed for IPv4")
        ip(border, *configure)
        phone.wait_to_ping(WEB)
        far.send(b"news")
        assert heard(near, 3)


@pytest.mark.parametrize("match", ["oifname wan0", 'oifname "wan*" ip saddr 100.0.0.0/8', "ip saddr 96.0.0.0/4",
                                   "ip saddr != 192.168.1.5", "ip saddr { 10.0.0.1, 100.0.0.0/9 }"])
def test_the_operators_choice_of_address_holds_beside_a_masquerade(net: Network, match: str) -> None:
    server, border, lamp = district(net)
    ip(server, f"route add 192.0.2.16 via {PUBLIC}")
    border.nft(OPENWRTS_NAT)
    phone = online_phone(net, border, lamp)
    border.nft(f"insert rule inet fw4 srcnat {match} snat ip to 192.0.2.16")
    wait_for("that address", lambda: source_seen(phone, server, SERVER) == "192.0.2.16")


@pytest.mark.parametrize("has_line", [False, True], ids=["modem", "carrier"])
def test_a_private_address_replaces_a_public_one_only_if_far_hosts_answer(net: Network, has_line: bool) -> None:
    server, border, lamp = district(net)
    ip(server, f"address add {WEB} dev lo", "address add 192.168.100.1/24 dev eth0")
    phone = online_phone(net, border, lamp)
    wait_until_it_is_a_far_host(server, phone, WEB)
    near, far = connect(server, WEB, phone)
    with near, far:
        if not has_line:
            server.nft("table ip modem { chain in { type filter hook input priority 0; "
                       "ip saddr 192.168.100.10 ip daddr != 192.168.100.1 drop; }; }")
        ip(border, "-4 address flush dev wan0", "address add 192.168.100.10/24 dev wan0",
           "route add default via 192.168.100.1")
        if has_line:
            near.send(b"still there?")
            with pytest.raises(ConnectionResetError):
                near.recv(9)
            return
        wait_for("the modem's address", lambda: "192.168.100.10" in border.run("nft list ruleset"))
        holds_for("the connection is idle", lambda: not heard(near, 0), 4)
        ip(border, "-4 address flush dev wan0", f"address add {PUBLIC} peer {SERVER} dev wan0",
           f"route add default via {SERVER}")
        phone.wait_to_ping(WEB)
        far.send(b"news")
        assert near.recv(9) == b"news"


def test_a_second_public_address_may_be_gone_for_a_while(net: Network) -> None:
    server, border, lamp = district(net)
    ip(border, "address add 192.0.2.16 dev wan0")
    ip(server, f"route add 192.0.2.16 via {PUBLIC}")
    border.nft("table ip own { chain out { type nat hook postrouting priority srcnat;"
               " oifname wan0 ip protocol 6 snat to 192.0.2.16; }; }")
    phone = online_phone(net, border, lamp)

    def go_on(seconds: float) -> None:
        holds_for("the other address works",
                  lambda: wait_for("a datagram", lambda: source_seen(phone, server, SERVER)) == PUBLIC, seconds)

    near, far = connect(server, SERVER, phone)
    with near, far:
        go_on(1)  # or that one would be new, and pass for its successor
        ip(border, "address delete 192.0.2.16/32 dev wan0")
        go_on(15)
        ip(border, "address add 192.0.2.16 dev wan0")
        far.send(b"news")
        assert near.recv(9) == b"news"


@pytest.mark.long
def test_a_lost_address_is_given_up_though_the_daemon_keeps_restarting(net: Network) -> None:
    server, border, lamp = district(net)
    ip(server, f"address add {WEB}/24 dev eth0")
    ip(border, f"address add 203.0.113.1 peer {WEB} dev wan0")
    phone = online_phone(net, border, lamp)
    with phone.socket(kind=socket.SOCK_DGRAM) as near, server.socket(kind=socket.SOCK_DGRAM) as far:
        far.bind((WEB, 0))
        wait_for("the call", lambda: seen_as(near, far)[0] == "203.0.113.1")
        ip(border, f"address delete 203.0.113.1 peer {WEB} dev wan0")

        def has_moved_after_a_restart() -> bool:
            border.stop()
            net.start(border)
            phone.wait_to_ping(SERVER)
            return seen_as(near, far)[0] == PUBLIC

        wait_for("the other address", has_moved_after_a_restart, 120)


@pytest.mark.parametrize("network", ["192.0.2", "192.168.100"], ids=["public", "private"])
def test_translations_end_at_once_with_an_address_that_is_replaced(net: Network, network: str) -> None:
    """The new one is added first, as OpenWrt does it."""
    server, border, lamp = district(net)
    old, new = (f"{network}.{number} peer {SERVER} dev wan0" for number in [7, 8])
    ip(server, f"route add {network}.0/24 dev eth0")
    border.sysctl("net.ipv4.conf.wan0.promote_secondaries", 1)
    ip(border, "-4 address flush dev wan0", f"address add {old}", f"route add default via {SERVER}")
    phone = online_phone(net, border, lamp)
    with phone.socket(kind=socket.SOCK_DGRAM) as near, server.socket(kind=socket.SOCK_DGRAM) as far:
        far.bind((SERVER, 0))
        wait_for("the call", lambda: seen_as(near, far)[0] == f"{network}.7")
        border.run("ip -batch -", stdin=f"address add {new}\naddress delete {old}\n")
        wait_for("the new address", lambda: seen_as(near, far)[0] == f"{network}.8")


def test_a_connection_that_began_while_no_daemon_ran_outlasts_a_blink_of_the_uplink(net: Network) -> None:
    server, border, lamp = district(net)
    ip(server, f"address add {WEB} dev lo")
    configure = [f"address add {PUBLIC}/24 dev wan0", f"route add default via {SERVER}"]
    ip(border, "-4 address flush dev wan0", *configure)
    net.give_access(border)
    net.start(border, lamp)
    phone = net.phone("phone", border)
    phone.lease(renew=True)
    phone.pin_gateway()
    phone.wait_to_ping(WEB)
    border.stop()
    near, far = connect(server, WEB, phone)
    with near, far:
        border.start()
        net.settle(border, lamp)
        wait_for_state(border)
        far.send(b"old")
        assert near.recv(9) == b"old"
        ip(border, "-4 address flush dev wan0")
        border.daemon.wait_for_output("has failed for IPv4")
        ip(border, *configure)
        phone.wait_to_ping(WEB)
        frames = Capture(phone)
        far.send(b"news")
        wait_for("the news", lambda: frames.received(b"news"))


@pytest.mark.radio  # since the newest kernels have no such limit
def test_more_flows_from_low_ports_reach_one_server_than_there_are_such_ports(net: Network) -> None:
    server, border, lamp = district(net)
    phones = [online_phone(net, border, lamp), net.phone("other", lamp)]
    phones[1].lease()
    border.sysctl("net.netfilter.nf_conntrack_udp_timeout", 900)
    with server.socket(kind=socket.SOCK_DGRAM) as far:
        far.bind((SERVER, 500))
        for phone in phones:
            for port in range(200, 501):
                with phone.socket(kind=socket.SOCK_DGRAM) as near:
                    near.bind(("", port))
                    seen = wait_for(f"port {port} to get out", lambda: seen_as(near, far)[1], 10)
                    assert seen == port or phone != phones[0]


def test_translations_end_with_an_address_that_changed_while_no_daemon_ran(net: Network) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    with phone.socket(kind=socket.SOCK_DGRAM) as near, server.socket(kind=socket.SOCK_DGRAM) as far:
        far.bind((SERVER, 0))
        wait_for("the call", lambda: seen_as(near, far)[0] == PUBLIC)
        border.stop()
        ip(border, "-4 address flush dev wan0", f"address add 198.51.100.77 peer {SERVER} dev wan0",
           f"route add default via {SERVER}")
        border.start()
        wait_for("the new address", lambda: seen_as(near, far)[0] == "198.51.100.77")


def seen_as(near: socket.socket, far: socket.socket) -> tuple[str, int]:
    near.sendto(b"hello", far.getsockname())
    address, port = far.recvfrom(9)[1] if heard(far, 1) else ("", 0)
    return address, port


@pytest.mark.parametrize("restarted", [False, True], ids=["running", "restarted"])
def test_an_addresss_next_holder_gets_nothing_of_the_last_ones(net: Network, restarted: bool) -> None:
    server, border, lamp = district(net, lease_s=16)
    net.start(border, lamp)
    first = net.phone("first", lamp)
    first.lease(renew=True)
    first.address6()
    for address in [SERVER, SERVER6]:
        first.wait_to_ping(address)
    connections = [connect(server, address, first) for address in [SERVER, SERVER6]]
    first.leave()
    wait_for("the lease to end", lambda: not any(router.ctl("leases") for router in [border, lamp]), 120)
    if restarted:
        border.stop()
        border.start()
    net.settle(border, lamp)
    second = net.phone("second", lamp)
    second.claim(first.address, lamp)
    assert second.lease(renew=True, wish=first.address) == first.address
    second.wait_to_ping(SERVER)
    frames = Capture(second)
    for _, far in connections:
        far.send(b"for the first")
    holds_for("nothing arrives", lambda: not frames.received(b"for the first"), 2)


@pytest.mark.long
def test_a_next_holder_gets_nothing_of_the_last_ones_while_the_borders_daemon_is_stopped(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    net.start(border, lamp)
    first = net.phone("first", lamp)
    first.lease(renew=True)
    first.wait_to_ping(SERVER)
    near, far = connect(server, SERVER, first)
    with near, far:
        first.leave()
        border.stop()
        wait_for("the lease to end", lambda: not lamp.ctl("leases"), 120)
        second = net.phone("second", lamp)
        second.claim(first.address, lamp)
        frames = Capture(second)
        far.send(b"for the first")
        holds_for("nothing arrives", lambda: not frames.received(b"for the first"), 8)


def test_a_winner_gets_nothing_of_the_losers_while_the_borders_daemon_is_stopped(net: Network) -> None:
    server, border, lamp = district(net)
    beyond = net.router("beyond", True, ipv6=POOL6)
    link = net.link(lamp, beyond)
    net.start(border, lamp, beyond)
    link.cut()
    wait_for("the split", lambda: lamp.number("routers") + beyond.number("routers") == 3)
    winner, loser = net.phone("winner", beyond), net.phone("loser", lamp)
    loser.claim(winner.lease(renew=True), lamp)  # out of the owner's reach, which makes it the weaker
    assert loser.lease(wish=winner.address) == winner.address
    loser.address6()
    for address in [SERVER, SERVER6]:
        loser.wait_to_ping(address)
    connections = [connect(server, address, loser) for address in [SERVER, SERVER6]]
    border.stop()
    link.mend()
    wait_for("the winner's route", lambda: any(
        held["phone"] == winner.mac and held["holder"] and held["location"]["router_name"] == "beyond"
        for held in lamp.ctl("leases")))
    time.sleep(2)  # by which the border's kernel misses its daemon
    frames = Capture(winner)
    for _, far in connections:
        far.send(b"for the loser")
    holds_for("nothing arrives", lambda: not frames.received(b"for the loser"), 2)
    wait_for("it to have come that far", lambda: beyond.number("guard_from_outside") >= 2)


@pytest.mark.long
@pytest.mark.parametrize("stopped", [False, True], ids=["running", "stopped"])
def test_an_idle_connection_outlasts_a_renewal_of_which_its_border_has_not_heard(
        net: Network, stopped: bool) -> None:
    server, border, lamp = district(net, lease_s=30)
    beyond = net.router("beyond", True, ipv6=POOL6, lease_s=300)
    net.link(lamp, beyond).cut()
    net.start(beyond)
    phone = online_phone(net, border, lamp)
    near, far = connect(server, SERVER, phone)
    with near, far:
        phone.roam(beyond)
        phone.claim(phone.address, beyond)
        phone.roam(lamp)
        wait_for("the lease to end", lambda: not border.ctl("leases"), 120)
        if stopped:
            border.stop()
        holds_for("it is idle", lambda: not heard(near, 0), 6)
        far.send(b"news")
        assert heard(near, 5) and near.recv(9) == b"news"


def let_lease_end(phone: Phone, border: Router, lamp: Router, free_s: float) -> None:
    phone.leave()
    wait_for("the lease to end", lambda: not any(router.ctl("leases") for router in [border, lamp]), 120)
    holds_for("the address is free", lambda: not border.ctl("leases"), free_s)


@contextlib.contextmanager
def streaming_to(phone: Phone, server: Node) -> Iterator[None]:
    sender = server.socket(kind=socket.SOCK_DGRAM)
    with contextlib.closing(Call(server, SERVER, phone)) as call, sender:
        own, public = call.far.getsockname(), call.far.getpeername()
        call.far.close()  # a connected socket would stop at an ICMP error
        sender.bind(own)

        def send() -> None:
            sender.sendto(b"for the first", public)

        with repeating(send, 0.2):
            yield


def keeps_its_first_connection(second: Phone, address: str, server: Node, border: Router, lamp: Router) -> None:
    """It opens before the border knows of the lease, unless the pause grows so long that the border closes."""
    with concurrent.futures.ThreadPoolExecutor() as threads, border.paused():
        second.claim(address, lamp)
        assert second.lease(renew=True, wish=address) == address
        opening = threads.submit(connect, server, SERVER, second)
        concurrent.futures.wait([opening], 1)
    near, far = opening.result()
    with near, far:
        wait_for("the border to know", lambda: bool(border.ctl("leases")))
        second.wait_to_ping(SERVER)
        far.send(b"news")
        assert near.recv(9) == b"news"


@pytest.mark.long
def test_a_next_holder_keeps_its_first_connection_though_packets_still_came_for_the_last(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    first = online_phone(net, border, lamp)
    with streaming_to(first, server):
        let_lease_end(first, border, lamp, 2)
        second = net.phone("second", lamp)
        keeps_its_first_connection(second, first.address, server, border, lamp)
        frames = Capture(second)
        holds_for("nothing else arrives", lambda: not frames.received(b"for the first"), 1)


@pytest.mark.long
def test_a_next_holders_connection_is_kept_though_it_opens_before_the_border_knows(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    first = online_phone(net, border, lamp)
    let_lease_end(first, border, lamp, 5)
    keeps_its_first_connection(net.phone("second", lamp), first.address, server, border, lamp)


@pytest.mark.long
def test_a_stopped_border_serves_the_next_holder_of_an_address_that_was_left_idle(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    net.start(border, lamp)
    first = net.phone("first", lamp)
    first.lease()
    let_lease_end(first, border, lamp, 10)
    border.stop()
    second = net.phone("second", lamp)
    second.claim(first.address, lamp)
    assert second.lease(renew=True, wish=first.address) == first.address
    time.sleep(2)  # by which the border's kernel misses its daemon
    second.wait_to_ping(SERVER)


@pytest.mark.long
def test_a_stream_for_the_last_holder_keeps_no_stopped_border_open(net: Network) -> None:
    server, border, lamp = district(net, lease_s=48)
    first = online_phone(net, border, lamp)
    with streaming_to(first, server):
        let_lease_end(first, border, lamp, 2)
        border.stop()
        time.sleep(2)  # by which its kernel misses the daemon
        second = net.phone("second", lamp)
        second.claim(first.address, lamp)
        frames = Capture(second)
        holds_for("nothing arrives", lambda: not frames.received(b"for the first"), 2)


@pytest.mark.radio  # since the table's size is the machine's
def test_one_phone_cannot_fill_a_borders_table_of_connections(net: Network) -> None:
    server, border, lamp = district(net)
    greedy, other = online_phone(net, border, lamp), net.phone("other", lamp)
    other.lease()
    with contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(server.socket())
        listener.bind((SERVER, 443))
        listener.listen(1000)

        def opens(phone: Node, count: int) -> bool:
            for _ in range(count):
                near = sockets.enter_context(phone.socket())
                near.settimeout(3)
                if near.connect_ex((SERVER, 443)):
                    return False
            return True

        wait_for("the other phone's first connection", lambda: opens(other, 1))
        Path("/proc/sys/net/netfilter/nf_conntrack_max").write_text("256")
        opens(greedy, 256)
        assert opens(other, 30)


@on_both_kernels
@pytest.mark.parametrize("br_netfilter, size", [(None, 5), (0, 5), (1, 5), (None, 2000), (0, 2000), (1, 2000)],
                         ids=["cable", "bridge", "filtering-bridge", "fragments", "bridged-fragments",
                              "filtered-fragments"])
def test_a_socket_keeps_its_public_port_when_its_peer_speaks_first(
        net: Network, kernel: str, br_netfilter: int | None, size: int) -> None:
    server, border, lamp = district(net)
    if br_netfilter is not None:
        bridge_uplink(border, br_netfilter)
    phone = online_phone(net, border, lamp)
    near, stun, peer, own = (node.socket(kind=socket.SOCK_DGRAM) for node in [phone, server, server, border])
    with near, stun, peer, own:
        for end, address in [(stun, SERVER), (peer, SERVER), (own, PUBLIC)]:
            end.bind((address, 0))
        port = wait_for("the public port", lambda: seen_as(near, stun)[1])
        peer.sendto(bytes(size), (PUBLIC, port))
        wait_for("the border's own service to be reached", lambda: seen_as(peer, own)[1])
        assert wait_for("the call", lambda: seen_as(near, peer)[1]) == port


@on_both_kernels
def test_a_half_closed_connection_is_kept_though_its_fin_was_repeated(net: Network, kernel: str) -> None:
    server, border, lamp = district(net)
    life = 6
    border.sysctl("net.netfilter.nf_conntrack_tcp_timeout_time_wait", life)
    phone = online_phone(net, border, lamp)
    with contextlib.ExitStack() as sockets:
        pairs = [[sockets.enter_context(end) for end in connect(server, address, phone)][::order]
                 for address in [SERVER, SERVER6] for order in [1, -1]]
        for host in [phone, server]:
            host.run("nft -f -", stdin=DEAF_TO_TCP)
        for closer, _ in pairs:
            closer.shutdown(socket.SHUT_WR)
        wait_for("each FIN to be repeated", lambda: all(timeouts_of(closer) for closer, _ in pairs))
        for host in [phone, server]:
            host.run("nft delete table inet deaf")
        wait_for("each to be acknowledged", lambda: not any(timeouts_of(closer) for closer, _ in pairs))
        holds_for("they are idle", lambda: not any(heard(closer, 0) for closer, _ in pairs), life + 2)
        for closer, other in pairs:
            other.send(b"late")
            assert closer.recv(9) == b"late"


def timeouts_of(end: socket.socket) -> int:
    return end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2]


def setting(border: Router, name: str) -> int:
    return int(border.run(f"sysctl -n net.netfilter.nf_conntrack_{name}"))


def test_tracking_is_set_as_the_firewall_needs_it(net: Network) -> None:
    _, border, lamp = district(net)
    border.sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
    net.start(border, lamp)
    assert setting(border, "tcp_loose") == 1
    for state in ["close_wait", "max_retrans", "unacknowledged"]:
        assert setting(border, f"tcp_timeout_{state}") == 7200
    for kind in ["timeout", "timeout_stream"]:
        assert setting(border, f"udp_{kind}") == 180


@pytest.mark.long
def test_a_quiet_udp_flow_outlasts_linuxs_half_minute_and_a_question_does_not(net: Network) -> None:
    server, border, lamp = district(net)
    border.sysctl("net.netfilter.nf_conntrack_tcp_timeout_time_wait", 9)  # so that it looks every 3 s
    phone = online_phone(net, border, lamp)
    with contextlib.ExitStack() as sockets:
        flows = []
        for address, port in itertools.product([SERVER, SERVER6], [4500, 53]):
            near, far = (sockets.enter_context(node.socket(family_of(address), socket.SOCK_DGRAM))
                         for node in [phone, server])
            far.bind((address, port))
            wait_for("the flow", lambda: near.sendto(DNS_QUERY, (address, port)) and heard(far, 1))
            far.connect(far.recvfrom(99)[1])
            flows.append((near, far, port))
        time.sleep(33)
        for near, far, port in flows:
            far.send(b"ring")
            assert heard(near, 2) == (port != 53)
