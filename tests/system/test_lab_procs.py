"""The procs engine: it passes a sound run, voids a starved one, and leaves nothing behind."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from rig import BUILD, wait_for

LAB = BUILD / "tidemesh-lab"
ROUTERS = 4

pytestmark = pytest.mark.lab


class Run:
    """One run of the lab, on a line of routers with a phone that walks along it."""

    def __init__(self, folder: Path) -> None:
        self.scenario = folder / "walk.jsonl"
        self.out = folder / "out"
        self.output = folder / "output"
        self.temporary = folder / "tmp"
        self.temporary.mkdir()
        self.process: "subprocess.Popen[bytes] | None" = None

    def start(self, *options: str, prefix: tuple[str, ...] = ()) -> None:
        walk = [{"t": 1 + 2 * hop, "do": "roam", "phone": 0, "to": hop} for hop in range(1, ROUTERS)]
        lines: list[dict[str, Any]] = [{"scenario": "walk", "seconds": 10}]
        lines += [{"router": router, "uplink": router == 0} for router in range(ROUTERS)]
        lines += [{"link": [router, router + 1]} for router in range(ROUTERS - 1)]
        lines += [{"phone": phone, "at": phone} for phone in range(ROUTERS)]
        lines += walk
        self.scenario.write_text("".join(json.dumps(line) + "\n" for line in lines))
        with self.output.open("wb") as output:
            self.process = subprocess.Popen(
                [*prefix, LAB, "run", self.scenario, "--engine", "procs", "--out", self.out, *options],
                stdout=output, stderr=output, env={**os.environ, "TMPDIR": str(self.temporary)},
                start_new_session=True)

    @property
    def pid(self) -> int:
        assert self.process is not None
        return self.process.pid

    def children(self) -> list[int]:
        listed = subprocess.run(["ps", "-o", "pid=", "--ppid", str(self.pid)], capture_output=True, text=True)
        return [int(word) for word in listed.stdout.split()]

    def daemons(self) -> list[int]:
        return [pid for pid in self.children() if alive(pid) and " (tidemeshd) " in stat_of(pid)]

    def await_time_zero(self) -> None:
        wait_for("the warm-up to end", lambda: " s of " in self.output.read_text(), timeout=120)

    def status(self) -> int:
        assert self.process is not None
        return self.process.wait(timeout=180)

    def report(self) -> Any:
        return json.loads((self.out / "report.json").read_text())


def stat_of(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return ""


def alive(pid: int) -> bool:
    return stat_of(pid).rpartition(") ")[2][:1] not in ("", "Z")


@pytest.fixture
def run(tmp_path: Path) -> Iterator[Run]:
    started = Run(tmp_path)
    yield started
    if started.process is not None:
        started.process.kill()
        started.process.wait()
        print(started.output.read_text())


@pytest.mark.parametrize("options", ["--forwarding bpf", "--forwarding netlink", "--routes plain"])
def test_a_small_run_passes(run: Run, options: str) -> None:
    run.start(*options.split())
    assert run.status() == 0
    report = run.report()
    assert (report["engine"], report["void"]) == ("procs", False)
    assert report["handover_ms"]["samples"] == ROUTERS - 1
    assert report["promises"]["lease_known"]["checked"] > 0
    assert report["memory_mb"]["max"] > 1 and report["cpu_share"]["max"] > 0


@pytest.mark.parametrize("daemon", ["babeld", "bird"])
def test_a_peer_carries_a_roaming_phone(run: Run, daemon: str) -> None:
    run.start("--daemon", daemon, "--peer-hello", "0.2")
    assert run.status() in (0, 1)  # a peer keeps no table of leases, so it breaks the promises about one
    handovers = run.report()["handover_ms"]
    assert handovers["samples"] == ROUTERS - 1 and handovers["max"] < 1e9


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_nothing_is_left_behind(run: Run, ending: signal.Signals) -> None:
    def machine() -> list[str]:
        return [Path(name).read_text() for name in ("/proc/self/mounts", "/proc/sys/net/ipv4/ip_forward")]

    before = machine()
    run.start()
    wait_for("the daemons to start", lambda: len(run.daemons()) == ROUTERS)
    children = run.children()
    os.kill(run.daemons()[0], signal.SIGSTOP)
    # The namespaces have no names, so they go with the last process that is in them.
    namespaces = {os.readlink(f"/proc/{pid}/ns/net") for pid in run.daemons()}
    assert len(namespaces - {os.readlink("/proc/self/ns/net")}) == ROUTERS
    assert machine() == before

    os.killpg(run.pid, ending)
    assert run.status() != 0
    wait_for("the lab's children to end", lambda: not any(map(alive, children)))
    assert machine() == before
    assert not list(run.temporary.iterdir()) and not Path("/run/0").exists()


def test_a_starved_lab_is_void(run: Run) -> None:
    run.start()
    run.await_time_zero()
    os.kill(run.pid, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(run.pid, signal.SIGCONT)
    assert run.status() == 3
    assert run.report()["void"] is True


def test_a_daemon_that_dies_fails_the_run(run: Run) -> None:
    run.start()
    run.await_time_zero()
    os.kill(run.daemons()[0], signal.SIGKILL)
    assert run.status() == 1
    assert "ended with signal 9; its log ends" in run.output.read_text()


def test_no_privilege_is_explained_in_one_line(run: Run) -> None:
    run.start(prefix=("setpriv", "--bounding-set", "-all", "--inh-caps", "-all"))
    assert run.status() == 2
    (line,) = run.output.read_text().splitlines()
    assert "needs root" in line
