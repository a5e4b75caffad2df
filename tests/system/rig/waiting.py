"""Tests wait on conditions, never for a guessed time."""

import time
from typing import Callable, TypeVar

T = TypeVar("T")

POLL_S = 0.05


def wait_for(what: str, condition: Callable[[], T], timeout: float = 30) -> T:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(POLL_S)
    return value


def holds_for(what: str, condition: Callable[[], object], seconds: float) -> None:
    """For showing that something does not happen."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert condition(), f"no longer true: {what}"
        time.sleep(POLL_S)
