"""The operator's and the service manager's parts in a switch."""

import os
import shutil
import time
from typing import Any

from .network import Network
from .router import BUILD, Router
from .waiting import wait_for

SMALL, WIDE = "100.64.0.0/22", "100.64.0.0/14"
OTHER_KEY = "c3" * 32
START_AGAIN = 75
HELD, STAGED = "tidemesh.toml.held/tidemeshd", "tidemesh.toml.held/next/tidemeshd"


def install(router: Router) -> None:
    """A fresh file in the program's place, as a package manager leaves it."""
    router.program = [router.folder / "tidemeshd"]
    shutil.copy(BUILD / "tidemeshd", router.folder / "fresh")
    os.rename(router.folder / "fresh", router.folder / "tidemeshd")


def tidemeshd(router: Router, *options: str) -> str:
    """Returns the refusal, if there is one."""
    done = router.attempt(*router.program, "--config", router.folder / "tidemesh.toml", *options)
    return done.stderr if done.returncode != 0 else ""


def start_as_it_is(router: Router) -> None:
    router.launch(router.folder / "tidemesh.toml")


def started(net: Network, count: int, **settings: Any) -> list[Router]:
    routers = net.line(count, pool=SMALL, **settings)
    for router in routers:
        install(router)
    net.start(*routers)
    return routers


def refusal_to_switch(router: Router, *words: str) -> str:
    done = router.attempt(BUILD / "tidemeshctl", "switch", *words)
    assert done.returncode == 2, done.stdout
    return done.stderr


def crash(router: Router) -> None:
    router.kill()
    start_as_it_is(router)


def stage(label: str, *routers: Router, **change: Any) -> None:
    for router in routers:
        assert tidemeshd(router, "--hold") == ""
        install(router)
        router.configure(**change)
        assert tidemeshd(router, "--stage", label) == ""


def stage_a_wider_pool(router: Router) -> None:
    stage("wider", router, pool=WIDE)


def switch_among(net: Network, label: str, *routers: Router) -> None:
    wait_for("the loss of the others", lambda: routers[0].number("routers") == len(routers))
    routers[0].ctl("switch", label, "--force")
    restart_after_switch(*routers)
    net.settle(*routers)


def restart_after_switch(*routers: Router) -> None:
    assert [router.daemon.wait() for router in routers] == [START_AGAIN] * len(routers)
    time.sleep(1)  # RestartSec
    for router in routers:
        start_as_it_is(router)


def running(router: Router) -> tuple[str, str]:
    """Its pool and its program, which is HELD or STAGED for a copy that the present hold has."""
    router.wait_ready()
    path = os.readlink(f"/proc/{router.daemon.pid}/exe")
    copies = {os.path.realpath(router.folder / name): name for name in [HELD, STAGED]}
    return router.ctl("status")["pool"], copies.get(path, os.path.relpath(path, router.folder))
