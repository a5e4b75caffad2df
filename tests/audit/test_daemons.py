"""A short run of the audit on real daemons."""

import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.mark.lab
@pytest.mark.long
def test_the_promises_hold_as_seen_from_outside() -> None:
    # Not tmp_path: the path of a Unix socket must be short.
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        subprocess.run([Path(__file__).with_name("run"), "--seed", "1", "--acts", "clash", "crash", "blackout",
                        "--out", folder], check=True)
