"""One kernel TCP connection that is kept busy, and checked by hash when it ends."""

import contextlib
import hashlib
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

from .node import Node
from .waiting import wait_for

SEND_WINDOW_AT = 228  # in struct tcp_info
CHUNK = 8192
TCP_CONGESTION = 13  # Debian's mypy does not know it
TCP_RTO_MAX_MS = 44  # since Linux 6.15


class Transfer:
    """Use it in a `with` block. `client` connects to `server` at `address`, and downloads."""

    def __init__(self, server: Node, address: str, client: Node) -> None:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with server.socket(family) as listener:
            listener.bind((address, 0))
            listener.listen()
            listener.settimeout(30)
            with client.inside():
                self._in = socket.create_connection(listener.getsockname()[:2], timeout=30)
            self._out, peer = listener.accept()
        self.client_seen_as: str = peer[0]
        self.received = 0
        self._in.settimeout(None)
        # A small backlog lets the transfer end soon after it is told to.
        self._out.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * CHUNK)
        # Not the machine's choice: BBR takes a token bucket's burst for the link's rate, and then crawls.
        self._out.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
        # On links that lose a tenth of all packets, TCP's own backoff can idle a working path for a minute.
        # With this bound it cannot, and the connection breaks after an outage of half a minute instead.
        with contextlib.suppress(OSError):
            self._out.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 2000)
        self._ending = False
        self._threads = ThreadPoolExecutor(2)
        self._sent_hash = self._threads.submit(self._send)
        self._received_hash = self._threads.submit(self._receive)

    def _send(self) -> str:
        digest = hashlib.sha256()
        while not self._ending:
            chunk = os.urandom(CHUNK)
            self._out.sendall(chunk)
            digest.update(chunk)
        self._out.shutdown(socket.SHUT_WR)
        return digest.hexdigest()

    def _receive(self) -> str:
        digest = hashlib.sha256()
        while chunk := self._in.recv(CHUNK):
            digest.update(chunk)
            self.received += len(chunk)
        return digest.hexdigest()

    def senders_window(self) -> int:
        """The receiver's window in bytes, as the sender last heard it."""
        info = self._out.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEND_WINDOW_AT + 4)
        return int.from_bytes(info[SEND_WINDOW_AT:], sys.byteorder)

    def wait_for_progress(self, after: str) -> None:
        """Waits for more data than can have been on its way already."""
        goal = self.received + 12 * CHUNK

        def progressed() -> bool:
            assert not self._received_hash.done(), f"the connection broke after {after}"
            return self.received >= goal

        wait_for(f"the transfer to go on after {after}", progressed, timeout=60)

    def __enter__(self) -> "Transfer":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self._ending = True
        try:
            if failure is None:
                assert self._received_hash.result(timeout=60) == self._sent_hash.result(timeout=60)
        finally:
            for end in [self._in, self._out]:
                # Only a shutdown wakes a thread that is blocked on the socket.
                with end, contextlib.suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)
            self._threads.shutdown()
