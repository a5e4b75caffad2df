"""Numbered probes and downloads from a server. The phones speak first, so both pass through NAT."""

import contextlib
import socket
import struct
import time

from rig import Node, Phone
from rig.border import SERVER

PROBE_S = 0.01
PROBE_MARK = b"ladder-probe"
SO_TIMESTAMPNS = 35
BLOCK = bytes(65536)


class Traffic:
    """It flows only during run()."""

    def __init__(self, server: Node, phone: Phone, downloaders: list[Phone]) -> None:
        self._downloads: list[tuple[socket.socket, socket.socket]] = []
        with server.socket() as listener:
            listener.bind((SERVER, 0))
            listener.listen()
            for downloader in downloaders:
                sink = downloader.socket()
                sink.connect(listener.getsockname())
                self._downloads.append((listener.accept()[0], sink))
        self._sender = server.socket(kind=socket.SOCK_DGRAM)
        self._sender.bind((SERVER, 0))
        self._sender.settimeout(10)
        self._receiver = phone.socket(kind=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._receiver.sendto(b"begin", self._sender.getsockname())
        _, self._target = self._sender.recvfrom(16)
        self.sent = self.doubled = self.downloaded = 0
        self._arrivals: dict[int, float] = {}  # the kernel's time of receipt, by the probe's number
        self._began = time.time()

    def close(self) -> None:
        for source, sink in [(self._sender, self._receiver), *self._downloads]:
            source.close()
            sink.close()

    def run(self, seconds: float) -> None:
        end = time.time() + seconds
        while (due := self._began + self.sent * PROBE_S) < end:
            time.sleep(max(0, due - time.time()))
            self._sender.sendto(struct.pack("I", self.sent) + PROBE_MARK, self._target)
            self.sent += 1
            if self.sent % 5 == 0:
                self._collect()
        time.sleep(max(0, end - time.time()))

    def _collect(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                probe, notes, _, _ = self._receiver.recvmsg(64, 64)
                seconds, nanoseconds = struct.unpack("qq", notes[0][2])
                (number,) = struct.unpack_from("I", probe)
                self.doubled += number in self._arrivals
                self._arrivals.setdefault(number, seconds + nanoseconds / 1e9)
        for source, sink in self._downloads:
            with contextlib.suppress(BlockingIOError):
                source.send(BLOCK, socket.MSG_DONTWAIT)
            with contextlib.suppress(BlockingIOError):
                self.downloaded += len(sink.recv(len(BLOCK), socket.MSG_DONTWAIT))

    def times(self, first: int, end: int) -> list[float]:
        """When the probes with those numbers came, earliest first."""
        return sorted(self._arrivals[number] for number in range(first, end) if number in self._arrivals)
