"""The package that cpack makes. It is unpacked into a folder, never installed on this machine."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from rig import BUILD, KEY, SOURCE, Network, Transfer
from rig.void import faults, judging, void

UNIT = "usr/lib/systemd/system/tidemesh.service"


@pytest.fixture
def root(net: Network) -> Path:
    """The package's files, with its control files in DEBIAN."""
    subprocess.run(["cpack", "-G", "DEB", "--config", BUILD / "CPackConfig.cmake", "-B", net.folder / "cpack"],
                   check=True)
    package, = (net.folder / "cpack").glob("tidemesh_*.deb")
    subprocess.run(["dpkg-deb", "--raw-extract", package, net.folder / "root"], check=True)
    return net.folder / "root"


def quiet_success(*argv: str | Path) -> str:
    done = subprocess.run(argv, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def test_its_parts_are_in_order(root: Path) -> None:
    assert re.search(r"^Depends: .*libnettle", (root / "DEBIAN/control").read_text(), re.M)
    for name in [program.name for program in (root / "usr/bin").iterdir()] + ["tidemesh.toml"]:
        page, = (root / "usr/share/man").glob(f"man*/{name}.[158]")
        assert "SYNOPSIS" in quiet_success("man", "--warnings", "--local-file", page)

    examples = root / "usr/share/doc/tidemesh/examples"
    (examples / "key").write_text(KEY)
    (examples / "key").chmod(0o600)
    check: list[str | Path] = [root / "usr/bin/tidemeshd", "--config", examples / "tidemesh.toml", "--check"]
    assert "operator_key" in subprocess.run(check, capture_output=True, text=True).stderr
    with open(examples / "tidemesh.toml", "a") as file:
        subprocess.run([root / "usr/bin/tidemeshctl", "new-operator-key", examples / "secret"],
                       stdout=file, check=True)
    subprocess.run(check, check=True)


def test_systemd_accepts_the_unit(net: Network, root: Path) -> None:
    node = net.node("host")
    node.run("mount", "--bind", root / "usr/bin", "/usr/local/bin")
    done = node.attempt("systemd-analyze", "verify", "--man=no", root / UNIT)
    assert (done.returncode, done.stderr) == (0, "")


def test_the_capabilities_of_the_unit_are_enough(net: Network, root: Path) -> None:
    granted = re.findall(r"\bCAP_(\w+)", (root / UNIT).read_text())
    bounds = ",".join(["-all", *(f"+{name.lower()}" for name in granted)])
    routers = net.line(3)
    for router in routers:
        router.program = ["setpriv", "--no-new-privs", f"--bounding-set={bounds}", root / "usr/bin/tidemeshd"]
    net.start(*routers)
    still, walker = net.phone("still", routers[0]), net.phone("walker", routers[1])
    walker.lease()
    with Transfer(still, still.lease(), walker) as download:
        walker.roam(routers[2])
        download.wait_for_progress("the roam")


@pytest.mark.lab
@pytest.mark.long
def test_its_demo_needs_no_checkout(net: Network, root: Path) -> None:
    node = net.node("host")
    node.run("mount", "-t", "tmpfs", "tmpfs", SOURCE)
    output = node.run(root / "usr/bin/tidemesh-demo", timeout=500)
    assert "roam_reached" in output and "need root" not in output
    assert (node.folder / "tidemesh-demo/report.html").exists()
    if reason := re.search("^VOID: (.*)", output, re.M):  # and then the simulator has judged the same scenario
        void(reason[1])


@pytest.mark.lab
def test_its_lab_can_set_a_routers_clock(net: Network, root: Path) -> None:
    node = net.node("host")
    lines = [{"scenario": "clock", "seconds": 3}, {"router": 0}, {"router": 1}, {"link": [0, 1]},
             {"phone": 0, "at": 0}, {"t": 1, "do": "clock", "routers": [1], "offset_s": 86400}]
    scenario = node.write("clock.jsonl", "".join(json.dumps(line) + "\n" for line in lines))
    done = node.attempt(root / "usr/bin/tidemesh-lab", "run", scenario, "--engine", "procs", "--out", "out")
    with judging(done.returncode, node.folder / "out") as report:
        assert faults(report) == 0, done.stdout
