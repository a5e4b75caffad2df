"""The daemons' logs have no times, so they are read as they grow."""

import functools
import os
from pathlib import Path
from typing import Iterator

from rig.packets import octets

from .frames import phone_of
from .record import Clock, Conflict, Logged, Record

MOST_BYTES = 100_000  # of one log at a time


@functools.cache
def phone(mac: str) -> int:
    return phone_of(octets(mac))


class Logs:
    def __init__(self, record: Record, now: Clock) -> None:
        self._record = record
        self._now = now
        self._files: list[tuple[int, int]] = []  # each router's number, and a descriptor
        self._unfinished: dict[int, bytes] = {}

    def follow(self, router: int, log: Path) -> None:
        self._files.append((router, os.open(log, os.O_RDONLY)))

    def read(self) -> None:
        for router, file in self._files:
            if text := os.read(file, MOST_BYTES):
                text, _, self._unfinished[file] = (self._unfinished.get(file, b"") + text).rpartition(b"\n")
                self._record.logs.append(Logged(self._now(), router, text.decode()))


def lines(record: Record, word: str) -> Iterator[Logged]:
    """Each line that has this word."""
    return (logged._replace(text=line) for logged in record.logs if word in logged.text
            for line in logged.text.splitlines() if word in line.split())


def _fields(line: Logged) -> dict[str, str]:
    return dict(word.split("=") for word in line.text.split()[1:])


def conflicts(record: Record) -> Iterator[tuple[Logged, Conflict]]:
    for line in lines(record, "conflict"):
        said = _fields(line)
        yield line, Conflict(said["address"], phone(said["phone"]), phone(said["other"]))
