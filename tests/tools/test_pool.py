"""`tidemesh-lab pool` joins the samples of several runs."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from rig import BUILD


def lab(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BUILD / "tidemesh-lab", *arguments], capture_output=True, text=True)


def run_ferry(folder: Path, seed: int) -> Any:
    scenario = folder.with_suffix(".jsonl")
    scenario.write_text(lab("generate", "ferry", "--routers=8", "--phones=60", f"--seed={seed}").stdout)
    assert lab("run", scenario, "--engine=sim", "--out", folder).returncode == 0
    return json.loads((folder / "report.json").read_text())


def test_pooled_figures_are_those_of_all_the_samples(tmp_path: Path) -> None:
    a, b = (run_ferry(tmp_path / name, seed)["all_handover_ms"] for seed, name in enumerate("ab"))
    assert json.loads(lab("pool", tmp_path / "a").stdout)["all_handover_ms"] == a
    both = json.loads(lab("pool", tmp_path / "a", tmp_path / "b").stdout)["all_handover_ms"]
    assert (both["samples"], both["max"]) == (a["samples"] + b["samples"], max(a["max"], b["max"]))

    (tmp_path / "a/samples.json").write_text(json.dumps({"reroute_ms": [*range(501, 1000), 1e9]}))
    (tmp_path / "b/samples.json").write_text(json.dumps({"reroute_ms": [*range(1, 501)]}))
    assert json.loads(lab("pool", tmp_path / "a", tmp_path / "b").stdout)["reroute_ms"] == {
        "samples": 1000, "p50": 500, "p99": 990, "p999": 999, "max": 1e9}


@pytest.mark.parametrize("change, status", [({}, 0), ({"violations": [{}]}, 1), ({"void": True}, 3)])
def test_a_pool_is_no_better_than_its_worst_run(tmp_path: Path, change: dict[str, object], status: int) -> None:
    (tmp_path / "a/report.json").write_text(json.dumps(run_ferry(tmp_path / "a", 1) | change))
    run_ferry(tmp_path / "b", 2)
    assert lab("pool", tmp_path / "a", tmp_path / "b").returncode == status


def test_pooling_refuses_a_folder_that_is_missing_repeated_or_cut_short(tmp_path: Path) -> None:
    def refusal(*names: str) -> str:
        done = lab("pool", *(tmp_path / name for name in names))
        assert done.returncode == 2
        return done.stderr

    run_ferry(tmp_path / "a", 1)
    assert "b/report.json: No such file" in refusal("a", "b")
    assert "comes twice" in refusal("a", "a/../a")
    (tmp_path / "a/samples.json").write_text('{"reroute_ms": [1')
    assert "does not hold a run's report" in refusal("a")
