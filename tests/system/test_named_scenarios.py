"""The named scenarios on real processes. ctest runs them in the simulator."""

import json
import subprocess
from pathlib import Path

import pytest

from rig import BUILD, SOURCE
from rig.void import faults, judging

SCENARIOS = sorted(path for path in (SOURCE / "tests/scenarios").glob("*.jsonl") if ".sim" not in path.suffixes)


def case(path: Path) -> object:
    seconds = json.loads(path.read_text().partition("\n")[0])["seconds"]
    return pytest.param(path, id=path.stem, marks=[pytest.mark.long] * (seconds > 30))


def check(scenario: Path, out: Path, *options: str) -> None:
    done = subprocess.run([BUILD / "tidemesh-lab", "run", scenario, "--engine", "procs", "--out", out,
                           *options])
    with judging(done.returncode, out) as report:
        assert faults(report) == 0


@pytest.mark.lab
@pytest.mark.parametrize("scenario", map(case, SCENARIOS))
def test_every_promise_holds(scenario: Path, tmp_path: Path) -> None:
    check(scenario, tmp_path)


@pytest.mark.lab
def test_the_kernels_tcp_meets_what_is_expected_of_the_model(tmp_path: Path) -> None:
    check(SOURCE / "tests/scenarios/downloads.jsonl", tmp_path, "--kernel-tcp")
