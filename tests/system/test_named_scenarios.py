"""The named scenarios on real processes. ctest runs them in the simulator."""

import subprocess
from pathlib import Path

import pytest

from rig import BUILD, SOURCE

SCENARIOS = sorted(path for path in (SOURCE / "tests/scenarios").glob("*.jsonl") if ".sim" not in path.suffixes)


@pytest.mark.lab
@pytest.mark.parametrize("scenario", SCENARIOS, ids=[path.stem for path in SCENARIOS])
def test_every_promise_holds(scenario: Path, tmp_path: Path) -> None:
    subprocess.run([BUILD / "tidemesh-lab", "run", scenario, "--engine", "procs", "--out", tmp_path],
                   check=True)
