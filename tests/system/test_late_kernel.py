"""A router whose kernel is slow to take changes, as when a driver holds the routing lock."""

import contextlib
import ctypes
import os
import socket
from ipaddress import ip_address
from pathlib import Path
from typing import Iterator

from rig import Capture, Network, Router, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.tracing import traced
from test_babel_interop import start_babeld

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ANY_THREAD = 0x40000000


@contextlib.contextmanager
def only_the_event_loop_runs(router: Router) -> Iterator[None]:
    """The real lock is the whole machine's, so this stops the threads that would wait for it."""
    ptrace, pid = ctypes.CDLL(None).ptrace, router.daemon.pid
    threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir() if int(task.name) != pid]
    for thread in threads:
        # One that sleeps holds no lock of the daemon's own.
        wait_for("a thread to sleep", lambda: ") S " in Path(f"/proc/{pid}/task/{thread}/stat").read_text())
        assert ptrace(PTRACE_SEIZE, thread, None, None) == ptrace(PTRACE_INTERRUPT, thread, None, None) == 0
        os.waitpid(thread, ANY_THREAD)
    try:
        yield
    finally:
        for thread in threads:
            ptrace(PTRACE_DETACH, thread, None, None)


def test_phones_take_a_new_way_out_while_the_kernel_is_busy(net: Network) -> None:
    settings = {"ipv6": POOL6}
    border = add_border(net, add_internet(net), "border", 1, **settings)
    first, slow, third, fourth = lamps = net.line(4, 0, **settings)
    direct = net.link(border, first)
    net.link(fourth, border)
    net.start(border, *lamps)
    phone = net.phone("phone", first)
    phone.lease()
    phone.address6()

    def goes_by(router: Router, neighbour: Router) -> bool:
        view = Capture(neighbour, f"to-{router.name}")
        return all(router.pings(address) and view.received(ip_address(address).packed)
                   for address in [SERVER, SERVER6])

    wait_for("each to take its nearest way", lambda: goes_by(slow, first) and goes_by(third, fourth), 40)
    with only_the_event_loop_runs(slow):
        direct.cut()
        slow.run("ip address add 192.0.2.1/32 dev lo")  # a notice, which must not make the loop wait
        for address in [SERVER, SERVER6]:
            phone.wait_to_ping(address, timeout=10)
    wait_for("its own packets to follow", lambda: goes_by(slow, third))
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address, timeout=10)


def test_a_routers_own_packets_do_not_loop_while_the_kernel_is_busy(net: Network) -> None:
    first, slow, third, fourth = lamps = net.line(4, routes="plain")
    stock, address = net.node("stock"), "192.0.2.9"
    direct = net.link(first, stock)
    net.link(fourth, stock)
    stock.run(f"ip address add {address}/32 dev lo")
    start_babeld(stock, [f"to-{first.name}", f"to-{fourth.name}"])
    net.start(*lamps)

    def kernel_goes_by(router: Router, neighbour: Router) -> bool:
        return f"dev to-{neighbour.name}" in router.run(f"ip route show {address}")

    def send() -> None:
        """As if from a router further off, since a kernel refuses a packet that comes with its own address."""
        with first.socket(kind=socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
            sender.bind(("192.0.2.1", 0))
            sender.sendto(b"the router's own", (address, 9))

    wait_for("the nearest way", lambda: kernel_goes_by(slow, first), 60)
    with only_the_event_loop_runs(slow):
        direct.cut()
        wait_for("the way round", lambda: kernel_goes_by(first, slow), 60)
        view = Capture(first, f"to-{slow.name}")
        send()
        holds_for("the packet not to return", lambda: not view.received(b"the router's own"), 1)
    wait_for("the kernel to follow", lambda: kernel_goes_by(slow, third))
    view = Capture(stock, f"to-{fourth.name}")
    send()
    wait_for("the next to arrive", lambda: view.received(b"the router's own"))


def test_the_event_loop_leaves_changes_of_route_to_a_thread(net: Network) -> None:
    router, other = net.line(2)
    net.start(router)
    with traced(router, "-e", "trace=sendto") as record:
        net.start(other)
        phones = [net.phone(f"at-{each.name}", each) for each in [router, other]]
        phones[0].lease()
        phones[0].wait_to_ping(phones[1].lease())
    assert "nlmsg_type" not in record.read_text()


def test_an_idle_router_leaves_the_routing_lock_alone(net: Network) -> None:
    """Or a machine with 1,200 of them never finishes starting them."""
    router, other = net.line(2, ipv6=POOL6)
    net.start(router, other)
    with traced(router, "-f", "-e", "trace=sendto,openat") as record:
        def last_look() -> str:
            looks = record.read_text().split("to-r1/accept_local")
            return looks[-2] if len(looks) > 2 else "RTM_GETLINK"

        wait_for("a look that lists nothing", lambda: "RTM_GET" not in last_look(), timeout=35)
        assert ', "/proc/sys/net' not in last_look()
