"""Blocks of public ports, and `history ADDRESS:PORT TIME`."""

import contextlib
import datetime
import json
import socket
from typing import Any

import pytest

from rig import Network, Node, Phone, Router, holds_for, wait_for
from rig.border import SECOND_GATEWAY, SERVER, add_border, add_internet, wait_for_state
from rig.updating import CTL, begin_another_boot
from test_beside_other_settings import add_lan
from test_border_firewall import on_both_kernels
from test_public_ports import bound, public_end

FIRST_SHARED, BLOCK, BLOCKS = 32768, 64, 496
PUBLIC = "198.51.100.1"


class District:
    def __init__(self, net: Network, phones: int = 2, **settings: Any) -> None:
        self.server = add_internet(net)
        self.border = add_border(net, self.server, port_blocks=True, history_days=1, **settings)
        self.lamp = net.router("lamp", **settings)
        self.link = net.link(self.border, self.lamp)
        net.start(self.border, self.lamp)
        files = self.border.folder / "state/ports"
        wait_for("a look", lambda: any(f"{PUBLIC}:0" in each.read_text() for each in files.glob("*")))
        self.phones = [net.phone(f"phone{number}", self.lamp) for number in range(phones)]
        for phone in self.phones:
            phone.lease(renew=True)
            phone.wait_to_ping(SERVER)
        # A border vouches for a lease only from when it heard of it.
        wait_for("the border to have the leases", lambda: len(self.border.ctl("leases")) == phones)

    def datagram(self, phone: Phone) -> int:
        """Its public port."""
        with bound(phone) as near, bound(self.server, SERVER) as far:
            return public_end(near, far)[1]

    def connections(self, phone: Phone, count: int) -> list[int]:
        """The public ports of that many at once, to one server."""
        with contextlib.ExitStack() as ends:
            listener = ends.enter_context(self.server.socket())
            listener.bind((SERVER, 0))
            listener.listen()
            ports = []
            for _ in range(count):
                near = ends.enter_context(phone.socket())
                near.settimeout(30)
                near.connect(listener.getsockname())
                far, (_, port) = listener.accept()
                ends.enter_context(far)
                ports.append(port)
        return ports

    def knock(self, node: Node, own_port: int = 0) -> int:
        """The public port of a connection that is refused, which Linux forgets at once."""
        log = self.server.socket(kind=socket.SOCK_RAW, protocol=socket.IPPROTO_TCP)
        with log, node.socket() as near:
            log.settimeout(30)
            near.settimeout(30)
            near.bind(("", own_port))
            with pytest.raises(ConnectionRefusedError):
                near.connect((SERVER, 23))
            return int.from_bytes(log.recv(99)[20:22], "big")

    def add_own_nat(self, condition: str = "") -> None:
        self.border.nft("table ip own { chain out { type nat hook postrouting priority srcnat; "
                        f'oifname "wan0" {condition} snat to {PUBLIC}; }}; }}')


def now() -> str:
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def ask(router: Router, port: int, when: str, address: str = PUBLIC) -> Any:
    done = router.attempt(CTL, "--json", "history", f"{address}:{port}", when)
    answer = json.loads(done.stdout)
    assert done.returncode == (0 if answer["phone"] else 1)
    return answer


def test_any_router_names_the_phone_behind_a_public_port(net: Network) -> None:
    district = District(net)
    first, second = district.phones
    ports = [district.datagram(first), district.connections(first, 1)[0], district.datagram(second)]
    when = now()
    assert ports[0] // BLOCK == ports[1] // BLOCK != ports[2] // BLOCK and max(ports) < FIRST_SHARED
    assert [ask(district.lamp, port, when)["phone"] for port in ports] == [first.mac, first.mac, second.mac]
    assert f"phone {second.mac}." in district.lamp.run(CTL, "history", f"198.51.100.1:{ports[2]}", when)
    unused = next(port for port in [1024, 2048, 4096] if port // BLOCK not in [p // BLOCK for p in ports])
    assert "recorded no use" in district.lamp.attempt(CTL, "history", f"198.51.100.1:{unused}", when).stdout
    (border,) = ask(district.lamp, ports[0], "2020-01-05T14:03Z")["borders"]
    assert border["state"] == "gap" and not border["users"]
    record = "".join(file.read_text() for file in district.border.folder.glob("state/ports/*"))
    assert first.address in record and SERVER not in record
    for words, cause in [(["192.0.2.1:80"], "needs one time"), (["192.0.2.1:70000", when], "from 1 to 65535")]:
        refused = district.lamp.attempt(CTL, "history", *words)
        assert refused.returncode == 2 and cause in refused.stderr


def test_more_connections_than_a_block_has_take_shared_ports_which_prove_nothing(net: Network) -> None:
    district = District(net, 1)
    (phone,) = district.phones
    ports = district.connections(phone, 3 * BLOCK)
    assert ports[0] < FIRST_SHARED <= ports[-1]
    answer = ask(district.lamp, ports[-1], now())
    assert answer["phone"] is None
    assert [user["address"] for user in answer["borders"][0]["users"]] == [phone.address]


def test_blocks_need_no_daemon_and_a_time_with_none_names_nobody(net: Network) -> None:
    district = District(net)
    first, second = district.phones
    port = district.datagram(first)
    district.border.kill()
    others, unseen = district.datagram(second), now()
    assert port // BLOCK != others // BLOCK and others < FIRST_SHARED
    district.border.start()
    net.settle(district.border, district.lamp)
    wait_for_state(district.border)
    assert district.datagram(first) // BLOCK == port // BLOCK
    answer = ask(district.lamp, others, unseen)
    assert answer["phone"] is None and answer["borders"][0]["state"] == "gap"


def test_the_record_outlasts_a_split_and_a_power_cut_that_tears_it(net: Network) -> None:
    district = District(net)
    border, (first, second) = district.border, district.phones
    port, when = district.datagram(first), now()
    assert ask(district.lamp, port, when)["phone"] == first.mac
    district.link.cut()
    wait_for("the split", lambda: district.lamp.number("routers") == 1)
    answer = ask(district.lamp, port, when)
    assert answer["phone"] is None and answer["unheard"] == 1
    border.kill()
    begin_another_boot(border)
    border.run("nft delete table inet tidemesh_ports")
    (file,) = border.folder.glob("state/ports/*")
    with file.open("a") as torn:
        torn.write(f"{when} +198.51.100.1:{port - port % BLOCK} {second.address}\n{now()} =00000000\n\0\0\0")
    district.link.mend()
    border.start()
    net.settle(border, district.lamp)
    assert ask(district.lamp, port, when)["phone"] == first.mac
    second.wait_to_ping(SERVER)
    assert district.datagram(second) < FIRST_SHARED


def test_a_block_that_two_phones_have_used_names_neither(net: Network) -> None:
    district = District(net)
    first, second = district.phones
    port = district.datagram(first)
    number = (port - 1024) // BLOCK + 1
    district.border.run("nft", f"add element inet tidemesh_ports owners {{ {second.address} : 0:{number:x} }}")
    assert district.datagram(second) // BLOCK == port // BLOCK
    answer = ask(district.lamp, port, now())
    assert answer["phone"] is None and len(answer["borders"][0]["users"]) == 2


def neighbour_of(port: int) -> int:
    """Another in the same block."""
    return port ^ 1


def test_behind_a_nat_of_the_operators_nobody_is_named(net: Network) -> None:
    district = District(net)
    bystander, culprit = district.phones
    district.add_own_nat()
    with bystander.socket(kind=socket.SOCK_DGRAM) as near, bound(district.server, SERVER) as far:
        near.bind(("", 4001))
        assert public_end(near, far)[1] == district.knock(culprit, 4001) == 4001
    when = now()
    for port in [4001, neighbour_of(4001)]:
        assert ask(district.lamp, port, when)["phone"] is None
    assert f"{bystander.address}  " in district.lamp.attempt(CTL, "history", f"{PUBLIC}:4001", when).stdout


@pytest.mark.parametrize("who", ["the border", "a phone behind another NAT", "a host on a LAN"])
def test_a_refused_connection_of_anothers_is_not_put_down_to_the_blocks_owner(net: Network, who: str) -> None:
    district = District(net)
    owner, other = district.phones
    knocker: Node = district.border
    if who == "a phone behind another NAT":
        knocker = other
        district.add_own_nat(f"ip saddr {other.address}")
    elif who == "a host on a LAN":
        knocker = add_lan(net, district.border)
        district.border.run("sysctl net.ipv4.conf.lan0.forwarding=1")
        district.add_own_nat('iifname "lan0"')
    port = district.datagram(owner)
    assert district.knock(knocker, neighbour_of(port)) == neighbour_of(port)
    when = now()
    assert [ask(district.lamp, each, when)["phone"] for each in [neighbour_of(port), port]] == [None, owner.mac]


def test_a_blocks_last_holder_is_not_named_for_the_next_ones_refused_connection(net: Network) -> None:
    district = District(net)
    last, following = district.phones
    port = district.datagram(last)
    district.border.nft(f"""delete element inet tidemesh_ports owners {{ {last.address} }}
        add element inet tidemesh_ports owners {{ {following.address} : 0:{(port - 1024) // BLOCK + 1:x} }}""")
    knocked = district.knock(following)
    assert knocked // BLOCK == port // BLOCK
    assert ask(district.lamp, knocked, now())["phone"] in [None, following.mac]


def test_a_border_names_nobody_for_an_address_that_has_floated_away(net: Network) -> None:
    district = District(net, 1)
    (phone,) = district.phones
    port, before = district.datagram(phone), now()
    assert ask(district.lamp, port, before)["phone"] == phone.mac
    district.border.run("ip -4 address flush dev wan0")
    assert ask(district.lamp, port, now())["phone"] is None
    assert ask(district.lamp, port, before)["phone"] == phone.mac


@pytest.mark.parametrize("loss", ["the blocks move", "the table is flushed"])
def test_a_block_proves_nothing_of_a_time_when_its_ports_were_not_watched(net: Network, loss: str) -> None:
    district = District(net, 1)
    border, (phone,) = district.border, district.phones
    port = district.datagram(phone)
    owner = f"add element inet tidemesh_ports owners {{ {phone.address} : 0:{(port - 1024) // BLOCK + 1:x} }}"
    assert ask(district.lamp, port, now())["phone"] == phone.mac
    address = PUBLIC
    with border.paused() if loss == "the table is flushed" else contextlib.nullcontext():
        if loss == "the blocks move":
            border.run(f"ip address add {(address := '198.51.100.77')} dev wan0")
            (file,) = border.folder.glob("state/ports/*")
            seals = file.read_text().count("=")
            wait_for("two looks", lambda: file.read_text().count("=") > seals + 1)
        with border.socket() as near, pytest.raises(ConnectionRefusedError):
            near.bind((address, port))
            near.connect((SERVER, 23))
        when = now()
        if loss == "the table is flushed":
            border.run("nft delete table inet tidemesh_ports")
    if loss == "the blocks move":
        for peer in [SERVER, SECOND_GATEWAY]:
            border.run(f"ip address delete {PUBLIC} peer {peer} dev wan0")
    wait_for("blocks", lambda: address in border.attempt("nft list set inet tidemesh_ports address").stdout)
    border.nft(owner)
    assert ask(district.lamp, port, when, address)["phone"] is None


def test_a_gap_in_the_record_of_leases_names_nobody(net: Network) -> None:
    district = District(net, 1)
    border, (phone,) = district.border, district.phones
    assert border.ctl("history", phone.address)["leases"]
    (file,) = border.folder.glob("state/history/*")
    written = file.read_bytes()
    port, when = district.datagram(phone), now()
    assert ask(district.lamp, port, when)["phone"] == phone.mac
    border.kill()
    file.write_bytes(written)  # as if the kill had come before its next write
    border.start()
    net.settle(border, district.lamp)
    answer = ask(district.lamp, port, when)
    assert answer["phone"] is None and answer["borders"][0]["users"][0]["address"] == phone.address


def test_a_lampposts_own_packets_take_shared_ports(net: Network) -> None:
    district = District(net, 0)
    wait_for("its way out", lambda: district.lamp.pings(SERVER))
    assert district.knock(district.lamp, 4001) >= FIRST_SHARED


def test_blocks_outlast_a_blink_of_the_uplink(net: Network) -> None:
    district = District(net, 3)
    blocks = [district.datagram(phone) // BLOCK for phone in district.phones]
    district.border.run("ip -4 address flush dev wan0")
    wait_for("the border to notice", lambda: PUBLIC not in district.border.run("nft list ruleset"))
    district.border.run("ip -batch -", stdin=f"address add {PUBLIC} peer {SERVER} dev wan0\n"
                        f"route add default via {SERVER}\n")
    wait_for("blocks", lambda: PUBLIC in district.border.attempt("nft list table inet tidemesh_ports").stdout)
    for phone in district.phones:
        phone.wait_to_ping(SERVER)
    assert [district.datagram(phone) // BLOCK for phone in district.phones] == blocks


def test_a_phone_that_calls_many_hosts_takes_no_ports_from_another(net: Network) -> None:
    district = District(net, link_kbps=1_000_000)
    sharer, visitor = district.phones
    with bound(sharer) as end:
        for number in range(68_000):
            end.sendto(b"", (socket.inet_ntoa((11 << 24 | number).to_bytes(4, "big")), 6881))
            if number % 200 == 0:
                district.datagram(sharer)  # so that no queue overflows
    ports = district.connections(visitor, 2 * BLOCK)
    assert ports[0] < FIRST_SHARED <= ports[-1]


def test_a_busy_host_moves_no_call_out_of_its_block(net: Network) -> None:
    district = District(net, 1)
    (phone,) = district.phones
    ports = district.connections(phone, BLOCK)
    assert ports[-1] >= FIRST_SHARED and district.datagram(phone) // BLOCK == ports[0] // BLOCK


def test_phones_that_have_blocks_and_use_only_shared_ports_are_no_fault(net: Network) -> None:
    district = District(net, 3)
    for phone in district.phones:
        while district.knock(phone) < FIRST_SHARED:
            pass
        wait_for("a shared port", lambda: district.connections(phone, 1)[0] >= FIRST_SHARED)
    holds_for("no fault", lambda: not district.border.ctl("status")["faults"], 5)


def test_a_border_that_runs_out_of_blocks_says_so_and_serves_on(net: Network) -> None:
    district = District(net, 3)
    blocks = ", ".join(f"0:{number:x}" for number in range(1, BLOCKS + 1))
    district.border.run("nft", f"add element inet tidemesh_ports taken {{ {blocks} }}")
    assert all(district.datagram(phone) >= FIRST_SHARED for phone in district.phones)
    wait_for("the fault", lambda: "only shared ports" in str(district.border.ctl("status")["faults"]))


@pytest.mark.long
def test_a_connection_that_has_long_been_idle_holds_no_port(net: Network) -> None:
    district = District(net, 1)
    (phone,) = district.phones
    with district.server.socket() as listener, phone.socket() as near:
        listener.bind((SERVER, 0))
        listener.listen()
        near.connect(listener.getsockname())
        far, (_, port) = listener.accept()
        (file,) = district.border.folder.glob("state/ports/*")
        name = f"198.51.100.1:{port - port % BLOCK} {phone.address}"
        with far:
            wait_for("its use", lambda: f"+{name}" in file.read_text())
            wait_for("the end of it", lambda: f"-{name}" in file.read_text(), 120)
            near.send(b"awake")
            wait_for("its next use", lambda: file.read_text().count(f"+{name}") == 2)


@on_both_kernels
def test_blocks_are_dealt_after_a_saved_ruleset_is_loaded_and_after_a_flush(net: Network, kernel: str) -> None:
    district = District(net)
    border, (first, second) = district.border, district.phones
    port = district.datagram(first)
    border.run("nft -f -", stdin="flush ruleset\n" + border.run("nft list ruleset"))
    assert district.datagram(first) // BLOCK == port // BLOCK
    border.run("nft flush ruleset")
    wait_for("the table", lambda: border.attempt("nft list table inet tidemesh_ports").returncode == 0)
    port = district.datagram(second)
    assert port < FIRST_SHARED
    (answer,) = ask(district.lamp, port, now())["borders"]
    assert second.address in [user["address"] for user in answer["users"]]
