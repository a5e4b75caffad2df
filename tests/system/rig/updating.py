"""The operator's and the service manager's parts in an update."""

import contextlib
import json
import os
import re
import subprocess
import uuid
from pathlib import Path
from typing import Any, Callable

from .network import Network
from .router import BUILD, SOURCE, Router
from .switching import SMALL, install, start_as_it_is
from .waiting import repeating, wait_for

CTL = BUILD / "tidemeshctl"
FAST = 100_000
# Only a router can tell that this is one of the phones' own addresses.
CANNOT_START = 'dns = ["100.64.0.9"]'


class Desk:
    """The operator's own machine."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self.folder = folder
        line = subprocess.check_output([CTL, "new-operator-key", folder / "secret"], text=True)
        self.key = line.split('"')[1]
        self.program = folder / "tidemeshd"
        subprocess.run(["strip", "-o", self.program, BUILD / "tidemeshd"], check=True)

    def compile(self, source: str, *options: str) -> Path:
        source = "#include <cstdio>\n#include <cstring>\n#include <unistd.h>\n" + source
        subprocess.run(["c++", *options, "-xc++", "-", "-o", self.folder / "bad"],
                       input=source, text=True, check=True)
        return self.folder / "bad"

    def program_that_exits(self, status: int) -> Path:
        return self.compile("int main(int, char** argv) {"
                            'return argv[1] && !strcmp(argv[1], "--version") ? puts("tidemeshd 9") < 0 '
                            f": {status}; }}")

    def sign(self, label: str, settings: str = "", trial_s: int = 1,
             package: Path | None = None) -> Path:
        (self.folder / "changes.toml").write_text(settings)
        changes = [f"--settings={self.folder}/changes.toml"] if settings else []
        bundle = self.folder / f"{label}.bundle"
        subprocess.run([CTL, "bundle", bundle, package or self.program, "--trial", str(trial_s),
                        *changes, "--operator-key", self.folder / "secret"],
                       check=True, capture_output=True, text=True)
        return bundle


def is_started_again(status: int) -> bool:
    """By the rules of the systemd unit. procd starts it again after any status."""
    unit = dict(re.findall(r"^(Restart\w*)=(.*)", (SOURCE / "packaging/tidemesh.service").read_text(), re.M))
    final = unit.get("RestartPreventExitStatus", "").split() + ["0"] * (unit["Restart"] != "always")
    return str(status) not in final


def supervised(routers: list[Router],
               rule: Callable[[int], bool] = lambda status: status != 0
               ) -> contextlib.AbstractContextManager[None]:
    """By default, one that a test has stopped stays down."""
    def restart_those_that_ended() -> None:
        for router in routers:
            if not router.daemon.running() and rule(router.daemon.wait()):
                start_as_it_is(router)

    return repeating(restart_those_that_ended, 0.1)


def begin_another_boot(router: Router) -> None:
    boot = str(uuid.uuid4())
    router.run("mount", "--bind", router.write(boot, boot + "\n"), "/proc/sys/kernel/random/boot_id")


def sysupgrade(router: Router) -> int:
    """Leaves of a stopped router's state what OpenWrt would pack, and gives its size."""
    files = {f"/etc/tidemesh/{file.relative_to(router.folder)}": file
             for file in router.folder.glob("state/**/*") if file.is_file()}
    listed = router.write("conffiles", "".join(name + "\n" for name in files))
    router.run("sh", "-c", '. "$0"; for hook in $sysupgrade_init_conffiles; do $hook "$1"; done',
               SOURCE / "packaging/openwrt/files/lib/upgrade/tidemesh.sh", listed)
    size = sum(files.pop(name).stat().st_size for name in listed.read_text().split())
    for name, file in files.items():
        assert "/update/" in name or file.stem == "table"
        file.unlink()
    begin_another_boot(router)
    return size


def progress(router: Router) -> Any:
    """Empty while the router restarts."""
    return json.loads(router.attempt(CTL, "--json", "update").stdout or "{}") or {}


def wait_for_steps(router: Router, label: str, **counts: int) -> Any:
    def reached() -> Any:
        now = progress(router)
        return now if (now.get("label"), now.get("routers")) == (label, counts) else None

    return wait_for(f"{label} to stand at {counts}", reached, 120)


def program_of(router: Router) -> str:
    return os.path.relpath(os.readlink(f"/proc/{router.daemon.pid}/exe"), router.folder)


def started(net: Network, desk: Desk, count: int) -> list[Router]:
    routers = net.line(count, operator_key=desk.key, link_kbps=FAST, pool=SMALL)
    for router in routers:
        install(router)
    net.start(*routers)
    return routers


UPDATED = "state/update/current/tidemeshd"
