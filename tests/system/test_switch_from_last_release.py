"""From 0.5.1 or 0.6.0 to this release by one switch, as docs/upgrades.md describes it, with their programs."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Iterator

import pytest

from rig import BUILD, Network, Phone, Router, Transfer, holds_for, wait_for
from rig.border import SERVER, SERVER6
from rig.providers import Call, Providers, connect
from rig.switching import HELD, crash, restart_after_switch, running, start_as_it_is, tidemeshd
from rig.updating import FAST, UPDATED, Desk, progress, supervised, wait_for_steps
from rig.waiting import repeating
from saved_state import history, listed
from test_babel_interop import routes_via_neighbour, start_babeld

EARLIER = {"0.5.1": BUILD / "last-release", "0.6.0": BUILD / "release-0.6.0"}
NEW = BUILD
PEST, FORGIVEN, LATER_PEST = (f"02:00:00:00:99:0{number}" for number in range(1, 4))
LINK_KBPS, LONGEST_SILENCE_S = 10_000, 5
PORTAL = 'portal_page = "http://10.99.0.1/"\n'


@pytest.fixture(params=EARLIER.values(), ids=list(EARLIER))
def old(request: pytest.FixtureRequest) -> Path:
    if not (request.param / "tidemeshd").exists():
        pytest.skip("tests/last-release has not built it")
    return Path(request.param)


def install(release: Path, router: Router) -> None:
    router.program = [router.folder / "tidemeshd"]
    # The upgrade's step for a district with no operator's key.
    unsigned = release != EARLIER["0.5.1"] and not router.settings.get("operator_key")
    router.settings["unsigned_orders"] = unsigned or None
    shutil.copy(release / "tidemeshd", router.folder / "fresh")
    os.rename(router.folder / "fresh", router.folder / "tidemeshd")


def stage(release: Path, label: str, *routers: Router, **change: object) -> None:
    for router in routers:
        assert tidemeshd(router, "--hold") == ""
        install(release, router)
        router.configure(**change)
        assert tidemeshd(router, "--stage", label) == ""


def versions(*routers: Router) -> set[str]:
    return {router.ctl("status")["version"] for router in routers}


def version_of(release: Path) -> str:
    return subprocess.check_output([release / "tidemeshd", "--version"], text=True).split()[1]


def give(giver: Router, desk: Desk, label: str, release: Path, tool: Path, settings: str = "") -> None:
    """A bundle of that release's daemon, made by that tool."""
    subprocess.run(["strip", "-o", desk.program, release / "tidemeshd"], check=True)
    giver.run(tool / "tidemeshctl", "bundle", f"{label}.bundle", desk.program, "--trial", 5, "--settings",
              giver.write("changes.toml", settings), "--operator-key", desk.folder / "secret")
    (version,) = versions(giver)
    giver.run(EARLIER.get(version, NEW) / "tidemeshctl", "update", f"{label}.bundle")


@contextlib.contextmanager
def going_on(call: Call, silences: list[float], may_move: bool = False) -> Iterator[None]:
    """Notes its longest silence. Only lost datagrams count, so a test that is itself late sees none."""
    sent_at: dict[int, float] = {}

    def step() -> None:
        sent_at[call.sent] = time.monotonic()
        call.step()

    with contextlib.closing(call), repeating(step, 0.02):
        call.wait_for_progress("its start")
        with call.may_move() if may_move else contextlib.nullcontext():
            yield
            if may_move:
                call.wait_to_go_back("the switch")
        call.wait_for_progress("the switch")
    answered = sorted(call.answered & sent_at.keys())
    longest = max((sent_at[b] - sent_at[a] for a, b in zip(answered, answered[1:]) if b > a + 1), default=0)
    print(f"a call by {call.client_seen_as} was silent for {longest:.2f} s")
    silences.append(longest)


def passes(sender: socket.socket, receiver: socket.socket) -> bool:
    sender.send(b"?")
    return receiver.recv(1) == b"?"


class District:
    """Three borders with NAT and three lampposts on an old release, enrolled, with a phone at each lamppost."""

    def __init__(self, net: Network, desk: Desk, old: Path, link_kbps: int = LINK_KBPS) -> None:
        self.net, self.desk = net, desk
        self.providers = Providers(net, operator_key=desk.key, link_kbps=link_kbps)
        self.routers, self.lamps = self.providers.routers, self.providers.lamps
        self.keeper = self.providers.borders[0]
        self.keeper.settings["history_days"] = 7
        for router in self.routers:
            install(old, router)
        self.phones = [self.providers.start(), *(net.phone(f"at-{lamp.name}", lamp) for lamp in self.lamps[1:])]
        self.leases = {phone.address or phone.lease(renew=True): phone.mac for phone in self.phones}
        wait_for("the keys", lambda: all(row["public_key"] for row in self.keeper.ctl("routers")))
        for words in [["enrol"], ["ban", PEST, "spam"], ["ban", FORGIVEN], ["unban", FORGIVEN],
                      *(["admit", phone.mac] for phone in self.phones)]:
            self.order(old, *words)
        self.bans = {PEST: "spam"}
        self.silences: list[float] = []
        self.calls_may_move = False
        self.ids = {row["name"]: row["id"] for row in self.keeper.ctl("routers")}
        self.certain, self.first_moment = dict(self.leases), self.wait_for_history()
        self.last_moment = self.first_moment

    def wait_for_history(self) -> str:
        wait_for("the history", lambda: history(self.keeper, self.leases) == self.leases)
        return datetime.now(timezone.utc).isoformat()

    def order(self, tool: Path, *words: str) -> None:
        self.keeper.run(tool / "tidemeshctl", *words, "--operator-key", self.desk.folder / "secret")

    def stage(self, release: Path, label: str, **change: object) -> None:
        stage(release, label, *self.routers, **change)
        wait_for("all to be ready", lambda: all(row["staged"] == label for row in self.keeper.ctl("routers")))

    def switch(self, tool: Path, label: str) -> None:
        self.order(tool, "switch", label)
        restart_after_switch(*self.routers)

    def use(self) -> None:
        """Leaves a lease, an admission and a ban that this release has written."""
        newcomer = self.net.phone("newcomer", self.lamps[1])
        self.leases[newcomer.lease(renew=True)] = newcomer.mac
        self.order(NEW, "admit", newcomer.mac)
        self.order(NEW, "ban", LATER_PEST)
        self.bans[LATER_PEST] = ""
        self.last_moment = self.wait_for_history()

    @contextlib.contextmanager
    def connections(self, phone: Phone, border: Router) -> Iterator[None]:
        """Calls and idle connections, which begin by that border and must outlast the block."""
        server = self.providers.server
        self.providers.wait_for_exit(phone, border)
        phone.address6()
        phone.wait_to_ping(SERVER6)
        with contextlib.ExitStack() as stack:
            idle = [[stack.enter_context(end) for end in connect(server, address, phone)]
                    for address in [SERVER, SERVER, SERVER6, SERVER6]]
            assert all(passes(near, far) and passes(far, near) for near, far in idle)
            for address in [SERVER, SERVER6]:
                call = Call(server, address, phone, insists=True)
                stack.enter_context(going_on(call, self.silences, self.calls_may_move and address == SERVER))
            yield
            # On half of the idle ones the server speaks first.
            for (near, far), way in zip(idle, [1, -1, 1, -1]):
                first, second = [near, far][::way]
                assert passes(first, second) and passes(second, first)

    @contextlib.contextmanager
    def traffic(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for phone, border in zip(self.phones, self.providers.borders):
                stack.enter_context(self.connections(phone, border))
            near, far, _ = self.phones
            stack.enter_context(going_on(Call(near, near.address, far, insists=True), self.silences))
            downloads = [stack.enter_context(Transfer(self.providers.server, address, phone))
                         for phone in self.phones for address in [SERVER, SERVER6]]
            yield
            for download in downloads:
                download.wait_for_progress("the switch")

    def check(self, release: Path) -> None:
        self.net.settle(*self.routers)
        assert versions(*self.routers) == {version_of(release)}
        for router in self.routers:
            holders = {row["address"]: row["phone"] for row in router.ctl("leases") if row["holder"]}
            assert holders == self.leases
            assert {ban["phone"]: ban["note"] for ban in router.ctl("bans")} == self.bans
            assert {row["phone"] for row in router.ctl("admissions")} == set(self.leases.values())
            assert not re.search("damaged|later release", router.daemon.output())
            wait_for(f"{router.name} to list no fault", lambda: not router.ctl("status")["faults"])
        assert {row["name"]: row["id"] for row in self.keeper.ctl("routers") if row["enrolled"]} == self.ids
        assert history(self.keeper, self.certain, self.first_moment) == self.certain
        # A crash leaves the last seconds before it uncertain.
        for address, mac in self.leases.items():
            assert any(lease["phone"] == mac and lease["from"] < self.last_moment
                       for lease in listed(self.keeper, "history", address, self.last_moment)["leases"])


@pytest.mark.long
@pytest.mark.alone
def test_a_switch_loses_no_lease_order_history_or_connection(net: Network, desk: Desk, old: Path) -> None:
    district = District(net, desk, old, FAST)
    with supervised(district.routers):
        give(district.keeper, desk, "portal", old, old, f"{PORTAL}link_kbps = {LINK_KBPS}")
        wait_for_steps(district.keeper, "portal", installed=6)
    district.stage(NEW, "next")
    with district.traffic():
        # Two phones' connections now leave by another border than new ones would.
        for number in [0, 1]:
            district.phones[number].roam(district.lamps[number + 1])
            district.providers.wait_for_exit(district.phones[number], district.providers.borders[number + 1])
        district.switch(NEW, "next")
        district.check(NEW)
        for number in [1, 2]:
            district.phones[number].roam(district.lamps[0])
            district.providers.wait_for_exit(district.phones[number], district.providers.borders[0])
    assert max(district.silences) < LONGEST_SILENCE_S
    for router in district.routers:
        assert router.ctl("captive", FORGIVEN)["captive"]
        assert not router.ctl("captive", district.phones[0].mac)["captive"]
    assert net.phone("newcomer", district.lamps[0]).lease() not in district.leases


@pytest.mark.long
@pytest.mark.parametrize("failure", ["no-start", "crashes"])
def test_a_failed_trial_goes_back_and_loses_nothing(net: Network, desk: Desk, old: Path, failure: str) -> None:
    district = District(net, desk, old)
    # The held copies start afresh, and those of 0.6.0 then send a call by the first border that is back.
    district.calls_may_move = old == EARLIER["0.6.0"]
    district.stage(NEW, "next", metrics_listen="127.0.0.1:9100")
    with district.traffic(), contextlib.ExitStack() as squatters:
        for router in district.routers * (failure == "no-start"):
            with router.inside():
                squatters.enter_context(socket.create_server(("127.0.0.1", 9100)))
        district.switch(old, "next")
        if failure == "crashes":
            district.check(NEW)
            district.use()
            for router in district.routers * 5:
                router.daemon.wait_for_output("started as")
                crash(router)
        restart_after_switch(*district.routers)
        district.check(old)
    assert {running(router)[1] for router in district.routers} == {HELD}


@pytest.mark.long
@pytest.mark.alone
def test_a_second_switch_goes_back_with_what_this_release_saved(net: Network, desk: Desk, old: Path) -> None:
    district = District(net, desk, old)
    district.stage(NEW, "next")
    district.switch(NEW, "next")
    district.check(NEW)
    district.use()
    for router in district.routers:
        wait_for("the end of its trial", lambda: not router.ctl("status")["switch_on_trial"], 90)
    district.stage(old, "back")
    with district.traffic():
        district.switch(NEW, "back")
        district.check(old)
    assert max(district.silences) < LONGEST_SILENCE_S


@pytest.mark.parametrize("signed", [True, False])
def test_routers_that_were_off_follow_the_switch(net: Network, desk: Desk, old: Path, signed: bool) -> None:
    routers = net.line(5, operator_key=desk.key if signed else None)
    *district, near, far = routers
    signature = ["--operator-key", str(desk.folder / "secret")] * signed
    for router in routers:
        install(old, router)
    net.start(*routers)
    first, islander = net.phone("first", district[0]), net.phone("islander", far)
    for phone in [first, islander]:
        phone.lease()
    if signed:
        wait_for("the keys", lambda: all(row["public_key"] for row in near.ctl("routers")))
        near.run(old / "tidemeshctl", "enrol", *signature)
    stage(NEW, "next", *routers)
    wait_for("all to be ready", lambda: all(row["staged"] for row in district[0].ctl("routers")))
    for router in [near, far]:
        router.kill()
    wait_for("their loss", lambda: [row["state"] for row in district[0].ctl("routers")].count("up") == 3)
    district[0].ctl("switch", "next", *signature)
    restart_after_switch(*district)
    net.settle(*district)
    for router in [near, far]:
        start_as_it_is(router)
    with supervised([near, far]):
        wait_for("them to follow", lambda: district[0].number("routers") == 5, 60)
    net.settle(*routers)
    assert versions(*routers) == {version_of(NEW)}
    islander.wait_to_ping(first.address)


def test_the_two_releases_stay_apart_and_both_work_with_babeld(net: Network, old: Path) -> None:
    routers = earlier, later = net.line(2, routes="plain")
    install(old, earlier)
    for number, router in enumerate(routers):
        stock = net.node(f"stock{number}")
        net.link(router, stock)
        stock.run(f"ip address add 192.0.2.{number}/32 dev lo")
        start_babeld(stock, [f"to-{router.name}"])
        router.start()
    for router in routers:
        router.daemon.wait_for_output("another wire format")
    for number, router in enumerate(routers):
        router.wait_ready()
        phone = net.phone(f"phone{number}", router)
        phone.lease()
        phone.wait_to_ping(f"192.0.2.{number}")

    def is_alone(router: Router, stranger: str) -> bool:
        return (router.number("routers") == len(router.ctl("leases")) == 1
                and stranger not in routes_via_neighbour(router))

    holds_for("each is alone", lambda: is_alone(earlier, "192.0.2.1/32") and is_alone(later, "192.0.2.0/32"), 3)
    for router in routers:
        counters = router.ctl("status")["counters"]
        assert not [name for name in counters if re.search("malformed|unknown", name) and counters[name]]


@pytest.mark.parametrize("way", ["onward-by-old-tool", "onward", "back"])
def test_a_bundle_of_the_other_release_is_refused_with_the_reason(net: Network, desk: Desk, old: Path,
                                                                  way: str) -> None:
    installed, bundled = (NEW, old) if way == "back" else (old, NEW)
    tool = old if way == "onward-by-old-tool" else NEW
    lead, _ = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    for router in routers:
        install(installed, router)
    net.start(*routers)
    give(lead, desk, "mistake", bundled, tool, PORTAL)
    (trouble,) = wait_for("the refusal", lambda: list(progress(lead).get("troubles", [])))
    assert "needs a switch" in trouble["reason"]
    holds_for("both run on", lambda: all(router.daemon.running() for router in routers), 3)
    assert not lead.ctl("captive", PEST)["captive"]

    stage(bundled, "proper", *routers)
    wait_for("both to be ready", lambda: all(row["staged"] for row in lead.ctl("routers")))
    lead.ctl("switch", "proper", "--operator-key", str(desk.folder / "secret"))
    restart_after_switch(*routers)
    net.settle(*routers)
    assert versions(*routers) == {version_of(bundled)}


def test_no_switch_is_staged_from_a_release_before_0_5_1(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    assert tidemeshd(router, "--hold") == ""
    router.write(HELD, "#!/bin/sh\necho tidemeshd 0.5.0\n", 0o700)
    assert "held on tidemeshd 0.5.0; bring the district to tidemeshd 0.5.1" in tidemeshd(router, "--stage", "a")
    assert router.ctl("status")["staged"] is None


def test_an_updates_program_refuses_a_launcher_before_0_5_1(net: Network) -> None:
    """Such a launcher runs the program in the slot, and tells it nothing."""
    router, _ = net.line(2)
    (router.folder / UPDATED).parent.mkdir(parents=True)
    router.program = [shutil.copy(NEW / "tidemeshd", router.folder / UPDATED)]
    router.start()
    assert router.daemon.wait() != 0 and "needs the package of 0.5.1 or later" in router.daemon.output()
