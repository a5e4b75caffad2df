"""What phones do on the internet, with the kernel's own TCP and UDP, and a record of all that goes wrong."""

import asyncio
import collections
import contextlib
import fcntl
import itertools
import random
import socket
import struct
import termios
import time
from typing import Any, Coroutine, Iterator

from rig import Node, Phone
from rig.border import SERVER, SERVER6
from rig.providers import family_of

PORT = 4443
REQUEST = struct.Struct("!II")  # a flow's number, and the bytes wanted
LONG_GAP_S = 2.5
HANG_S = 60


class Traffic:
    def __init__(self, server: Node, seed: int) -> None:
        self.server, self.dice, self.began = server, random.Random(seed), time.monotonic()
        self.loop = asyncio.get_running_loop()
        self.numbers = itertools.count(1)
        self.seen_as: dict[int, tuple[str, int]] = {}
        self.titles: dict[int, str] = {}
        self.counts: collections.Counter[str] = collections.Counter()
        self.exits: collections.Counter[str] = collections.Counter()  # of new IPv4 connections
        self.gaps: dict[str, list[float]] = collections.defaultdict(list)
        self.tasks: set[asyncio.Task[None]] = set()
        self.over = False
        for address in [SERVER, SERVER6]:
            self.spawn(self.accept(address))
            end = server.socket(family_of(address), socket.SOCK_DGRAM)
            end.bind((address, PORT))
            end.setblocking(False)
            self.loop.add_reader(end, self.echo, end)

    def now(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        print(f"{self.now():7.2f} {text}\n", end="", flush=True)

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self.loop.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def note(self, what: str, number: int, detail: object = "") -> None:
        self.counts[what] += 1
        self.say(f"{what} {self.titles[number]} by {self.seen_as.get(number)}: {detail}")

    async def accept(self, address: str) -> None:
        with self.server.socket(family_of(address)) as listener:
            listener.bind((address, PORT))
            listener.listen(4096)
            listener.setblocking(False)
            while True:
                self.spawn(self.serve(*await self.loop.sock_accept(listener)))

    async def serve(self, end: socket.socket, peer: tuple[str, int]) -> None:
        with end, contextlib.suppress(OSError):
            while request := await self.loop.sock_recv(end, REQUEST.size):
                number, size = REQUEST.unpack(request)
                if number not in self.seen_as and ":" not in peer[0]:
                    self.exits[peer[0]] += 1
                self.seen_as[number] = peer[:2]
                await self.loop.sock_sendall(end, bytes([number % 256]) * size)

    def echo(self, end: socket.socket) -> None:
        with contextlib.suppress(OSError):
            request, peer = end.recvfrom(REQUEST.size)
            number, _ = REQUEST.unpack(request)
            if self.seen_as.setdefault(number, peer[:2]) != peer[:2]:
                self.note("MOVED", number, peer[:2])
                self.seen_as[number] = peer[:2]
            end.sendto(request, peer)

    def open(self, kind: str, phone: Phone, address: str, style: int) -> tuple[int, socket.socket]:
        number, end = next(self.numbers), phone.socket(family_of(address), style)
        self.titles[number] = f"{phone.name}'s {kind} of {self.now():.2f}"
        self.counts[kind] += 1
        end.setblocking(False)
        return number, end

    async def connection(self, kind: str, phone: Phone, address: str, size: int, pause: float = 0,
                         life: float = 0) -> None:
        """Asks for so many bytes, again after each pause, for as long as it lives."""
        number, end = self.open(kind, phone, address, socket.SOCK_STREAM)
        began = self.now()
        try:
            async with asyncio.timeout(HANG_S):
                await self.loop.sock_connect(end, (address, PORT))
            self.gaps[f"connect {end.family.name}"].append(self.now() - began)
            while True:
                await self.loop.sock_sendall(end, REQUEST.pack(number, size))
                await self.receive(number, end, size)
                if self.now() >= began + life or self.over:
                    break
                await asyncio.sleep(pause * self.dice.uniform(0.8, 1))
        except TimeoutError:
            self.note("backed off" if await self.is_acknowledged(number, end) else "HUNG", number)
        except OSError as error:
            self.note("RESET", number, error)
        finally:
            end.close()

    async def is_acknowledged(self, number: int, end: socket.socket) -> bool:
        """A server whose retries met full queues or faults is silent for a minute, though the way is open."""
        with contextlib.suppress(OSError):
            end.send(REQUEST.pack(number, 0))
            for _ in range(HANG_S):
                await asyncio.sleep(1)
                if not any(fcntl.ioctl(end, termios.TIOCOUTQ, bytes(4))):
                    return end.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
        return False

    async def receive(self, number: int, end: socket.socket, size: int) -> None:
        while size:
            async with asyncio.timeout(HANG_S):
                data = await self.loop.sock_recv(end, size)
            if not data or data.strip(bytes([number % 256])):
                raise OSError("wrong bytes")
            size -= len(data)
            self.counts["bytes"] += len(data)

    async def call(self, kind: str, phone: Phone, address: str, pause: float, life: float) -> None:
        """Begins with a handshake, as a real one does."""
        number, end = self.open(kind, phone, address, socket.SOCK_DGRAM)
        began, answered = self.now(), False
        unanswered: list[float] = []

        def hear() -> None:
            nonlocal answered
            with self.refusals_noted(number):
                end.recv(REQUEST.size)
                answered = True
                if unanswered and (gap := self.now() - unanswered[0]) > 0.25 and pause < 1:
                    self.gaps[f"{kind} {end.family.name}"].append(gap)
                    if gap > LONG_GAP_S:
                        self.note("gap", number, f"{gap:.1f} s")
                unanswered.clear()

        with end:
            end.connect((address, PORT))
            self.loop.add_reader(end, hear)
            while self.now() < began + life and not self.over or len(unanswered) > 1:
                if unanswered and self.now() > unanswered[0] + HANG_S + 3 * pause:
                    self.note("HUNG", number)
                    break
                unanswered.append(self.now())
                with self.refusals_noted(number):
                    end.send(REQUEST.pack(number, 0))
                await asyncio.sleep(pause if answered else 0.5)
            self.loop.remove_reader(end)

    @contextlib.contextmanager
    def refusals_noted(self, number: int) -> Iterator[None]:
        try:
            yield
        except BlockingIOError:
            pass
        except OSError as error:
            self.note("RESET" if number in self.seen_as else "refused", number, error)
