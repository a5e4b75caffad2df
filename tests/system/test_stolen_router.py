"""The operator's key, signed orders and `revoke`, as docs/keys.md has them."""

import contextlib
import json
import re
import socket
import socketserver
import threading
import time
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from rig import BUILD, Network, Phone, Router, Transfer, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.switching import SMALL, WIDE, install, restart_after_switch, stage
from rig.waiting import repeating

NUISANCE, VICTIM = "3a:11:0c:5e:72:9d", "3a:11:0c:5e:72:9e"
UNCOPIED = "in force here, but no other router has saved it"


class Operator:
    def __init__(self, desk: Router, name: str = "operator.key") -> None:
        self.desk = desk
        self.secret = desk.folder / name
        setting, value = desk.run(BUILD / "tidemeshctl", "new-operator-key", self.secret).split(" = ")
        self.setting = {setting: json.loads(value)}

    def signs(self, *words: str) -> Any:
        return self.desk.ctl(*words, "--operator-key", str(self.secret))

    def refusal(self, *words: str) -> str:
        return refusal(self.desk, *words, "--operator-key", self.secret)

    def start_and_enrol(self, net: Network, *routers: Router) -> None:
        for router in routers:
            router.settings.update(self.setting)
        net.start(*routers)
        self.enrol(len(routers))

    def enrol(self, count: int, *ids: str) -> None:
        wait_for("the routers' keys",
                 lambda: sum(bool(row["public_key"]) for row in self.desk.ctl("routers")) == count)
        assert sum(line["result"].startswith("enrolled") for line in self.signs("enrol", *ids)) == count
        wait_for("the enrolment", lambda: not any(row["public_key"] for row in self.desk.ctl("routers")))


def refusal(router: Router, *words: str | Path) -> str:
    done = router.attempt(BUILD / "tidemeshctl", *words)
    assert done.returncode != 0, done.stdout
    return done.stderr + done.stdout


def bans(router: Router) -> list[str]:
    return [ban["phone"] for ban in router.ctl("bans")]


def keys_in_use(desk: Router) -> dict[str, Any]:
    return {row["name"]: row["keys"] for row in desk.ctl("routers") if row["state"] == "up"}


@contextlib.contextmanager
def losing_nothing(source: Phone, target: Phone) -> Iterator[None]:
    """A datagram goes every 10 ms, and each must arrive."""
    with source.socket(kind=socket.SOCK_DGRAM) as sender, target.socket(kind=socket.SOCK_DGRAM) as receiver:
        receiver.bind((target.address, 9))
        receiver.settimeout(2)
        arrived = []

        def send_one() -> None:
            sender.sendto(b"x", (target.address, 9))
            try:
                arrived.append(bool(receiver.recv(1)))
            except TimeoutError:
                arrived.append(False)

        with repeating(send_one, 0.01):
            yield
    print(f"{sum(arrived)} of {len(arrived)} datagrams arrived")
    assert arrived and all(arrived)


@pytest.mark.long
def test_revoke_shuts_out_one_router_of_twelve_while_one_is_off_and_three_are_split_away(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server)
    posts = net.line(11)
    thief, off, beyond, bridge = posts[2], posts[4], posts[8:], net.links[7]
    for a, b in [(border, posts[0]), (posts[1], posts[3]), (posts[3], posts[5])]:
        net.link(a, b)
    net.set_rate(2000)
    honest = [router for router in [border, *posts] if router is not thief]
    operator = Operator(border)
    operator.start_and_enrol(net, border, *posts)
    old_key = keys_in_use(border)["border"]
    west, middle, east, far_east = phones = [net.phone(f"p{at}", posts[at]) for at in [0, 7, 8, 10]]
    for phone in phones:
        phone.lease(renew=True)
        phone.wait_to_ping(SERVER)
    off.kill()
    bridge.cut()
    wait_for("the split", lambda: border.number("routers") == 8)

    with (Transfer(server, SERVER, west) as download,
          losing_nothing(west, middle), losing_nothing(east, far_east)):
        began = time.monotonic()
        operator.signs("revoke", thief.name)
        wait_for("the thief to be alone", lambda: not any(each["up"] for each in thief.ctl("neighbours")))
        shut_out = time.monotonic()
        off.start()
        bridge.mend()
        net.settle(*honest)
        print(f"shut out in {shut_out - began:.1f} s; all back in {time.monotonic() - shut_out:.1f} s")
        far_east.wait_to_ping(SERVER)
        for router in [off, *beyond]:
            router.daemon.wait_for_output("old key is no longer accepted")
        download.wait_for_progress("the change of key")

    new_key = keys_in_use(border)["border"]
    assert len(new_key) == 1 and new_key != old_key
    posts[1].reload()
    for router in [thief, posts[3]]:
        router.kill()
        router.start()
    wait_for("one key at all but the thief",
             lambda: keys_in_use(border) == {each.name: new_key for each in honest})
    holds_for("the thief's solitude", lambda: not any(each["up"] for each in thief.ctl("neighbours")), 2)


def district_with_a_wired_lamppost(net: Network) -> tuple[Router, Router, Router]:
    server = add_internet(net)
    border, thief = add_border(net, server), add_border(net, server, "thief", 3)
    post = net.router("post")
    net.link(border, post)
    net.link(post, thief)
    thief.settings["uplink"] = None
    return border, post, thief


def steal_and_make_a_border(net: Network, thief: Router, *others: Router) -> None:
    thief.stop()
    thief.start(operator_key=None, uplink="wan0", uplink_preference=255)
    net.settle(*others, thief)
    wait_for_state(thief)


def test_a_thief_can_neither_ban_nor_unban_nor_become_a_border(net: Network) -> None:
    border, post, thief = district_with_a_wired_lamppost(net)
    operator = Operator(border)
    operator.start_and_enrol(net, border, post, thief)
    operator.signs("ban", NUISANCE, "sent spam")
    wait_for("the ban", lambda: bans(thief) == [NUISANCE])
    assert "add --operator-key" in refusal(thief, "ban", VICTIM)
    assert "not the secret of" in Operator(thief).refusal("unban", NUISANCE)

    steal_and_make_a_border(net, thief, border, post)
    assert UNCOPIED in refusal(thief, "ban", VICTIM)
    assert UNCOPIED in refusal(thief, "unban", NUISANCE)
    wait_for("two refusals", lambda: post.number("records.unsigned") >= 2)
    assert bans(post) == [NUISANCE]
    holds_for("the listed border", lambda: post.ctl("status")["exit_ipv4"]["name"] == "border", 1.5)
    defaults = [route for route in post.ctl("routes") if route["prefix"] == "0.0.0.0/0"]
    assert [route["via"]["name"] for route in defaults] == ["to-border"]
    operator.signs("unban", NUISANCE)
    wait_for("the unban", lambda: not bans(post))


@contextlib.contextmanager
def relaying(desk: Router, path: Path, change: Callable[[bytes], bytes]) -> Iterator[None]:
    """A control socket that passes each request to the desk's, and changes the answer."""
    class Relay(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as daemon:
                daemon.connect(f"/proc/{desk.pid}/root/run/tidemesh/control")
                daemon.sendall(self.rfile.readline())
                daemon.shutdown(socket.SHUT_WR)
                self.wfile.write(change(daemon.makefile("rb").read()))

    with socketserver.UnixStreamServer(str(path), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_no_ban_is_signed_under_the_name_of_another_phones(net: Network) -> None:
    desk, _ = net.line(2)
    operator, path = Operator(desk), desk.folder / "relay"
    operator.start_and_enrol(net, desk)
    drafts = []

    def draft_as_the_first(answer: bytes) -> bytes:
        if not (found := re.search(rb'"drafts":\["(\w+)"', answer)):
            return answer
        drafts.append(found[1])
        first, second = (each.replace(":", "").encode() for each in (NUISANCE, VICTIM))
        return answer.replace(found[1], drafts[0].replace(first, second)) if drafts[1:] else answer

    with relaying(desk, path, draft_as_the_first):
        for phone in [NUISANCE, VICTIM]:
            operator.signs("-s", str(path), "ban", phone)
    assert len(drafts) == 2 and bans(desk) == [NUISANCE, VICTIM]
    operator.signs("unban", VICTIM)
    assert bans(desk) == [NUISANCE]


@pytest.mark.parametrize("apart", [False, True])
def test_a_snapshot_of_the_operators_machine_undoes_no_ban(net: Network, apart: bool) -> None:
    near, far = routers = net.line(2)
    operator = Operator(near)
    operator.start_and_enrol(net, *routers)
    phones = [f"02:00:00:00:99:0{number}" for number in range(3)]
    operator.signs("ban", phones[0])
    near.run("sh", "-c", "mkdir snapshot; cp -p /run/tidemeshctl-* snapshot")
    if apart:
        net.links[0].cut()
    operator.signs("ban", phones[1])
    operator.desk = far if apart else near
    operator.desk.run("cp", "-pr", f"{near.folder}/snapshot/.", "/run")
    operator.signs("ban", phones[2])
    net.links[0].mend()
    wait_for("all three bans", lambda: bans(near) == phones)


def test_the_names_of_signed_bans_are_joined_once_they_are_lifted(net: Network) -> None:
    desk, _ = net.line(2)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk)
    sizes = []
    for _ in range(64):
        operator.signs("ban", NUISANCE)
        operator.signs("unban", NUISANCE)
        sizes.append((desk.folder / "state/notices").stat().st_size)
    assert sizes[-1] - sizes[0] < 800


def test_revoke_undoes_what_the_thief_did_under_a_members_id(net: Network) -> None:
    portal, desk, thief = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    stolen_id, portals_id = (each.ctl("status")["id"][:6] for each in (thief, portal))

    def admitted(router: Router) -> list[str]:
        return [each["phone"] for each in router.ctl("admissions")]

    portal.ctl("admit", VICTIM)
    wait_for("the admission", lambda: admitted(desk) == [VICTIM])
    for router in [portal, thief]:
        router.stop()
    wait_for("the desk to be alone", lambda: desk.number("routers") == 1)
    thief.run("find state -mindepth 1 -delete")
    thief.write("state/identity", f"02:00:00:{bytes.fromhex(portals_id).hex(':')}\n")
    net.start(thief)
    wait_for("the thief's catch-up", lambda: admitted(thief) == [VICTIM])
    assert thief.ctl("status")["id"][:6] == portals_id
    thief.ctl("unadmit", VICTIM)
    thief.ctl("admit", NUISANCE, "300d")
    wait_for("its orders", lambda: admitted(desk) == [NUISANCE])
    thief.stop()
    net.start(portal)
    wait_for("them at their supposed giver", lambda: admitted(portal) == [NUISANCE])
    portal.stop()
    net.start(portal)
    operator.signs("revoke", "--force", stolen_id)
    wait_for("their undoing", lambda: admitted(desk) == admitted(portal) == [VICTIM], 30)


def test_enrol_signs_the_bans_from_before_the_operators_key(net: Network) -> None:
    first, second, newcomer = net.line(3)
    net.start(first, second)
    first.ctl("ban", NUISANCE)
    operator = Operator(first)
    assert "no operator_key" in operator.refusal("enrol")
    for router in [first, second]:
        router.reload(**operator.setting)
        router.daemon.wait_for_output("reloaded")
    assert "no router is enrolled" in operator.refusal("revoke", second.name)
    operator.enrol(2)
    newcomer.start(**operator.setting)
    net.settle(first, second, newcomer)
    wait_for("the old ban", lambda: bans(newcomer) == [NUISANCE])
    assert "would be shut out too" in operator.refusal("revoke", second.name)
    assert "no router has" in operator.refusal("revoke", "nobody")


def test_the_first_enrol_refuses_to_leave_out_a_border_that_is_up(net: Network) -> None:
    border, desk = add_border(net, add_internet(net)), net.router("desk")
    net.link(border, desk)
    operator = Operator(desk)
    desk.settings.update(operator.setting)
    net.start(border, desk)
    assert "border may be a border, and it has no operator_key" in operator.refusal("enrol")
    assert not any(row["enrolled"] for row in desk.ctl("routers"))


def test_a_recovered_router_returns_with_an_empty_disk_and_the_new_key(net: Network) -> None:
    desk, stolen = net.line(2)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, stolen)
    stolen.stop()
    stolen_id = operator.signs("revoke", stolen.name)[0]["id"]
    desk.stop()
    desk.start()
    stolen.run("find", stolen.folder / "state", "-mindepth", "1", "-delete")
    stolen.write("key", desk.run("awk", '$1 == "district" { print $2 }', desk.folder / "state/keys"))
    stolen.start()
    net.settle(desk, stolen)
    wait_for("its new key", lambda: any(row["public_key"] for row in desk.ctl("routers")))
    assert "enrol it by its id" in operator.refusal("enrol")
    operator.enrol(1, stolen_id)
    assert desk.ctl("status")["faults"] == stolen.ctl("status")["faults"] == []


def test_a_signed_switch_reaches_a_router_that_was_off(net: Network) -> None:
    first, second, off = routers = net.line(3, pool=SMALL)
    for router in routers:
        install(router)
    operator = Operator(first)
    operator.start_and_enrol(net, *routers)
    stage("wider", *routers, pool=WIDE)
    off.stop()
    wait_for("its loss", lambda: first.number("routers") == 2)
    assert "add --operator-key" in refusal(first, "switch", "wider")
    assert operator.signs("switch", "wider")["switching"] == 2
    restart_after_switch(first, second)
    off.start()
    restart_after_switch(off)
    net.settle(*routers)
    assert off.ctl("status")["pool"] == WIDE


def test_the_operators_secret_is_private_and_never_replaced(net: Network) -> None:
    operator = Operator(net.router("desk"))
    secret = operator.secret.read_text()
    assert operator.secret.stat().st_mode & 0o777 == 0o600
    assert "File exists" in refusal(operator.desk, "new-operator-key", operator.secret)
    assert operator.secret.read_text() == secret
    operator.secret = operator.desk.folder / "key"
    assert "is not a file that" in operator.refusal("enrol")
