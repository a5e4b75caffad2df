"""One run of the lab on two machines, which here are two processes on loopback."""

import os
import signal
from pathlib import Path
from typing import Callable, Iterator

import pytest

from rig import Network, Node
from rig.lab import PEER_TIMING, ROUTERS, Run, check_peer_handovers
from rig.void import faults

pytestmark = pytest.mark.lab

Start = Callable[..., Run]


@pytest.fixture
def host(net: Network) -> Node:
    return net.node("host")  # on its loopback, no other test can take a port


@pytest.fixture
def start(host: Node, tmp_path: Path) -> Iterator[Start]:
    runs: list[Run] = []

    def start_machine(index: int, *options: str, machines: str = "127.0.0.1:7100,127.0.0.1:7101") -> Run:
        runs.append(Run(tmp_path / str(len(runs))))
        with host.inside():
            runs[-1].start("--machines", machines, "--index", str(index), *options)
        return runs[-1]

    yield start_machine
    for run in runs:
        run.close()


def test_two_machines_make_one_report(start: Start) -> None:
    first, second = start(0), start(1)
    first.await_time_zero()
    assert len(first.daemons()) == len(second.daemons()) == ROUTERS // 2
    with first.judging() as report:
        assert faults(report) == 0 and second.status() == 0
        assert report["handover_ms"]["samples"] == ROUTERS - 1 and report["handover_ms"]["max"] < 1e9
        assert report["promises"]["lease_known"]["checked"] == ROUTERS
        assert report["other_checks"]["tables_equal"]["checked"] == ROUTERS - 1
        assert report["machines"]["count"] == 2 and report["machines"]["letters"] > 100
        assert not (second.out / "report.json").exists()


def test_lost_datagrams_are_made_good(host: Node, start: Start) -> None:
    host.run("nft", "table ip lossy { chain in { type filter hook input priority 0; "
             "meta l4proto udp numgen inc mod 23 == 0 drop; }; }")
    first = start(0)
    start(1)
    # A repeated frame is late, so the run may be void. It ends only once every parcel has come.
    assert first.status() in (0, 3)
    report = first.report()
    assert faults(report) == 0 and report["machines"]["datagrams_resent"] > 0


def test_a_machine_that_stalls_voids_the_report(start: Start) -> None:
    first, second = start(0), start(1)
    first.await_time_zero()
    second.stall(0.5)
    assert first.status() == 3
    between = first.report()["machines"]
    assert between["late_max_ms"] > 100
    assert between["datagrams_resent"] < 10, "what is only late is not sent again"


def test_a_lost_machine_voids_the_run(start: Start) -> None:
    first, second = start(0), start(1)
    first.await_time_zero()
    os.kill(second.pid, signal.SIGKILL)
    assert first.status() == 3
    assert "machine 1" in first.last_line() and "silent" in first.last_line()


@pytest.mark.parametrize("emptied", ["disk0/0/leases", "disk?/*/leases"])
def test_leases_are_looked_for_after_a_crash(start: Start, tmp_path: Path, emptied: str) -> None:
    def disk(index: int) -> list[str]:
        return ["--state", str(tmp_path / f"disk{index}"), "--tail", "0"]

    crashing = [start(index, *disk(index), "--leases", str(tmp_path / f"leases{index}")) for index in (0, 1)]
    crashing[0].await_time_zero()
    for run in crashing:
        run.close()
    refused = start(0, *disk(0))
    assert refused.status() == 2 and "is not empty" in refused.last_line()
    leases = tmp_path / "leases"
    leases.write_text("".join((tmp_path / f"leases{index}").read_text() for index in (0, 1)))
    last_written = max((tmp_path / f"leases{index}").stat().st_mtime for index in (0, 1))
    os.utime(leases, (last_written, last_written))
    for file in tmp_path.glob(emptied):
        file.write_text("")
        file.with_name("table").unlink(missing_ok=True)

    first, _ = [start(index, *disk(index), "--recover", str(leases)) for index in (0, 1)]
    lost = "*" in emptied  # each lease is on two disks
    with first.judging() as report:
        assert (faults(report) > 0) == lost
        assert report["promises"]["lease_saved"] == {"checked": ROUTERS, "violations": lost * ROUTERS}
        assert report["other_checks"]["routers_ran"]["violations"] == 0
        assert ("4 of 4 routers lack the tentative lease" in first.output.read_text()) == lost


@pytest.mark.parametrize("option, complaint", [("--seed", "another scenario"), ("--tail", "other options")])
def test_machines_that_differ_both_refuse(start: Start, option: str, complaint: str) -> None:
    for run in start(0), start(1, option, "9"):
        assert run.status() == 2 and complaint in run.last_line()


def test_a_missing_machine_is_named(start: Start) -> None:
    run = start(0, "--wait", "1")
    assert run.status() == 2 and "machine 1" in run.last_line() and "has not answered" in run.last_line()


@pytest.mark.parametrize("machines, complaint", [
    ("127.0.0.1,127.0.0.1:2", "is not HOST:PORT"),
    ("127.0.0.1:70000,127.0.0.1:2", "is not HOST:PORT"),
    ("127.0.0.1:2,127.0.0.1:2", "comes twice"),
    ("0.0.0.0:1,127.0.0.1:2", "not the address of one machine"),
    ("127.0.0.1:2", "two addresses or more"),
])
def test_bad_addresses_are_explained(start: Start, machines: str, complaint: str) -> None:
    run = start(0, machines=machines)
    assert run.status() == 2 and complaint in run.last_line()


@pytest.mark.long
def test_a_peer_gives_up_a_phone_that_walks_to_another_machine(start: Start) -> None:
    first, second = (start(index, "--daemon", "babeld", *PEER_TIMING) for index in (0, 1))
    with first.judging() as report:
        assert second.status() == 0
        check_peer_handovers(report)
