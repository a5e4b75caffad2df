"""A node that runs tidemeshd."""

import contextlib
import fcntl
import json
import os
import re
import signal
import struct
from pathlib import Path
from typing import Any, Iterator

from .node import Argument, Node, Process, tail
from .waiting import wait_for

SOURCE = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("TIDEMESH_BUILD", SOURCE / "build")).resolve()

POOL = "100.64.0.0/14"
GATEWAY = "100.64.0.1"
GATEWAY_MAC = "02:74:69:64:65:01"
CONTROL_SOCKET = "/run/tidemesh/control"
KEY = "00112233445566778899aabbccddeeff" * 2


class Router(Node):
    def __init__(self, name: str, folder: Path) -> None:
        super().__init__(name, folder)
        self.program: list[Argument] = [BUILD / "tidemeshd"]
        self.mesh: list[str] = []
        # The configuration file's keys. One set to None is left out.
        self.settings: dict[str, object] = {
            "pool": POOL,
            "key_file": self.write("key", KEY + "\n"),
            "mesh": self.mesh,
            "state_dir": folder / "state",
            "unsigned_orders": True,
            "dns": [],
            "isolate_phones": False,  # most tests probe from one phone to another
        }
        self._daemon: Process | None = None
        self._starting = False

    @property
    def daemon(self) -> Process:
        assert self._daemon, f"{self.name} was never started"
        return self._daemon

    def configure(self, **settings: object) -> Path:
        """Changes these keys and writes the file."""
        self.settings.update(settings)
        lines = [f"{key} = {json.dumps(value, default=str)}\n"
                 for key, value in self.settings.items() if value is not None]
        return self.write("tidemesh.toml", "".join(lines))

    def start(self, **settings: object) -> None:
        """Returns at once. Whatever asks or signals the daemon first waits for it to listen."""
        self.launch(self.configure(**settings))

    def launch(self, config: Path) -> None:
        self._daemon = self.spawn("tidemeshd", *self.program, "--config", config)
        self._starting = True

    def listens(self) -> bool:
        sockets = Path(f"/proc/{self.pid}/net/unix").read_text(errors="replace")
        listening = re.findall(r" 00010000 0001 01 +\d+ (.+)", sockets)
        return CONTROL_SOCKET in listening or str(self.settings.get("control_socket")) in listening

    def wait_to_listen(self) -> None:
        """Until then a question is refused, and a signal kills. A daemon that has ended is not waited for."""
        if self._starting:
            wait_for(f"{self.name} to listen", lambda: self.listens() or not self.daemon.running())
            self._starting = False

    def _command(self, argv: tuple[Argument, ...]) -> list[str]:
        if any("tidemeshctl" in str(word) for word in argv):
            self.wait_to_listen()
        return super()._command(argv)

    def wait_ready(self) -> None:
        def ready() -> bool:
            assert self.daemon.running(), f"tidemeshd ended on {self.name}: {self.daemon.output()}"
            answer = self.attempt(BUILD / "tidemeshctl", "--json", "status")
            return answer.returncode == 0 and bool(json.loads(answer.stdout)["ready"])

        wait_for(f"{self.name} to be ready", ready)

    def reload(self, **settings: object) -> None:
        self.wait_to_listen()
        self.configure(**settings)
        self.daemon.send(signal.SIGHUP)

    def stop(self) -> None:
        self.wait_to_listen()
        assert self.daemon.stop() == 0, self.daemon.output()

    def kill(self) -> None:
        """Like a service manager, it outwaits a child that was being spawned, which has the daemon's ports."""
        if self.daemon.running():
            self.daemon.stop(signal.SIGKILL)
            sockets = Path(f"/proc/{self.pid}/net/udp6")
            wait_for("Babel's port to be free", lambda: f":{6696:X} " not in sockets.read_text())

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        self.wait_to_listen()
        self.daemon.send(signal.SIGSTOP)
        try:
            yield
        finally:
            self.daemon.send(signal.SIGCONT)

    @contextlib.contextmanager
    def tun(self, name: str) -> Iterator[int]:
        """A mesh interface with no link-layer header or address, like WireGuard's. Gives its far end."""
        set_interface, tun_with_bare_packets = 0x400454CA, 0x1001
        with self.inside():
            end = os.open("/dev/net/tun", os.O_RDWR)
        try:
            fcntl.ioctl(end, set_interface, struct.pack("16sH22x", name.encode(), tun_with_bare_packets))
            self.run(f"ip link set {name} addrgenmode none")
            self.mesh.append(name)
            yield end
        finally:
            os.close(end)

    def ctl(self, *words: str) -> Any:
        """The answer of `tidemeshctl --json`. The default socket serves, since /run is the node's own."""
        return json.loads(self.run(BUILD / "tidemeshctl", "--json", *words))

    def number(self, name: str) -> int:
        """A figure of `status`, or else a counter."""
        status = self.ctl("status")
        return int(status.get(name, status["counters"].get(name, 0)))

    def hosts(self, address: str) -> bool:
        """Whether this router believes that the phone is here."""
        return any(lease["address"] == address and lease["location"] and lease["location"]["here"]
                   for lease in self.ctl("leases"))

    def wait_for_winner(self) -> str:
        """The MAC address that wins the first conflict."""
        (winner, *_) = wait_for("a conflict", lambda: [str(found["winner"]) for found in self.ctl("conflicts")])
        return winner

    def describe(self) -> str:
        parts = [super().describe()]
        if self._daemon and self.listens():
            self._daemon.send(signal.SIGCONT)
            for question in ["status", "neighbours", "routes", "leases"]:
                answer = self.attempt("timeout", 2, BUILD / "tidemeshctl", question)
                parts.append(f"$ tidemeshctl {question}\n{tail(answer.stdout + answer.stderr, 150)}")
        return "".join(parts)
