"""A void run judges the machine, so its deadlines show nothing. All else in it is judged as in a valid run."""

import contextlib
import json
from pathlib import Path
from typing import Any, Iterator, NoReturn

import pytest

PREFIX = "void: "  # by which tests/run.py tells a void run from a skipped test
STATUS = 3


def void(reason: str) -> NoReturn:
    pytest.skip(PREFIX + reason)


def faults(report: Any) -> int:
    """How many of a run's violations are the routers' doing."""
    violations = sum(tally["violations"] for tally in (report["promises"] | report["other_checks"]).values())
    return int(violations - report["void"] * report["missed_deadlines"])


@contextlib.contextmanager
def judging(status: int, out: Path) -> Iterator[Any]:
    """Gives the report of the lab's run. If that is void, so is the test, unless the block fails."""
    assert (out / "report.json").exists(), f"the lab ended with status {status}, and wrote no report"
    report = json.loads((out / "report.json").read_text())
    assert status == (STATUS if report["void"] else faults(report) > 0)
    yield report
    if report["void"]:
        void(report["void_because"])
