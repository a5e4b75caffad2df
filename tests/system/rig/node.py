"""A host of its own: private network, processes, host name, /etc, /var and /run."""

import contextlib
import ctypes
import os
import shlex
import signal
import socket
import subprocess
from pathlib import Path
from typing import BinaryIO, Iterator

from .loss import attach_loss
from .waiting import wait_for

Argument = str | int | Path

# Process 1 of a node. It lives until its input closes, which the kernel sees to however the test ends,
# and every other process of the node dies with it. It ignores SIGCHLD so that orphans are reaped.
# The machine's interfaces are hidden, and the node's own are not shown: to remove any interface, the kernel
# searches every mounted sysfs, while it holds the lock that all namespaces share.
INIT = """
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /sys/class/net
for folder in etc var; do
  scratch=/run/overlay/$folder
  mkdir -p $scratch/upper $scratch/work
  mount -t overlay overlay -o lowerdir=/$folder,upperdir=$scratch/upper,workdir=$scratch/work /$folder
done
ip link set lo up
echo "$0" > /proc/sys/kernel/hostname
echo ready
exec env --ignore-signal=CHLD cat
"""

_libc = ctypes.CDLL(None, use_errno=True)


def _setns(descriptor: int) -> None:
    if _libc.setns(descriptor, 0) != 0:
        raise OSError(ctypes.get_errno(), "setns")


def tail(text: str, lines: int = 40) -> str:
    return "".join(f"{line}\n" for line in text.splitlines()[-lines:])


class Process:
    """A program in the background. Its output goes to `log`."""

    def __init__(self, popen: "subprocess.Popen[bytes]", log: Path) -> None:
        self._popen = popen
        self.pid = popen.pid
        self.log = log

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def wait_for_output(self, text: str, timeout: float = 30) -> None:
        wait_for(f"{text!r} in {self.log}", lambda: text in self.output(), timeout)

    def running(self) -> bool:
        return self._popen.poll() is None

    def crashed(self) -> bool:
        return self._popen.poll() in [-signal.SIGABRT, -signal.SIGSEGV, -signal.SIGBUS, -signal.SIGFPE]

    def title(self) -> str:
        state = "running" if self.running() else f"ended with {self.wait()}"
        return f"{self.log.parent.name}/{self.log.stem} ({state})"

    def send(self, number: signal.Signals) -> None:
        self._popen.send_signal(number)

    def wait(self, timeout: float = 30) -> int:
        return self._popen.wait(timeout)

    def stop(self, number: signal.Signals = signal.SIGTERM) -> int:
        """Returns the exit status."""
        self.send(number)
        return self.wait()


class Node:
    def __init__(self, name: str, folder: Path) -> None:
        self._losses: dict[str, BinaryIO] = {}
        self.name = name
        self.folder = folder  # for its files and logs; the test sees it under the same path
        self.processes: list[Process] = []
        folder.mkdir()
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", INIT, name],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        assert self._holder.stdout and self._holder.stdout.readline() == b"ready\n", "no namespace"
        self.pid = self._holder.pid  # names the node to `ip link ... netns`
        # Without duplicate address detection, link-local addresses work at once.
        self.sysctl("net.ipv6.conf.default.accept_dad", 0)
        # A new namespace inherits these from the machine.
        self.sysctl("net.ipv4.ip_forward", 0)
        self.sysctl("net.ipv4.conf.all.rp_filter", 0)
        self.sysctl("net.ipv4.conf.default.rp_filter", 0)

    def close(self) -> None:
        for loss in self._losses.values():
            loss.close()
        for process in self.processes:
            process.stop(signal.SIGKILL)
        self._holder.communicate()

    @contextlib.contextmanager
    def _entered(self, namespace: str) -> Iterator[None]:
        with open(f"/proc/thread-self/ns/{namespace}") as ours:
            with open(f"/proc/{self.pid}/ns/{namespace}") as theirs:
                _setns(theirs.fileno())
            try:
                yield
            finally:
                _setns(ours.fileno())

    def inside(self) -> "contextlib.AbstractContextManager[None]":
        """Sockets opened in this block belong to the node for good."""
        return self._entered("net")

    def socket(self, family: int = socket.AF_INET, kind: int = socket.SOCK_STREAM,
               protocol: int = 0) -> socket.socket:
        with self.inside():
            return socket.socket(family, kind, protocol)

    def _command(self, argv: tuple[Argument, ...]) -> list[str]:
        words = shlex.split(str(argv[0])) if len(argv) == 1 else [str(word) for word in argv]
        return ["nsenter", f"--target={self.pid}", "--net", "--uts", "--mount", f"--wdns={self.folder}", *words]

    def attempt(self, *argv: Argument, stdin: str = "",
                timeout: float = 60) -> "subprocess.CompletedProcess[str]":
        """Runs a command that may fail. A single argument is split into words, with no shell."""
        with self._entered("pid_for_children"):
            return subprocess.run(self._command(argv), input=stdin, capture_output=True, text=True,
                                  timeout=timeout)

    def run(self, *argv: Argument, stdin: str = "", timeout: float = 60) -> str:
        """Runs a command that must succeed, and returns its output."""
        done = self.attempt(*argv, stdin=stdin, timeout=timeout)
        assert done.returncode == 0, f"{self.name}: {argv} gave {done.returncode}: {done.stdout}{done.stderr}"
        return done.stdout

    def spawn(self, name: str, *argv: Argument) -> Process:
        log = self.folder / f"{name}.{len(self.processes)}.log"
        with log.open("wb") as output, self._entered("pid_for_children"):
            popen = subprocess.Popen(self._command(argv), stdin=subprocess.DEVNULL, stdout=output,
                                     stderr=subprocess.STDOUT)
        self.processes.append(Process(popen, log))
        return self.processes[-1]

    def write(self, name: str, text: str, mode: int = 0o600) -> Path:
        path = self.folder / name
        path.write_text(text)
        os.chmod(path, mode)
        return path

    def sysctl(self, name: str, value: int) -> None:
        with self.inside():
            Path("/proc/sys", *name.split(".")).write_text(str(value))

    def nft(self, rules: str) -> None:
        self.run("nft -f -", stdin=rules)

    def lose(self, interface: str, share: float) -> None:
        """Of the frames that come in by that interface."""
        with self._losses.pop(interface, contextlib.nullcontext()), self.inside():
            if share:
                self._losses[interface] = attach_loss(interface, share)

    def pings(self, address: str) -> bool:
        return self.attempt("ping", "-n", "-c1", "-W0.5", address).returncode == 0

    def wait_to_ping(self, address: str, timeout: float = 30) -> None:
        wait_for(f"{self.name} to reach {address}", lambda: self.pings(address), timeout)

    def add_bridge(self, name: str) -> None:
        self.run(f"ip link add name {name} up type bridge mcast_snooping 0")

    def describe(self) -> str:
        """What a failed test prints."""
        commands = ["ip -brief address", "ip -4 route show table all", "ip neighbour"]
        parts = [f"$ {command}\n{tail(self.attempt(command).stdout)}" for command in commands]
        parts += [f"{process.title()}:\n{tail(process.output())}" for process in self.processes]
        return "".join(parts)
