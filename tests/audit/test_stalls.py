"""Only a daemon that wanted to run, and could not, counts as paused."""

import subprocess
import time

import pytest

from .stalls import Stalls, progress


@pytest.mark.parametrize("readings, paused", [
    (["5"] * 4, True), (["5"] * 2, False), (["5", "6", "7", "8"], False), ([None] * 4, False)],
    ids=["held up", "briefly", "spinning", "asleep"])
def test_a_pause_is_noted(readings: list[str | None], paused: bool) -> None:
    stalls = Stalls()
    for turn, cpu in enumerate([*readings, None]):
        stalls.look(turn / 10, {3: cpu})
    assert [fault[:3] for fault in stalls.faults] == [(0, "pause", 3), (0.4, "resume", 3)] * paused


def test_a_sleeping_process_is_not_held_up() -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as sleeper:
        while progress(sleeper.pid):
            time.sleep(0.01)
        assert sleeper.poll() is None
