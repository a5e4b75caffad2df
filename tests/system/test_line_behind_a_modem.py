"""The provider's gateway answers pings, whatever has become of the line beyond it."""

import contextlib
import select
import socket
from pathlib import Path

import pytest

from rig import Network, Node, Phone, holds_for, wait_for
from rig.border import SECOND_GATEWAY as MODEM, SERVER, wait_for_state
from rig.providers import Call, Providers, connect, family_of
from rig.waiting import repeating
from test_beside_other_settings import ip
from test_borders_own_route import WEB
from test_border_firewall import online_phone, wait_for_fault
from test_guards_fail_closed import district


def calling(phone: Phone, address: str, port: int = 443) -> "contextlib.AbstractContextManager[None]":
    def call() -> None:
        with phone.socket(family_of(address)) as near:
            near.settimeout(0.2)
            near.connect_ex((address, port))

    return repeating(call, 0.1)


def wait_until_it_is_a_far_host(server: Node, phone: Phone, host: str) -> None:
    server.nft("table ip pings { chain out { type filter hook output priority 0; "
               f"ip saddr {host} icmp type echo-reply counter; }}; }}")
    with calling(phone, host):
        wait_for("the border to ping it", lambda: "packets 0 " not in server.run("nft list table ip pings"))


def test_a_dead_line_is_doubted_and_a_dead_host_is_not(net: Network) -> None:
    providers = Providers(net)
    server, border = providers.server, providers.borders[0]
    server.run(f"ip address add {WEB} dev lo")
    server.nft("table ip line { chain in { type filter hook prerouting priority 0; "
               f"ip daddr {WEB} icmp type echo-request counter; }}; }}")
    phone = providers.start()
    with calling(phone, WEB):
        wait_for("the border to try the host", lambda: "packets 0 " not in server.run("nft list table ip line"))
    wait_for_state(border, "ipv4_only")
    with calling(phone, "203.0.113.99"):
        holds_for("the uplink works", lambda: border.ctl("status")["uplink_state"] == "ipv4_only", 3)
    server.nft(f"add rule ip line in ip saddr {providers.public_address(border)} ip daddr != {MODEM} drop")
    with calling(phone, WEB):
        wait_for_state(border, "doubtful")
    phone.wait_to_ping(WEB)
    border.stop()
    border.start()
    net.settle(*providers.routers)
    holds_for("the doubt lasts", lambda: border.ctl("status")["uplink_state"] == "doubtful", 2)
    server.nft("flush ruleset")
    wait_for_state(border, "ipv4_only")


def test_a_good_line_is_not_lost_with_its_far_hosts(net: Network) -> None:
    providers = Providers(net)
    server, border = providers.server, providers.borders[0]
    hosts = [WEB, "203.0.113.81"]
    server.nft("table ip line { chain in { type filter hook prerouting priority 0; }; }")
    for host in hosts:
        server.run(f"ip address add {host} dev lo")
        server.nft(f"add rule ip line in ip saddr {providers.public_address(border)} ip daddr {host} "
                   "icmp type echo-request counter")
    phone = providers.start()
    with calling(phone, hosts[0]), calling(phone, hosts[1]):
        wait_for("both to be tried", lambda: "packets 0 " not in server.run("nft list table ip line"), 120)
        server.nft(f"add rule ip line in ip daddr {{ {', '.join([SERVER, *hosts])} }} drop")
        wait_for_state(border, "doubtful")
    holds_for("the line stays in use", lambda: "wan0" in border.run(f"ip route get {WEB}"), 5)


@pytest.mark.long
def test_connections_are_ended_though_the_daemon_restarts_after_its_provider_died(net: Network) -> None:
    providers = Providers(net)
    server, border = providers.server, providers.borders[0]
    server.run(f"ip address add {WEB} dev lo")
    near, far = connect(server, WEB, providers.start())
    with near, far:
        border.stop()
        providers.set_provider(border, False)
        border.start()
        near.send(b"still there?")
        assert select.select([near], [], [], 120)[0]


@pytest.mark.radio  # since the table's size is the machine's
def test_a_border_whose_table_of_connections_is_nearly_full_is_doubted(net: Network) -> None:
    _, border, lamp = district(net)
    online_phone(net, border, lamp)
    wait_for_state(border)
    most = Path("/proc/sys/net/netfilter/nf_conntrack_max")
    sized = most.read_text()
    most.write_text("2")
    wait_for_fault(border, "nearly full")
    wait_for_state(border, "doubtful")
    most.write_text(sized)
    wait_for_state(border)
    assert border.ctl("status")["faults"] == []


def test_a_line_is_doubted_that_died_before_any_far_host_answered_a_ping(net: Network) -> None:
    _, border, lamp = district(net)
    phones = [online_phone(net, border, lamp), net.phone("other", lamp)]
    phones[1].lease()
    with calling(phones[0], WEB), calling(phones[1], "203.0.113.81"):
        wait_for_state(border, "doubtful", 5)
        holds_for("the doubt lasts", lambda: border.ctl("status")["uplink_state"] == "doubtful", 10)


@pytest.mark.long
@pytest.mark.parametrize("family, hosts", [("ip", "203.0.113.8"), ("ip6", "2001:db8:eeee::8")])
def test_a_line_is_lost_only_once_no_server_of_its_connections_answers(
        net: Network, family: str, hosts: str) -> None:
    providers = Providers(net)
    server, border = providers.server, providers.borders[0 if family == "ip" else 2]
    addresses = [hosts + str(each) for each in range(3)]
    ip(server, *[f"address add {each} dev lo" for each in addresses])
    server.nft("table inet line { chain in { type filter hook prerouting priority 0; "
               f"{family} daddr {{ {', '.join(addresses)} }} meta l4proto != tcp drop; }}; }}")
    phone = providers.start()
    connections = [connect(server, each, phone) for each in addresses]
    cut = "add rule inet line in " + f"ip saddr {providers.public_address(border)} " * (family == "ip")

    def is_lost() -> bool:
        return "suppress_prefixlength" in border.run(f"ip -{4 if family == 'ip' else 6} rule")

    server.nft(f"{cut}{family} daddr {{ {addresses[0]}, {addresses[1]} }} drop")
    with calling(phone, addresses[0]):
        holds_for("the line stays in use", lambda: not is_lost(), 8)
        server.nft(cut + (f"ip daddr != {MODEM} drop" if family == "ip" else f"ip6 daddr {addresses[2]} drop"))
        wait_for("the line to be lost", is_lost)
    if family == "ip":
        for end in connect(server, addresses[0], border):
            end.close()
        connections[2][0].send(b"still there?")
        assert select.select([connections[2][0]], [], [], 120)[0]


def test_a_good_line_is_not_lost_with_the_servers_of_closed_connections(net: Network) -> None:
    server, border, lamp = district(net)
    hosts = [WEB, "203.0.113.81"]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    phone = online_phone(net, border, lamp)
    for end in [end for host in hosts for end in connect(server, host, phone)]:
        end.close()
    wait_for("them to close", lambda: not server.run("ss -Ht exclude time-wait exclude listening"))
    ip(server, *[f"address delete {each}/32 dev lo" for each in hosts])
    with calling(phone, WEB):
        wait_for_state(border, "doubtful")
        holds_for("the line stays in use", lambda: "suppress_prefixlength" not in border.run("ip rule"), 12)


@pytest.mark.parametrize("peer, lives", [(WEB, False), ("203.0.113.82", False), ("203.0.113.82", True)],
                         ids=["with-a-server", "with-another-host", "whose-peer-lives"])
def test_a_dead_line_is_lost_though_its_only_phone_has_a_call(net: Network, peer: str, lives: bool) -> None:
    server, border, lamp = district(net)
    hosts = {WEB, "203.0.113.81"}
    ip(server, *[f"address add {each} dev lo" for each in {*hosts, peer}])
    phone = online_phone(net, border, lamp)
    wait_until_it_is_a_far_host(server, phone, WEB)

    def is_lost() -> bool:
        return "suppress_prefixlength" in border.run("ip rule")

    with contextlib.ExitStack() as stack:
        for end in [end for host in hosts for end in connect(server, host, phone)]:
            stack.enter_context(end)
        call = stack.enter_context(contextlib.closing(Call(server, peer, phone)))
        call.far.send(b"hello")
        ip(server, *[f"address delete {each}/32 dev lo" for each in (hosts if lives else {*hosts, peer})])
        stack.enter_context(calling(phone, WEB))
        wait_for_state(border, "doubtful")
        if lives:
            holds_for("the line stays in use", lambda: not is_lost(), 10)
        else:
            wait_for("the line to be lost", is_lost, 15)


def test_a_stream_that_still_comes_in_does_not_prove_a_deaf_provider(net: Network) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    wait_for_state(border)
    with contextlib.closing(Call(server, SERVER, phone)) as stream:
        def speak() -> None:
            stream.far.send(b"sound")

        with repeating(speak, 0.02):
            server.nft("table ip line { chain in { type filter hook prerouting priority 0; drop; }; }")
            with calling(phone, SERVER):
                wait_for_state(border, "doubtful")


def listen(server: Node, port: int) -> socket.socket:
    listener = server.socket()
    listener.bind(("", port))
    listener.listen(4096)
    return listener


@pytest.mark.parametrize("closing", ["tcp dport != 80 drop", "reject with tcp reset"], ids=["page", "reset"])
def test_a_provider_that_answers_in_others_names_is_doubted(net: Network, closing: str) -> None:
    server, border, lamp = district(net)
    hosts = [f"203.0.113.{number}" for number in range(80, 88)]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    phone = online_phone(net, border, lamp)
    wait_until_it_is_a_far_host(server, phone, WEB)
    with listen(server, 443), listen(server, 80), calling(phone, WEB, 80), contextlib.ExitStack() as pages:
        for host in hosts:
            pages.enter_context(calling(phone, host))
        holds_for("the uplink works", lambda: border.ctl("status")["uplink_state"] == "working", 1)
        server.nft("table ip line { chain in { type filter hook input priority 0; ip daddr != 203.0.113.0/24 "
                   f"accept; {closing}; meta l4proto 1 drop; }}; }}")
        wait_for_state(border, "doubtful")
        holds_for("the doubt lasts", lambda: border.ctl("status")["uplink_state"] == "doubtful", 3)
        server.nft("delete table ip line")
        wait_for_state(border)


def test_a_closed_provider_is_doubted_though_it_lets_pings_through(net: Network) -> None:
    server, border, lamp = district(net)
    hosts = [f"203.0.113.{number}" for number in range(80, 88)]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    phone = online_phone(net, border, lamp)
    wait_until_it_is_a_far_host(server, phone, WEB)
    with listen(server, 443), contextlib.ExitStack() as pages:
        for host in hosts:
            pages.enter_context(calling(phone, host))
        holds_for("pages load", lambda: border.ctl("status")["uplink_state"] == "working", 1)
        server.nft("table ip line { chain in { type filter hook input priority 0; meta l4proto 6 drop; }; }")
        wait_for_state(border, "doubtful", 10)
        holds_for("the doubt lasts", lambda: border.ctl("status")["uplink_state"] == "doubtful", 3)
        server.nft("delete table ip line")
        wait_for_state(border, timeout=5)


@pytest.mark.parametrize("outage", ["", "ip daddr 203.0.113.0/24"], ids=["with-its-gateway", "behind-a-modem"])
def test_a_short_outage_is_soon_forgotten_though_no_far_host_answers_pings(net: Network, outage: str) -> None:
    server, border, lamp = district(net)
    hosts = [WEB, "203.0.113.81"]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    server.nft("table ip hosts { chain in { type filter hook input priority 0; "
               "ip daddr 203.0.113.0/24 meta l4proto 1 drop; }; }")
    phones = [online_phone(net, border, lamp), net.phone("other", lamp)]
    phones[1].lease()
    wait_for_state(border)
    with listen(server, 443 if outage else 444):  # with no listener, only the gateway can end the doubt
        server.nft(f"table ip line {{ chain in {{ type filter hook input priority 0; {outage} drop; }}; }}")
        with calling(phones[0], hosts[0]), calling(phones[1], hosts[1]):
            wait_for_state(border, "doubtful")
            holds_for("the doubt lasts", lambda: border.ctl("status")["uplink_state"] == "doubtful", 3)
        server.nft("delete table ip line")
        wait_for_state(border, timeout=5)


def test_servers_that_drop_pings_and_bare_syns_prove_a_good_line(net: Network) -> None:
    server, border, lamp = district(net)
    hosts = [WEB, "203.0.113.81"]
    ip(server, *[f"address add {each} dev lo" for each in hosts])
    server.nft("table ip hosts { chain in { type filter hook input priority 0; ip daddr != 203.0.113.0/24 "
               "accept; meta l4proto 1 drop; tcp flags == syn tcp option maxseg missing drop; }; }")
    phone = online_phone(net, border, lamp)
    with listen(server, 5223), phone.socket() as first, phone.socket() as second:
        for near, host in zip([first, second], hosts):
            near.connect((host, 5223))
        with calling(phone, "203.0.113.99"):
            holds_for("the uplink works", lambda: border.ctl("status")["uplink_state"] == "working", 5)
