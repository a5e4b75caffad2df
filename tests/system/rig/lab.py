"""Runs the lab's engine of real processes on a small district."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, ContextManager

from .router import BUILD
from .void import judging
from .waiting import wait_for

LAB = BUILD / "tidemesh-lab"
ROUTERS = 4
# BIRD can hold an update back for half of its interval. After a roam, babeld 1.12.1 sometimes loops packets
# until its next look at the kernel's routes. Neither is the lab's doing, so the run outlasts both.
PEER_TIMING = ("--peer-hello", "0.2", "--peer-update", "1", "--tail", "50")


def check_peer_handovers(report: Any) -> None:
    """A peer keeps no table of leases, so it breaks the promises about one. It need only reach the phone."""
    handovers = report["handover_ms"]
    assert handovers["samples"] == ROUTERS - 1 and handovers["max"] < 1e9


class Run:
    """One run of the lab, on a line of routers with a phone that walks along it."""

    def __init__(self, folder: Path) -> None:
        self.scenario = folder / "walk.jsonl"
        self.out = folder / "out"
        self.output = folder / "output"
        self.temporary = folder / "tmp"
        self.temporary.mkdir(parents=True)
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

    def stall(self, seconds: float) -> None:
        os.kill(self.pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(self.pid, signal.SIGCONT)

    def last_line(self) -> str:
        return self.output.read_text().splitlines()[-1]

    def close(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            print(self.output.read_text())

    def judging(self) -> ContextManager[Any]:
        return judging(self.status(), self.out)

    def report(self) -> Any:
        return json.loads((self.out / "report.json").read_text())


def stat_of(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return ""


def alive(pid: int) -> bool:
    return stat_of(pid).rpartition(") ")[2][:1] not in ("", "Z")
