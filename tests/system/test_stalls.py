"""The event loop waits for no file or pipe, and does not spin."""

import os
import re
import resource
import socket
import time
from pathlib import Path

from rig import BUILD, GATEWAY, Network, holds_for, wait_for
from rig.tracing import traced

PEST = "02:00:00:00:99:01"


def test_the_event_loop_touches_neither_state_nor_settings_nor_log(net: Network) -> None:
    router, other = routers = net.line(2, log_movements=True)
    router.settings["history_days"] = 1
    router.run(*router.program, "--config", router.configure(), "--hold")
    net.start(router)
    with traced(router, "-e", "trace=%file,%desc") as record:
        net.start(other)
        net.settle(*routers)
        address = net.phone("phone", router).lease()
        router.run(*router.program, "--config", router.configure(lease_s=600), "--stage", "next")
        wait_for("the label", lambda: bool(router.ctl("status")["staged"]))
        other.ctl("ban", PEST)
        wait_for("the ban", lambda: bool(router.ctl("bans")))
        for words in [["unban", PEST], ["routers"], ["topology"], ["leases"], ["history", address]]:
            assert router.attempt(BUILD / "tidemeshctl", *words).stderr == ""
        router.reload()
        router.daemon.wait_for_output("reloaded")
        time.sleep(3)
    calls = record.read_text().splitlines()
    # The log is in that folder too. What is in /run is in memory.
    assert len(calls) > 100 and [call for call in calls if f"{router.folder}/" in call] == []


def test_a_stalled_disk_is_shown_and_stops_no_routing(net: Network) -> None:
    near, middle, far = routers = net.line(3)
    middle.settings["history_days"] = 1
    net.start(*routers)
    caller, phone = net.phone("caller", near), net.phone("phone", far)
    caller.lease()
    caller.wait_to_ping(phone.lease())
    files = [f"--trace-path={middle.folder}/state/notices.new"]
    with traced(middle, "-f", *files, "-e", "inject=all:delay_enter=9s:when=1"):
        near.ctl("ban", PEST)
        holds_for("routes stay", lambda: near.number("routers") == 3, 6)
        assert "has taken" in middle.ctl("status")["disk_error"] and far.ctl("bans")
        caller.wait_to_ping(phone.address, 1)
    wait_for("the disk to be well", lambda: not middle.ctl("status")["disk_error"])


def test_an_unread_log_loses_nothing_else(net: Network) -> None:
    router, _ = net.line(2, log_movements=True)
    pipe = router.folder / "pipe"
    os.mkfifo(pipe)
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as ends:
        while ends.write(b"\n" * 4096):
            pass
        router.program = ["sh", "-c", f'exec "$@" 2>{pipe}', "sh", *router.program]
        net.start(router)
        phone = net.phone("phone", router)
        phone.lease()
        phone.wait_to_ping(GATEWAY)
        log = bytearray()

        def has_come() -> bool:
            log.extend(ends.read(1 << 20) or b"")
            return b"started as" in log and phone.address.encode() in log

        wait_for("the lines that waited", has_come)


def test_with_no_descriptor_to_spare_a_client_waits_and_nothing_spins(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    pid = router.daemon.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))

    def busy_s() -> float:
        ticks = re.sub(r".*\) ", "", Path(f"/proc/{pid}/stat").read_text()).split()[11:13]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(10)
        client.connect(f"/proc/{router.pid}/root/run/tidemesh/control")
        client.sendall(b'{"command":"bans"}\n')
        before = busy_s()
        time.sleep(2)
        assert busy_s() - before < 0.4
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        assert client.recv(100) == b'{"end":true}\n'
