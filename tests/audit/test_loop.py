"""The phones' thread on a busy machine."""

import functools
import socket

import pytest

from .loop import EventLoop


class Machine:
    """Its clock moves only as work is done."""

    def __init__(self) -> None:
        self.t = 0.0
        self.loop = EventLoop(lambda: self.t)

    def work(self, seconds: float) -> None:
        self.t += seconds


def test_answers_are_read_between_rounds_that_overrun() -> None:
    def round_of_probes() -> None:
        if machine.t < 1:
            machine.loop.after(0.2, round_of_probes)
        router.send(b"a")
        machine.work(0.25)

    machine, heard = Machine(), []
    router, phone = socket.socketpair()
    with router, phone:
        machine.loop.watch(phone.fileno(), lambda: heard.append(phone.recv(9)))
        machine.loop.after(0, round_of_probes)
        assert machine.loop.run_while(lambda: machine.t < 1.25) == 0.25
    assert heard == [b"a"] * 5


def test_one_long_action_counts_in_full() -> None:
    machine = Machine()
    machine.loop.after(0, lambda: machine.work(0.6))
    assert machine.loop.run_while(lambda: not machine.t) == 0.6


def test_a_timer_that_waits_through_two_turns_counts_in_full() -> None:
    machine = Machine()
    for delay, seconds in [(0, 0.4), (0.01, 0.4), (0.02, 0.01)]:
        machine.loop.after(delay, functools.partial(machine.work, seconds))
    assert machine.loop.run_while(lambda: machine.t < 0.805) == pytest.approx(0.78)
