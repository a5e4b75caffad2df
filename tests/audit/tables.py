"""Reads every router's leases and conflicts through its control socket, about once a second."""

import contextlib
import json
import socket
import time
from typing import Any, Callable, NamedTuple

from .district import District
from .logs import phone
from .record import Conflict, Lease, Table

PERIOD_S = 1
PATIENCE_S = 2
END = b'{"end":true}\n'


class Answer(NamedTuple):
    began: float
    ended: float
    router: int
    status: bytes
    leases: bytes
    conflicts: bytes


def _rows(text: bytes) -> list[Any]:
    return list(json.loads(b"[" + b",".join(text.splitlines()[:-1]) + b"]"))


class Tables:
    def __init__(self, district: District) -> None:
        self._district = district
        self._answers: list[Answer] = []  # parsed at the end, to spare the phones

    def _ask(self, router: int, command: str) -> bytes:
        with socket.socket(socket.AF_UNIX) as control:
            control.settimeout(PATIENCE_S)
            control.connect(str(self._district.routers[router].folder / "control"))
            control.sendall(json.dumps({"command": command}).encode() + b"\n")
            text = b"".join(iter(lambda: control.recv(1 << 20), b""))
        if not text.endswith(END):
            raise ConnectionAbortedError(command)
        return text

    def follow(self, router: int, going: Callable[[], bool]) -> None:
        now = self._district.now
        time.sleep(PERIOD_S * router / len(self._district.routers))
        while going():
            began = now()
            if router in self._district.answering:
                with contextlib.suppress(OSError):  # check_answers misses one that should have answered
                    said = [self._ask(router, command) for command in ("status", "leases", "conflicts")]
                    self._answers.append(Answer(began, now(), router, *said))
            time.sleep(max(0, began + PERIOD_S - now()))

    def parse(self) -> list[Table]:
        numbers = {_rows(answer.status)[0]["id"]: answer.router for answer in self._answers}

        def lease(row: Any) -> Lease:
            place = numbers.get(row["location"]["router"], -1) if row["location"] else -1
            return Lease(row["address"], phone(row["phone"]), row["state"], row["holder"], row["remaining_s"],
                         place)

        def table(answer: Answer) -> Table:
            found = _rows(answer.conflicts)
            return Table(answer.began, answer.ended, answer.router, [*map(lease, _rows(answer.leases))],
                         [Conflict(row["address"], phone(row["winner"]), phone(row["loser"])) for row in found
                          if row["kind"] == "address"],
                         [phone(row["winner"]) for row in found if row["kind"] == "clone"])

        return [table(answer) for answer in sorted(self._answers)]
