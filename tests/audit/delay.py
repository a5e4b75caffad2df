"""Carries each frame across its link late. The kernel may have no netem, so a process does it."""

import contextlib
import multiprocessing
import select
import socket
import time
from collections import deque
from multiprocessing.connection import Connection

from rig import Node
from rig.packets import EVERY_PROTOCOL, SO_RCVBUFFORCE


class Delay:
    """It forks, so it must be made before any thread."""

    def __init__(self, air: Node, pairs: list[tuple[str, str]], seconds: float) -> None:
        self._seconds = seconds
        self._ways: dict[int, tuple[socket.socket, socket.socket]] = {}  # by the first one's descriptor
        for pair in pairs:
            near, far = (self._open(air, port) for port in pair)
            self._ways |= {near.fileno(): (near, far), far.fileno(): (far, near)}
        self._pipe, theirs = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(target=self._run, args=[theirs])
        self._process.start()
        theirs.close()

    @staticmethod
    def _open(air: Node, port: str) -> socket.socket:
        end = air.socket(socket.AF_PACKET, socket.SOCK_RAW)
        end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        end.bind((port, EVERY_PROTOCOL))
        end.setblocking(False)
        return end

    def _run(self, pipe: Connection) -> None:
        self._pipe.close()  # so that the audit's end, however it comes, ends this too
        waiting = select.epoll()
        for descriptor in [pipe.fileno(), *self._ways]:
            waiting.register(descriptor, select.EPOLLIN)
        flying: deque[tuple[float, socket.socket, bytes]] = deque()
        lag = 0.0
        while True:
            ready = waiting.poll(max(0, flying[0][0] - time.monotonic()) if flying else None)
            now = time.monotonic()
            for descriptor, _ in ready:
                if descriptor not in self._ways:
                    with contextlib.suppress(BrokenPipeError):
                        pipe.send(lag)
                    return
                near, far = self._ways[descriptor]
                flying.append((now + self._seconds, far, near.recv(2048)))
            while flying and flying[0][0] <= now:
                due, far, frame = flying.popleft()
                lag = max(lag, now - due)
                with contextlib.suppress(OSError):  # a narrowed link's queue is full
                    far.send(frame)

    def finish(self) -> float:
        """The most by which any frame was later than it should have been."""
        self._pipe.send(None)
        return float(self._pipe.recv())

    def close(self) -> None:
        self._process.kill()
        self._process.join()
