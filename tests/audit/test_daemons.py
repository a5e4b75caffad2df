"""A short run of the audit on real daemons."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .batch import CLOSING_LINES, HELD
from .record import Record
from .samples import correct


def audit(*words: str | Path) -> None:
    """Fails with the verdict and the first findings, which may be all that is seen of a run elsewhere."""
    done = subprocess.run([Path(__file__).with_name("run"), *words], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True)
    print(done.stdout)
    if done.returncode != HELD:
        closing = done.stdout.rpartition("\n\n")[2].splitlines()[-CLOSING_LINES:]
        pytest.fail("\n".join(closing[-1:] + closing[:-1]) or f"the audit ended with status {done.returncode}")


@pytest.mark.lab
@pytest.mark.long
def test_the_promises_hold_as_seen_from_outside() -> None:
    # Not tmp_path: the path of a Unix socket must be short. A failure leaves the record, since no run repeats.
    folder = tempfile.mkdtemp(prefix="tidemesh-audit-", dir="/tmp")
    audit("--seed", "1", "--acts", "clash", "crash", "blackout", "--out", folder)
    shutil.rmtree(folder)


def failure_of(record: Record, folder: Path) -> list[str]:
    record.save(folder / "record.json")
    with pytest.raises(pytest.fail.Exception) as failure:
        audit("--record", folder / "record.json")
    return str(failure.value).splitlines()


def test_a_failure_says_which_promise_broke_and_how(tmp_path: Path) -> None:
    record = correct()
    record.crashes.append("router 3 ended")
    verdict, finding = failure_of(record, tmp_path)
    assert verdict.startswith("broken: routers_ran.no_crash (1); ")
    assert finding == "routers_ran.no_crash at t=0.00: router 3 ended"


def test_a_void_run_fails_and_says_so(tmp_path: Path) -> None:
    record = correct()
    record.lag_s = 0.51
    assert failure_of(record, tmp_path) == [
        "void: the machine delayed phones by 0.51 s at most, and paused a daemon 0 times"]
