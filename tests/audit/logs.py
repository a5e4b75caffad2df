"""The daemons' logs have no times, so they are read as they grow."""

from pathlib import Path
from typing import Iterator, TextIO

from rig.packets import octets

from .frames import phone_of
from .record import Clock, Conflict, Logged, Record


def phone(mac: str) -> int:
    return phone_of(octets(mac))


class Logs:
    def __init__(self, record: Record, now: Clock) -> None:
        self._record = record
        self._now = now
        self._open: list[tuple[int, TextIO]] = []
        self._unfinished: dict[TextIO, str] = {}

    def follow(self, router: int, log: Path) -> None:
        self._open.append((router, log.open()))

    def read(self) -> None:
        for router, log in self._open:
            if text := log.read():
                text, _, self._unfinished[log] = (self._unfinished.get(log, "") + text).rpartition("\n")
                self._record.logs.append(Logged(self._now(), router, text))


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


def revocations(record: Record) -> Iterator[tuple[float, str, int]]:
    for line in lines(record, "revoked"):
        said = _fields(line)
        yield line.t, said["address"], phone(said["phone"])
