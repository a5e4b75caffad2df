"""An operator who bans phones and lifts the bans, and a portal that admits them, through any router."""

import contextlib
import itertools
import random
import time
from typing import Callable

from .chores import THIEF
from .district import District
from .frames import mac_of
from .logs import phone
from .record import Listing, Order
from .tables import rows_of

AHEAD = 300  # phones that are admitted before they come, at a load of 1
TURN_S = 1.5  # between orders
PATIENCE_S = 10  # A daemon gives up after 8 s.
OPPOSITE = {"ban": "unban", "unban": "ban", "admit": "unadmit", "unadmit": "admit"}
# The first order for each subject. They are the first phones, and those to be admitted begin captive.
SUBJECTS = ["ban", "admit"] * 6


class Desk:
    def __init__(self, district: District, seed: int, load: int) -> None:
        self._district, self._record = district, district.record
        self._random = random.Random(seed)
        self._ahead = AHEAD * load
        self._next = 0

    def _give(self, command: str, number: int) -> bool:
        district, confirmed = self._district, False
        if answering := sorted(district.answering - ({THIEF} if district.signed else set())):
            began, router = district.now(), self._random.choice(answering)
            mac = mac_of(number).hex(":")
            if district.signed and command in ("ban", "unban"):
                confirmed = district.order(router, command, mac, *district.signed).returncode == 0
            else:
                with contextlib.suppress(OSError):
                    confirmed = bool(district.ask(router, PATIENCE_S, command=command, what=mac))
            self._record.orders.append(Order(began, district.now(), router, command, number, confirmed))
        return confirmed

    def admit_ahead(self) -> None:
        while self._next < len(self._record.kinds) + self._ahead and (
                SUBJECTS[self._next:self._next + 1] == ["admit"] or self._give("admit", self._next)):
            self._next += 1

    def work(self, going: Callable[[], bool]) -> None:
        commands = [*SUBJECTS]
        while going() and not self._record.kinds:
            time.sleep(TURN_S)
        for subject in itertools.takewhile(lambda _: going(), itertools.cycle(range(len(SUBJECTS)))):
            if self._give(commands[subject], subject):
                commands[subject] = OPPOSITE[commands[subject]]
            self.admit_ahead()
            time.sleep(TURN_S)

    def read_lists(self) -> None:
        district = self._district
        for router, command in itertools.product(sorted(district.answering), ["bans", "admissions"]):
            # The tables show a router that is mute. One that gives an error ends the run.
            with contextlib.suppress(TimeoutError, ConnectionRefusedError, FileNotFoundError):
                began, rows = district.now(), rows_of(district.ask(router, PATIENCE_S, command=command))
                self._record.listings.append(
                    Listing(began, district.now(), router, command, [phone(row["phone"]) for row in rows]))
