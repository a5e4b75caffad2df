"""Lets each of the given processes run for only 20 ms in every 120, until standard input closes."""

import os
import select
import signal
import sys
from itertools import count

TURN_S, TURNS = 0.02, 6


def main() -> None:
    pids = [int(word) for word in sys.argv[1:]]
    for turn in count():
        for place, pid in enumerate(pids):
            if (phase := (turn - place) % TURNS) < 2:
                os.kill(pid, signal.SIGSTOP if phase else signal.SIGCONT)
        if select.select([sys.stdin], [], [], TURN_S)[0]:
            break
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    main()
