"""Real daemons on a grid of lossy veth links, the faults done to them, and the questions asked of them."""

import contextlib
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path
from typing import Iterator

from rig import BUILD, Network, Router
from rig.switching import START_AGAIN
from rig.waiting import repeating

from .internet import Upstream
from .logs import Logs
from .radio import Radio
from .record import Clock, Fault, Record, Relaunch
from .stalls import Stalls, progress
from .starts import Starts, sample

ROWS = 3
LINK_KBPS = 2000
END = b'{"end":true}\n'


def grid(routers: int) -> list[tuple[int, int]]:
    """Numbered column by column, so that any four or more consecutive routers are connected."""
    return [(a, b) for a in range(routers) for b in (a + 1, a + ROWS)
            if b < routers and (b == a + ROWS or b % ROWS)]


class District:
    def __init__(self, network: Network, record: Record, now: Clock, seed: int, narrows: bool, delays: bool,
                 **settings: object) -> None:
        """Links that will be narrowed go through a bridge each, so that the queue is beyond the router.
        Those with a delay end at two ports, which a Delay must join."""
        self.record = record
        self.now = now
        self._network = network
        self.routers = [network.router(f"r{number}", False, **settings) for number in range(record.routers)]
        self.radios = [Radio(router) for router in self.routers]
        self.upstreams = {number: Upstream(self.routers[number]) for number in record.uplinks}
        self.answering: set[int] = set()
        self.signed: list[str] = []  # tidemeshctl's option, if there is an operator's key
        self._draw = draw = random.Random(seed)
        self._loss: dict[tuple[int, int], float] = {}
        self._logs = Logs(record, now)
        self._stalls = Stalls()
        self._starts = Starts()
        self._cut: set[tuple[int, int]] = set()
        self.ports: list[tuple[str, str]] = []  # of each link, in the air
        for a, b in record.links:
            if narrows or delays:
                self._through_air(self.routers[a], self.routers[b], bridged=not delays)
            else:
                network.link(self.routers[a], self.routers[b])
            low, high = (0.2, 0.3) if draw.random() < 0.2 else (0.01, 0.1)
            self._loss |= {(a, b): draw.uniform(low, high), (b, a): draw.uniform(low, high)}
            self._filter(a, b)
        for router in self.routers:
            router.settings["control_socket"] = router.folder / "control"

    def _through_air(self, a: Router, b: Router, bridged: bool) -> None:
        air, bridge = self._network.air, f"{a.name}-and-{b.name}"
        self.ports.append((f"{b.name}-to-{a.name}", f"{a.name}-to-{b.name}"))
        if bridged:
            air.add_bridge(bridge)
        for near, far, port in zip((a, b), (b, a), self.ports[-1]):
            self._network.wire(near, f"to-{far.name}", air, port)
            if bridged:
                air.run(f"ip link set dev {port} master {bridge}")
            near.mesh.append(f"to-{far.name}")

    def _filter(self, a: int, b: int, deaf: tuple[int, ...] = ()) -> None:
        """Control frames are lost, unicasts after two retries. Probes are not, so one that is lost tells."""
        for near, far in [(a, b), (b, a)]:
            loss = self._loss[near, far]
            self.routers[near].lose(f"to-r{far}", near in deaf)
            rules = "\n".join(
                f"ip6 saddr fe80::/10 ip6 daddr {match} ff00::/8 "
                f"numgen random mod 10000 < {int(share * 1e4) + 1} drop"
                for match, share in [("==", loss), ("!=", loss ** 3)])
            self.routers[near].nft(f"table netdev r{far}\ndelete table netdev r{far}\ntable netdev r{far} {{\n"
                                   f'chain in {{\ntype filter hook ingress device "to-r{far}" priority 0\n'
                                   f"{rules}\n}}\n}}\n")

    def _note(self, what: str, router: int, peer: int = -1, disk: str = "kept") -> Fault:
        self.record.faults.append(fault := Fault(self.now(), what, router, peer, disk))
        return fault

    def cut_only(self, links: set[tuple[int, int]]) -> None:
        """Half the cuts leave the link working one way."""
        for link in sorted(links - self._cut):
            began = self.now()
            self._filter(*link, deaf=self._draw.choice([link, link, link[:1], link[1:]]))
            self.record.faults.append(Fault(began, "cut", *link, took_s=self.now() - began))
        for link in sorted(self._cut - links):
            began = self.now()
            self._filter(*link)
            self.record.faults.append(Fault(ended := self.now(), "mend", *link, took_s=ended - began))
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
        if number in self.upstreams:
            self.upstreams[number].powered = True
        self._logs.follow(number, router.daemon.log)
        self.answering.add(number)
        self._starts.begin(self._note("start", number, disk=disk))

    def ask(self, number: int, patience_s: float, **request: str) -> bytes:
        with socket.socket(socket.AF_UNIX) as control:
            control.settimeout(patience_s)
            control.connect(str(self.routers[number].folder / "control"))
            control.sendall(json.dumps(request).encode() + b"\n")
            text = b"".join(iter(lambda: control.recv(1 << 20), b""))
        if not text.endswith(END):
            raise ConnectionAbortedError(request, text[-200:])
        return text

    def order(self, number: int, *words: str | Path) -> "subprocess.CompletedProcess[str]":
        router = self.routers[number]
        return router.attempt(BUILD / "tidemeshctl", "--socket", router.folder / "control", *words)

    def supervised(self) -> contextlib.AbstractContextManager[None]:
        """A daemon that ends for an update is started again."""
        stopping: dict[int, float] = {}

        def look() -> None:
            for number, daemon in enumerate(router.daemon for router in self.routers):
                if number not in stopping and (not daemon.running() or "\nstopping\n" in daemon.output()):
                    self.answering.discard(number)
                    stopping[number] = self._note("stop", number).t
                if number in stopping and not daemon.running():
                    if daemon.wait() != START_AGAIN:
                        self.record.crashes.append(f"router {number} ended with {daemon.wait()}")
                    self.start(number)
                    self.record.turns.append(Relaunch(stopping.pop(number), self.now(), number))

        return repeating(look, 0.1)

    def count_as_cut_off(self, number: int) -> None:
        """For good, though its links still carry frames."""
        self.record.revoked.append(number)
        for link in (link for link in self.record.links if number in link):
            self._note("cut", *link)

    def back_up(self) -> None:
        for router in self.routers:
            shutil.copytree(router.folder / "state", router.folder / "backup",
                            ignore=shutil.ignore_patterns("*.*"))
        self.record.backed_up = self.now()
        ids = [router.ctl("--socket", str(router.folder / "control"), "status")["id"]
               for router in self.routers]
        self.record.hardware = [int(each.partition(".")[0], 16) for each in ids]

    def kill(self, *numbers: int) -> None:
        self.note_crashes()
        for number in numbers:
            self.answering.discard(number)
            self._note("kill", number)
            self.routers[number].daemon.send(signal.SIGKILL)
        for number in numbers:
            self.routers[number].daemon.wait()

    def stop(self, number: int) -> None:
        self.note_crashes()
        self.answering.discard(number)
        self._note("stop", number)
        self.routers[number].stop()

    @contextlib.contextmanager
    def relaunching(self, number: int, cleanly: bool) -> Iterator[None]:
        """The daemon is away for the time of the block, and its kernel's tables stay."""
        began, settings = self.now(), self.routers[number].settings
        self.stop(number) if cleanly else self.kill(number)
        yield
        self.start(number)
        if settings["routes"] == "anchored":
            self.record.relaunches.append(Relaunch(began, self.now(), number))

    def set_keys(self, number: int, *keys: str) -> None:
        self.routers[number].write("key", "".join(f"{key}\n" for key in keys))
        self.routers[number].reload()

    def plug(self, number: int, plugged: bool) -> None:
        self._note("plug" if plugged else "unplug", number)
        self.upstreams[number].plugged = plugged

    def forget(self, number: int) -> None:
        """A dead daemon's kernel goes on forwarding. After a loss of power it would not."""
        self._note("forget", number)
        if self.record.nat and number in self.upstreams:
            self.upstreams[number].lose_power()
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

    @contextlib.contextmanager
    def slowed(self, numbers: list[int]) -> Iterator[None]:
        """No fault is noted, so a slow router has no more time than is promised."""
        began = self.now()
        pids = [str(self.routers[number].daemon.pid) for number in numbers]
        with subprocess.Popen([sys.executable, Path(__file__).with_name("brake.py"), *pids],
                              stdin=subprocess.PIPE):
            yield
        self.record.crawls.append((began, self.now()))

    @contextlib.contextmanager
    def narrowed(self) -> Iterator[None]:
        """Every link has a radio's rate, and a queue of 100 ms."""
        began, air = self.now(), self._network.air
        ports = [port for pair in self.ports for port in pair]
        for port in ports:
            air.run(f"tc qdisc add dev {port} root tbf rate {LINK_KBPS}kbit burst 8k latency 100ms")
        yield
        for port in ports:
            air.run(f"tc qdisc delete dev {port} root")
        self.record.jams.append((began, self.now()))

    def note_crashes(self) -> None:
        self.record.crashes += [f"router {number} ended: {self.routers[number].daemon.output()[-300:]}"
                                for number in self.answering if not self.routers[number].daemon.running()]

    def watch(self) -> None:
        t, known, starting = self.now(), len(self.record.logs), self._starts.under_way.copy()
        self._logs.read()
        pids = {number: self.routers[number].daemon.pid for number in self.answering.copy()}
        self._starts.look(t, self.record.logs[known:],
                          {number: sample(pids[number]) if number in pids else None for number in starting})
        self._stalls.look(self.now(), {number: progress(pid) for number, pid in pids.items()
                                       if number not in self._starts.under_way})

    def finish(self) -> None:
        self._logs.read()
        self.record.faults = sorted(self._starts.postpone(self.record.faults) + self._stalls.faults,
                                    key=lambda fault: fault.t)
        self.record.starts_held_s = self._starts.delays()
