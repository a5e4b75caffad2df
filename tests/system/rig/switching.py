"""The operator's and the service manager's parts in a switch."""

import os
import shutil
import time
from typing import Any

from .network import Network
from .router import BUILD, Router

SMALL, WIDE = "100.64.0.0/22", "100.64.0.0/14"
OTHER_KEY = "c3" * 32
START_AGAIN = 75
HELD = "tidemesh.toml.held/tidemeshd"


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


def back_up(router: Router) -> None:
    """As operating.md says. tar exits with 1 if a file grows meanwhile."""
    done = router.attempt("tar cf backup.tar state")
    complaints = done.stderr.splitlines()
    assert done.returncode == (1 if complaints else 0), done.stderr
    assert all(line.endswith("file changed as we read it") for line in complaints), done.stderr


def crash(router: Router) -> None:
    router.kill()
    start_as_it_is(router)


def stage_a_wider_pool(router: Router) -> None:
    assert tidemeshd(router, "--hold") == ""
    install(router)
    router.configure(pool=WIDE)
    assert tidemeshd(router, "--stage", "wider") == ""


def restart_after_switch(*routers: Router) -> None:
    assert [router.daemon.wait() for router in routers] == [START_AGAIN] * len(routers)
    time.sleep(1)  # RestartSec
    for router in routers:
        start_as_it_is(router)


def running(router: Router) -> tuple[str, str]:
    """Its pool and its program, which is HELD for the copy that the present hold has."""
    router.wait_ready()
    path = os.readlink(f"/proc/{router.daemon.pid}/exe")
    program = HELD if path == os.path.realpath(router.folder / HELD) else os.path.relpath(path, router.folder)
    return router.ctl("status")["pool"], program
