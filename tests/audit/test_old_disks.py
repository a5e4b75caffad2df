"""Lease files of earlier releases open whole."""

import contextlib
import json
import tempfile
import time
from pathlib import Path
from typing import Iterator

import pytest

from rig import Network

from . import frames
from .logs import phone
from .old_disks import FOLDER, Desk

OPENING_S = 10  # that the earlier release had counted down when it was asked


@pytest.fixture
def desk() -> Iterator[Desk]:
    # Not tmp_path: the path of a Unix socket must be short.
    with tempfile.TemporaryDirectory(dir="/tmp") as folder, contextlib.closing(Network(Path(folder))) as net:
        yield Desk(net, "router")


@pytest.mark.lab  # for a stage that has root
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_an_old_lease_file_opens_whole_and_outlives_its_rewriting(desk: Desk, version: str) -> None:
    def check_table() -> None:
        table = desk.table()
        assert table.keys() - stranger == before.keys()
        for record in before.keys() - {renewed}:
            assert before[record] - (time.monotonic() - began) <= table[record] <= before[record] + OPENING_S

    # A lease that an old router ended at its phone's release stays ended.
    before = json.loads((FOLDER / f"{version}.json").read_text().replace("released", "revoked"))
    renewed, coveted, *_ = (record for record in before if record.endswith("firm"))
    stranger: set[str] = set()
    began = time.monotonic()
    desk.open((FOLDER / f"{version}.leases").read_bytes())
    check_table()

    address, mac, _ = renewed.split()
    answer = desk.ask(phone(mac), frames.REQUEST, own=address)
    assert (answer.kind, answer.address, answer.terms.lease_s) == (frames.ACK, address, 3600)
    answer = desk.ask(99, frames.DISCOVER, wish=coveted.split()[0])
    assert answer.address != coveted.split()[0]
    stranger.add(f"{answer.address} {frames.mac_of(99).hex(':')} tentative")

    desk.router.kill()
    desk.router.start()
    desk.router.wait_ready()
    check_table()
