"""docs/install.md's way from a git URL, for a user without root. It builds the last commit."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from rig import BUILD, SOURCE


def install(prefix: Path) -> None:
    # With the same flags and relative paths as build/, ccache has every file that is the same in the commit.
    werror = ["-DTIDEMESH_WERROR=ON"] * ("TIDEMESH_WERROR:BOOL=ON" in (BUILD / "CMakeCache.txt").read_text())
    with tempfile.TemporaryDirectory() as clone:
        for command in [["git", "clone", "--quiet", SOURCE.as_uri(), "."],
                        ["cmake", "-G", "Ninja", "-B", "build", "-DTIDEMESH_TESTS=OFF", *werror],
                        ["cmake", "--build", "build", "--parallel", str(min(len(os.sched_getaffinity(0)), 12))],
                        ["cmake", "--install", "build", "--prefix", str(prefix)]]:
            subprocess.run(command, cwd=clone, env={**os.environ, "CCACHE_BASEDIR": clone}, check=True)


@pytest.mark.timeout(3600)
def test_the_installed_demo_uses_the_simulator_when_it_lacks_privilege() -> None:
    with tempfile.TemporaryDirectory() as name:
        home = Path(name)
        home.chmod(0o777)
        install(home / "a prefix")
        done = subprocess.run([home / "a prefix/bin/tidemesh-demo"], cwd=home, stdout=subprocess.PIPE,
                              text=True, user="nobody" if os.geteuid() == 0 else None)
        assert done.returncode == 0, done.stdout
        assert "uses the simulator" in done.stdout.splitlines()[0]
        report = json.loads((home / "tidemesh-demo/report.json").read_text())
        assert report["engine"] == "sim"
        for promise, result in report["promises"].items():
            assert promise in done.stdout and result["violations"] == 0
