"""A void run judges the machine, so its deadlines show nothing. All else in it is judged as in a valid run."""

import contextlib
import json
from pathlib import Path
from typing import Any, Iterator, NoReturn

import pytest

PREFIX = "void: "  # by which tests/run.py tells a void run from a skipped test
STATUS = 3
MOST_STOLEN = 0.05


def void(reason: str) -> NoReturn:
    pytest.skip(PREFIX + reason)


def processor_ticks() -> list[int]:
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]


def void_if_stolen_since(before: list[int]) -> None:
    """A virtual machine's host can stop its kernel, and with it the queues whose rates a test measures."""
    ticks = [now - then for now, then in zip(processor_ticks(), before)]
    if (share := ticks[-1] / sum(ticks)) > MOST_STOLEN:
        void(f"the host took {share:.0%} of the processors' time, and the limit is {MOST_STOLEN:.0%}")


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
