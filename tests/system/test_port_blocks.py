"""Blocks of public ports, and `history ADDRESS:PORT TIME`."""

import contextlib
import datetime
import json
from typing import Any

import pytest

from rig import Network, Phone, Router, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.updating import CTL, begin_another_boot
from test_border_firewall import on_both_kernels
from test_public_ports import bound, public_end

FIRST_SHARED, BLOCK, BLOCKS = 32768, 64, 496


class District:
    def __init__(self, net: Network, phones: int = 2) -> None:
        self.server = add_internet(net)
        self.border = add_border(net, self.server, port_blocks=True, history_days=1)
        self.lamp = net.router("lamp")
        self.link = net.link(self.border, self.lamp)
        net.start(self.border, self.lamp)
        self.phones = [net.phone(f"phone{number}", self.lamp) for number in range(phones)]
        for phone in self.phones:
            phone.lease(renew=True)
            phone.wait_to_ping(SERVER)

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


def now() -> str:
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def ask(router: Router, port: int, when: str) -> Any:
    done = router.attempt(CTL, "--json", "history", f"198.51.100.1:{port}", when)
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
