"""A short run of the audit on real daemons."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.mark.lab
@pytest.mark.long
def test_the_promises_hold_as_seen_from_outside() -> None:
    # Not tmp_path: the path of a Unix socket must be short. A failure leaves the record, since no run repeats.
    folder = tempfile.mkdtemp(prefix="tidemesh-audit-", dir="/tmp")
    subprocess.run([Path(__file__).with_name("run"), "--seed", "1", "--acts", "clash", "crash", "blackout",
                    "--out", folder], check=True)
    shutil.rmtree(folder)
