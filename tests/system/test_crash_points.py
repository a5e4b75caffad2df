"""A router is killed, or loses power, at each change that an update, a switch or a restore makes on disk."""

import json
from pathlib import Path
from typing import Any, Iterator

import pytest

from rig import Network, Router, wait_for
from rig.crashes import KILL, MISHAPS, Disk
from rig.state import Kept, kept_by, use
from rig.switching import SMALL, WIDE, restart_after_switch, start_as_it_is, tidemeshd
from rig.updating import CTL, Desk, begin_another_boot, progress, supervised, wait_for_steps

pytestmark = [pytest.mark.long, pytest.mark.parametrize("mishap", MISHAPS)]


def build(desk: Desk, number: int) -> Path:
    """A program whose last byte is that number."""
    (path := desk.folder / "package").write_bytes(desk.program.read_bytes() + bytes([number]))
    return path


def install(router: Router, program: Path) -> None:
    """As dpkg does it."""
    router.program = [router.folder / "tidemeshd"]
    router.run("sh", "-ec", 'install "$0" fresh; sync fresh; mv fresh tidemeshd', program)


def lone_router_in_use(net: Network, *signed: str, **settings: Any) -> tuple[Router, Kept, Kept]:
    """Gives what it has, and what its `backup` has. Only a firm lease outlasts a test, and that takes ten."""
    router, *others = routers = net.line(10, pool=SMALL, **settings)
    kept = []
    for number in [1, 2]:
        net.start(*routers)
        kept.append(use(net, router, number, *signed))
        wait_for("a firm lease", lambda: str(router.ctl("leases")[0]["state"]) == "firm")
        for other in others:
            other.kill()
            other.run("rm -r state")
        wait_for("their loss", lambda: router.number("routers") == 1)
        for row in router.ctl("routers"):
            if row["state"] != "up":
                router.ctl("forget", row["id"])
        router.stop()
        if number == 1:
            router.run("mv state backup")
    return router, kept[1], kept[0]


def build_that_runs(router: Router) -> int:
    return Path(f"/proc/{router.daemon.pid}/exe").read_bytes()[-1]


def status_of(router: Router) -> Any:
    return json.loads(router.attempt(CTL, "--json", "status").stdout or "{}") or {}


def each_return(router: Router, disk: Disk, mishap: str, *telling: str) -> Iterator[bool]:
    """The router is ready again, under procd's rule. Says whether the mishap came after the end."""
    for last in disk.each_image(*telling):
        router.run("find /run/tidemesh -mindepth 1 -delete")
        if mishap != KILL:
            begin_another_boot(router)
        start_as_it_is(router)
        with supervised([router], lambda status: True):
            wait_for("it to come back", lambda: bool(status_of(router).get("ready")))
            yield last
        router.kill()


def test_an_update(net: Network, desk: Desk, mishap: str) -> None:
    router, kept, _ = lone_router_in_use(net, "--operator-key", str(desk.folder / "secret"),
                                         operator_key=desk.key, drain_ms=0)

    def update(number: int) -> None:
        package = build(desk, number)
        with supervised([router]):
            router.run(CTL, "update", desk.sign(f"u{number}", f'management = "fd00:{number}::/64"', 3, package))
            wait_for_steps(router, f"u{number}", installed=1)

    net.start(router)
    for number in [1, 2]:
        update(number)
    router.stop()
    disk = Disk(router, mishap)
    with disk.watched():
        start_as_it_is(router)
        update(3)
    for last in each_return(router, disk, mishap, "state/update", "tidemesh"):
        def verdict() -> Any:
            now = progress(router)
            if now and not now.get("lead") and not last:  # so the command has failed
                router.run(CTL, "update", desk.folder / "u3.bundle")
            return now if {"installed", "went_back"} & set(now.get("routers", [])) else None

        assert not last or build_that_runs(router) == 3
        outcome = wait_for("a verdict", verdict, 60)
        # A kill on trial counts as a crash.
        assert "installed" in outcome["routers"] or (mishap == KILL and "crashed" in str(outcome) and not last)
        number = 3 if outcome["label"] == "u3" and "installed" in outcome["routers"] else 2
        assert build_that_runs(router) == number and f"fd00:{number}:" in status_of(router)["address"]
        assert f"fd00:{number}:" in (router.folder / "tidemesh.toml.update/settings.toml").read_text()
        assert kept_by(router) == kept and status_of(router)["faults"] == []


@pytest.mark.parametrize("then", ["nothing", "another build"])
def test_a_hold_and_its_switch(net: Network, desk: Desk, mishap: str, then: str) -> None:
    router, kept, _ = lone_router_in_use(net)
    install(router, build(desk, 1))
    disk = Disk(router, mishap)
    with disk.watched():
        start_as_it_is(router)
        router.wait_ready()
        assert tidemeshd(router, "--hold") == ""
        install(router, build(desk, 2))
        router.configure(pool=WIDE)
        assert tidemeshd(router, "--stage", "wider") == ""
        if then == "another build":
            install(router, build(desk, 3))
        router.ctl("switch", "wider", "--force")
        restart_after_switch(router)
        wait_for("the end of the trial", lambda: not router.ctl("status")["switch_on_trial"], 90)
    for last in each_return(router, disk, mishap, "state/held", "tidemesh"):
        def steady() -> Any:
            daemon = router.daemon
            try:
                seen = build_that_runs(router), status_of(router)["pool"], kept_by(router)
            except (AssertionError, KeyError, OSError):
                return None  # It has found the order, and is switching.
            return seen if daemon.running() else None

        assert wait_for("an answer", steady) in [(2, WIDE, kept), *[(1, SMALL, kept)] * (not last)]


def test_a_restore(net: Network, mishap: str) -> None:
    router, own, backed_up = lone_router_in_use(net)
    disk = Disk(router, mishap)
    with disk.watched():
        start_as_it_is(router)
        router.run(CTL, "restore", "backup")
    for last in each_return(router, disk, mishap, "state"):
        found = kept_by(router)
        assert found | own == found
        if not last:
            wait_for("the merge", lambda: not list(router.folder.glob("state/restored/*")))
            router.run(CTL, "restore", "backup")
        assert kept_by(router) == own | backed_up
