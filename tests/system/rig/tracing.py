"""Watches a daemon's system calls, or makes them fail or wait."""

import contextlib
from pathlib import Path
from typing import Iterator

from .router import Router


@contextlib.contextmanager
def traced(router: Router, *options: str) -> Iterator[Path]:
    """Runs strace on the daemon's event loop, or with `-f` on every thread. Gives the file of its record."""
    router.wait_to_listen()
    record = router.folder / "calls"
    threads = Path(f"/proc/{router.daemon.pid}/status").read_text()
    inner_pid = next(line for line in threads.splitlines() if line.startswith("NSpid:")).split()[-1]
    tracer = router.spawn("strace", "strace", "-y", "-o", record, *options, "-p", inner_pid)
    tracer.wait_for_output("attached")
    try:
        yield record
    finally:
        tracer.stop()
