"""A short run of the audit on real daemons."""

import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Callable

import pytest

from rig.void import void

from .batch import CLOSING_LINES, HELD, VOID
from .record import Loop, Record
from .samples import B, correct

# The checks of flows excuse no known issue, so the run with NAT has only acts that meet none.
SHORT_RUNS = {"routed": "--acts clash crash blackout",
              "nat": "--only-surfers --pool-bits 18 --lease 300 --acts lampposts relaunch"}


def audit(*words: str | Path) -> None:
    """Fails with the verdict and the first findings, which may be all that is seen of a run elsewhere."""
    done = subprocess.run([Path(__file__).with_name("run"), *words], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True)
    print(done.stdout)
    closing = done.stdout.rpartition("\n\n")[2].splitlines()[-CLOSING_LINES:]
    if done.returncode == VOID:
        void(closing[-1].removeprefix("void: "))
    if done.returncode != HELD:
        pytest.fail("\n".join(closing[-1:] + closing[:-1]) or f"the audit ended with status {done.returncode}")


@pytest.mark.lab
@pytest.mark.long
@pytest.mark.parametrize("words", SHORT_RUNS.values(), ids=SHORT_RUNS)
def test_the_promises_hold_as_seen_from_outside(words: str) -> None:
    # Not tmp_path: the path of a Unix socket must be short. A failed or void run leaves its record,
    # since no run repeats.
    folder = tempfile.mkdtemp(prefix="tidemesh-audit-", dir="/tmp")
    audit("--seed", "1", *words.split(), "--out", folder)
    shutil.rmtree(folder)


def ending_of(record: Record, folder: Path, kind: type[BaseException] = pytest.fail.Exception) -> list[str]:
    record.save(folder / "record.json")
    with pytest.raises((pytest.fail.Exception, pytest.skip.Exception)) as ending:
        audit("--record", folder / "record.json")
    assert ending.type is kind
    return str(ending.value).splitlines()


def test_a_failure_says_which_promise_broke_and_how(tmp_path: Path) -> None:
    record = correct()
    record.crashes.append("router 3 ended")
    verdict, finding = ending_of(record, tmp_path)
    assert verdict.startswith("broken: routers_ran.no_crash (1); ")
    assert finding == "routers_ran.no_crash at t=0.00: router 3 ended"


def test_a_void_run_is_no_pass_and_says_so(tmp_path: Path) -> None:
    record = correct()
    record.lag_s = 0.51
    assert ending_of(record, tmp_path, pytest.skip.Exception) == [
        "void: the machine delayed phones by 0.51 s at most, and paused a daemon 0 times"]


def test_a_void_run_fails_on_what_is_no_deadline(tmp_path: Path) -> None:
    record = correct()
    record.lag_s = 0.51
    record.crashes.append("router 3 ended")
    assert ending_of(record, tmp_path)[0].startswith("broken: routers_ran.no_crash (1); ")


def lose_probes(record: Record, seconds: int) -> None:
    record.probes = [probe._replace(at=-1) if 64 <= probe.t <= 64 + seconds else probe
                     for probe in record.probes]


def lose_rare_probes(record: Record, seconds: int) -> None:
    lose_probes(record, seconds)
    record.probes = [probe for probe in record.probes if not 64 < probe.t < 69]


def misplace(record: Record, seconds: int) -> None:
    for table in record.tables:
        if table.router == 3 and 64 <= table.t <= 64 + seconds:
            table.leases[0] = table.leases[0]._replace(place=7)


def loop(record: Record, seconds: int) -> None:
    record.loops = [Loop(60 + half / 2, 9, B) for half in range(2 * seconds + 3)]


@pytest.mark.parametrize("spoil", [lose_probes, lose_rare_probes, misplace, loop])
def test_a_void_run_excuses_lateness_but_nothing_that_lasts(
        tmp_path: Path, spoil: Callable[[Record, int], None]) -> None:
    for seconds, kind in [(10, pytest.skip.Exception), (11, pytest.fail.Exception)]:
        record = correct()
        record.lag_s = 0.51
        spoil(record, seconds)
        assert "(1)" in ending_of(record, tmp_path, kind)[0]
