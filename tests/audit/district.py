"""Real daemons on a grid of lossy veth links, the faults done to them, and the questions asked of them."""

import ctypes
import functools
import json
import random
import shutil
import signal
import socket
import struct
import subprocess
from typing import Any

from rig import BUILD, Network
from rig.packets import IPV4, octets

from .frames import phone_of
from .phones import Crowd
from .radio import Radio
from .record import Clock, Conflict, Fault, Lease, Loop, Record, Table

ROWS = 3
SO_ATTACH_FILTER = 26
# Load the TTL, and keep the packet if it is 2. No path here is long enough to bring 64 down to that.
DYING_PACKETS = struct.pack("HBBI" * 4, 0x30, 0, 0, 8, 0x15, 0, 1, 2, 6, 0, 0, 64, 6, 0, 0, 0)


def grid(routers: int) -> list[tuple[int, int]]:
    """Numbered column by column, so that any four or more consecutive routers are connected."""
    return [(a, b) for a in range(routers) for b in (a + 1, a + ROWS)
            if b < routers and (b == a + ROWS or b % ROWS)]


class District:
    def __init__(self, network: Network, record: Record, now: Clock, seed: int, **settings: object) -> None:
        self.record = record
        self.now = now
        self.routers = [network.router(f"r{number}", False, **settings) for number in range(record.routers)]
        self.radios = [Radio(router) for router in self.routers]
        self.answering: set[int] = set()
        draw = random.Random(seed)
        self._loss: dict[tuple[int, int], float] = {}
        self._cut: set[tuple[int, int]] = set()
        for a, b in record.links:
            network.link(self.routers[a], self.routers[b])
            low, high = (0.2, 0.3) if draw.random() < 0.2 else (0.01, 0.1)
            self._loss |= {(a, b): draw.uniform(low, high), (b, a): draw.uniform(low, high)}
            self._filter(a, b, False)
        for router in self.routers:
            router.settings["control_socket"] = router.folder / "control"

    def _filter(self, a: int, b: int, cut: bool) -> None:
        """Control frames are lost, unicasts after two retries. Probes are not, so one that is lost tells."""
        for near, far in [(a, b), (b, a)]:
            loss = self._loss[near, far]
            rules = "drop" if cut else "\n".join(
                f"ip6 daddr {match} ff00::/8 numgen random mod 10000 < {int(share * 1e4) + 1} drop"
                for match, share in [("==", loss), ("!=", loss ** 3)])
            self.routers[near].nft(f"table netdev r{far}\ndelete table netdev r{far}\ntable netdev r{far} {{\n"
                                   f'chain in {{\ntype filter hook ingress device "to-r{far}" priority 0\n'
                                   f"{rules}\n}}\n}}\n")

    def _note(self, what: str, router: int, peer: int = -1, disk: str = "kept") -> None:
        self.record.faults.append(Fault(self.now(), what, router, peer, disk))

    def cut_only(self, links: set[tuple[int, int]]) -> None:
        for link in sorted(links - self._cut):
            self._note("cut", *link)
            self._filter(*link, True)
        for link in sorted(self._cut - links):
            self._filter(*link, False)
            self._note("mend", *link)
        self._cut = links

    def across(self, *borders: int) -> set[tuple[int, int]]:
        return {(a, b) for a, b in self.record.links if any(a < border <= b for border in borders)}

    def start(self, number: int, disk: str = "kept") -> None:
        router = self.routers[number]
        if disk != "kept":
            shutil.rmtree(router.folder / "state")
        if disk == "old":
            shutil.copytree(router.folder / "backup", router.folder / "state")
        router.start()
        self._note("start", number, disk=disk)
        self.answering.add(number)

    def back_up(self) -> None:
        for router in self.routers:
            shutil.copytree(router.folder / "state", router.folder / "backup",
                            ignore=shutil.ignore_patterns("*.*"))

    def kill(self, *numbers: int) -> None:
        self.note_crashes()
        for number in numbers:
            self.answering.discard(number)
            self._note("kill", number)
            self.routers[number].daemon.send(signal.SIGKILL)
        for number in numbers:
            self.routers[number].daemon.wait()

    def forget(self, number: int) -> None:
        """A dead daemon's kernel goes on forwarding. After a loss of power it would not."""
        router = self.routers[number]
        router.run(*router.program, "--config", router.configure(), "--clean")

    def pause(self, number: int) -> None:
        self.answering.discard(number)
        self._note("pause", number)
        self.routers[number].daemon.send(signal.SIGSTOP)

    def resume(self, number: int) -> None:
        self.routers[number].daemon.send(signal.SIGCONT)
        self._note("resume", number)
        self.answering.add(number)

    def note_crashes(self) -> None:
        self.record.crashes += [f"router {number} ended: {self.routers[number].daemon.output()[-300:]}"
                                for number in self.answering if not self.routers[number].daemon.running()]

    def watch_loops(self, crowd: Crowd) -> None:
        def caught(number: int, listener: socket.socket) -> None:
            self.record.loops.append(Loop(self.now(), number, socket.inet_ntoa(listener.recv(64)[16:20])))

        program = ctypes.create_string_buffer(DYING_PACKETS)
        for number, router in enumerate(self.routers):
            listener = router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
            listener.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                struct.pack("HP", 4, ctypes.addressof(program)))
            crowd.watch(listener.fileno(), functools.partial(caught, number, listener))

    def read_table(self, number: int) -> None:
        def ask(question: str) -> Any:
            return json.loads(subprocess.check_output(
                [BUILD / "tidemeshctl", "--socket", self.routers[number].folder / "control",
                 "--json", question], stderr=subprocess.DEVNULL, timeout=2))

        def phone(mac: str) -> int:
            return phone_of(octets(mac))

        began = self.now()
        try:
            leases, conflicts = ask("leases"), ask("conflicts")
        except subprocess.SubprocessError:
            return  # A router that should have answered is missed by check_answers.
        self.record.tables.append(Table(
            began, self.now(), number,
            [Lease(row["address"], phone(row["phone"]), row["state"], row["holder"], row["remaining_s"],
                   bool(row["location"] and row["location"]["here"])) for row in leases],
            [Conflict(row["address"], phone(row["winner"]), phone(row["loser"])) for row in conflicts]))
