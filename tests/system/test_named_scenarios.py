"""The named scenarios on real processes. ctest runs them in the simulator."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from rig import BUILD, SOURCE
from rig.void import faults, judging

SCENARIOS = sorted(path for path in (SOURCE / "tests/scenarios").glob("*.jsonl") if ".sim" not in path.suffixes)
# A known issue makes it miss the deadline of a start, on all but fast machines.
MAY_START_LATE = "restart-and-slow"


def case(path: Path) -> object:
    seconds = json.loads(path.read_text().partition("\n")[0])["seconds"]
    return pytest.param(path, id=path.stem, marks=[pytest.mark.long] * (seconds > 30))


def only_starts_late(report: Any) -> bool:
    """In that scenario no lease is granted, so one can be late only at a router that has started."""
    of_leases = sum(report["promises"][name]["violations"] for name in ["lease_saved", "lease_known"])
    return not report["void"] and 0 < of_leases == faults(report) == report["missed_deadlines"] \
        and report["catch_up_ms"]["max"] < 12_000


def check(scenario: Path, out: Path, *options: str) -> None:
    done = subprocess.run([BUILD / "tidemesh-lab", "run", scenario, "--engine", "procs", "--out", out,
                           *options])
    with judging(done.returncode, out) as report:
        if scenario.stem == MAY_START_LATE and only_starts_late(report):
            pytest.xfail("a slow router has its leases late after a start")
        assert faults(report) == 0


@pytest.mark.lab
@pytest.mark.parametrize("scenario", map(case, SCENARIOS))
def test_every_promise_holds(scenario: Path, tmp_path: Path) -> None:
    check(scenario, tmp_path)


@pytest.mark.lab
def test_the_kernels_tcp_meets_what_is_expected_of_the_model(tmp_path: Path) -> None:
    check(SOURCE / "tests/scenarios/downloads.jsonl", tmp_path, "--kernel-tcp")


@pytest.mark.lab
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel takes longer to verify the programs")
def test_a_very_slow_router_has_its_leases_five_seconds_after_a_restart(tmp_path: Path) -> None:
    lines = [{"scenario": "slow-restart", "seconds": 10, "pool": "100.64.0.0/26"},
             {"router": 0, "x": 0, "y": 0}, {"router": 1, "x": 0, "y": 0}, {"link": [0, 1]},
             {"t": 0, "do": "join", "phone": 0, "at": 0, "make": "android"},
             {"t": 3, "do": "slow", "routers": [0], "factor": 80},
             {"t": 3, "do": "restart", "routers": [0]}]
    scenario = tmp_path / "scenario.jsonl"
    scenario.write_text("".join(json.dumps(line) + "\n" for line in lines))
    check(scenario, tmp_path, "--tail", "1")
