"""Tests wait on conditions, never for a guessed time."""

import contextlib
import threading
import time
from typing import Callable, Iterator, TypeVar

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


@contextlib.contextmanager
def repeating(step: Callable[[], None], pause_s: float = 0) -> Iterator[None]:
    """Calls `step` again and again, in another thread, until the block ends."""
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(pause_s):
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
