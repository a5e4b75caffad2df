"""A `control_socket` on a disk, which may stall, must not stop the router."""

import json
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from rig import BUILD, Network, Router, wait_for
from rig.access_point import write_hostapd_file
from rig.tracing import traced


def with_socket_on_disk(net: Network) -> tuple[Router, Router, Path]:
    router, other = net.line(2)
    folder = router.folder / "sockets"
    folder.mkdir()
    if router.run("stat", "-f", "-c", "%T", folder).strip() == "tmpfs":
        pytest.skip("the tests' folder is in memory")
    router.start(control_socket=folder / "control")
    wait_until_ready(router)
    return router, other, folder


def status(router: Router) -> Any:
    asked = router.attempt(BUILD / "tidemeshctl", "--socket", router.folder / "sockets/control", "--json",
                           "status")
    return json.loads(asked.stdout or "{}")


def wait_until_ready(router: Router) -> None:
    wait_for("it to be ready", lambda: bool(status(router).get("ready")))


def calls_in(folder: Path, router: Router, work: Callable[[], object]) -> list[str]:
    with traced(router, "-e", "trace=%file,%desc,bind") as record:
        work()
    calls = record.read_text().splitlines()
    if len(calls) < 10:
        raise RuntimeError("nothing was traced")
    return [call for call in calls if f"{folder}/" in call]


def test_the_event_loop_touches_no_file_beside_the_control_socket(net: Network) -> None:
    router, other, folder = with_socket_on_disk(net)

    def work() -> None:
        net.start(other)
        phone = net.phone("phone", router)
        net.phone("far", other).lease()
        phone.lease()
        time.sleep(2)  # It notes each second that it is alive.

    assert calls_in(folder, router, work) == []


def test_files_that_were_left_on_the_disk_serve_a_restart_and_a_clean(net: Network) -> None:
    router, other, folder = with_socket_on_disk(net)
    net.start(other)
    wait_for("its neighbour", lambda: bool(status(router)["routers"] == 2))
    for on_disk in [False, True]:
        router.kill()
        if on_disk:  # as release 0.3.0 leaves them
            for name in ["control.undo", "control.restart"]:
                move = f"cd {folder} && cp -L {name} copy && rm $(readlink {name}) && mv copy {name}"
                router.run("sh", "-c", move)
        router.start()
        wait_for("a graceful restart",
                 lambda: bool(status(router).get("counters", {}).get("graceful_restarts")))
    assert (folder / "control.undo").is_symlink() and "sysctl" in router.run("cat", folder / "control.undo")
    router.stop()
    router.run(*router.program, "--config", router.configure(), "--clean")
    assert list(folder.iterdir()) == [] and router.run("ls /run/tidemesh") == ""


def test_attaching_to_hostapd_touches_no_file_beside_the_control_socket(net: Network) -> None:
    router, _, folder = with_socket_on_disk(net)

    def work() -> None:
        router.spawn("hostapd", "hostapd", write_hostapd_file(router, "wlan0", "driver=none"))
        wait_for("it to attach", lambda: any(each["attached"] for each in status(router)["hostapd"]))

    assert calls_in(folder, router, work) == []
