"""The procs engine: it passes a sound run, voids a starved one, and leaves nothing behind."""

import os
import signal
from pathlib import Path
from typing import Iterator

import pytest

from rig import wait_for
from rig.lab import PEER_TIMING, ROUTERS, Run, alive, check_peer_handovers
from rig.void import faults

pytestmark = pytest.mark.lab


@pytest.fixture
def run(tmp_path: Path) -> Iterator[Run]:
    started = Run(tmp_path)
    yield started
    started.close()


@pytest.mark.parametrize("options", ["--routes anchored", "--routes plain"])
def test_a_small_run_passes(run: Run, options: str) -> None:
    run.start(*options.split())
    with run.judging() as report:
        assert report["engine"] == "procs" and faults(report) == 0
        assert report["handover_ms"]["samples"] == ROUTERS - 1
        assert report["promises"]["lease_known"]["checked"] > 0
        assert report["memory_mb"]["max"] > 1 and report["cpu_share"]["max"] > 0


@pytest.mark.long
@pytest.mark.parametrize("daemon", ["babeld", "bird"])
def test_a_peer_carries_a_roaming_phone(run: Run, daemon: str) -> None:
    run.start("--daemon", daemon, *PEER_TIMING, "--peer-kbps", "1000")
    with run.judging() as report:
        check_peer_handovers(report)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_nothing_is_left_behind(run: Run, ending: signal.Signals) -> None:
    def machine() -> list[str]:
        return [Path(name).read_text() for name in ("/proc/self/mounts", "/proc/sys/net/ipv4/ip_forward")]

    before = machine()
    run.start(prefix=("env", "--default-signal=INT"))  # a shell's background jobs ignore it
    wait_for("the daemons to start", lambda: len(run.daemons()) == ROUTERS)
    children = run.children()
    os.kill(run.daemons()[0], signal.SIGSTOP)
    # The namespaces have no names, so they go with the last process that is in them.
    namespaces = {os.readlink(f"/proc/{pid}/ns/net") for pid in run.daemons()}
    assert len(namespaces - {os.readlink("/proc/self/ns/net")}) == ROUTERS
    assert machine() == before

    os.killpg(run.pid, ending)
    assert run.status() == -ending
    wait_for("the lab's children to end", lambda: not any(map(alive, children)))
    assert machine() == before
    assert not list(run.temporary.iterdir()) and not Path("/run/0").exists()


def test_daemons_do_not_share_the_machines_proc(run: Run) -> None:
    run.start()
    (daemon, *_) = wait_for("a daemon to start", run.daemons)
    assert Path(f"/proc/{daemon}/root/proc").stat().st_dev != Path("/proc").stat().st_dev


def test_a_starved_lab_is_void(run: Run) -> None:
    run.start()
    run.await_time_zero()
    run.stall(0.3)
    assert run.status() == 3
    assert run.report()["void"] is True and faults(run.report()) == 0


def test_a_daemon_that_dies_fails_a_void_run_too(run: Run) -> None:
    run.start()
    run.await_time_zero()
    run.stall(0.3)
    os.kill(run.daemons()[0], signal.SIGKILL)
    assert run.status() == 3 and faults(run.report()) > 0


def test_a_daemon_that_dies_fails_the_run(run: Run) -> None:
    run.start()
    run.await_time_zero()
    os.kill(run.daemons()[0], signal.SIGKILL)
    with run.judging() as report:
        assert faults(report) > 0 and "ended with signal 9; its log ends" in run.output.read_text()


def test_no_privilege_is_explained_in_one_line(run: Run) -> None:
    run.start(prefix=("setpriv", "--bounding-set", "-all", "--inh-caps", "-all"))
    assert run.status() == 2
    (line,) = run.output.read_text().splitlines()
    assert "needs root" in line
