"""A phone that comes to a router while its daemon is away is known only from the access point's list."""

import contextlib
import socket
import threading
import time
from typing import Iterator

import pytest

from rig import Network, Phone, Router, holds_for, wait_for


def list_station(server: socket.socket, entry: str) -> None:
    """Answers as a hostapd with one station does, until the socket is shut down."""
    answers = {"PING": "PONG\n", "STA-FIRST": entry, "STA-NEXT": ""}
    while True:
        request, client = server.recvfrom(256)
        if not request:
            return
        try:
            server.sendto(answers.get(request.decode().split()[0], "OK\n").encode(), client)
        except OSError:
            pass  # The daemon has stopped.


@contextlib.contextmanager
def listing(router: Router, phone: Phone, detail: str) -> Iterator[None]:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as server:
        server.bind(str(router.folder / "hostapd"))
        entry = f"{phone.mac}\nflags=[AUTH][ASSOC][AUTHORIZED]\n{detail}"
        thread = threading.Thread(target=list_station, args=(server, entry))
        thread.start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()


def sleeper_beside_an_access_point(net: Network) -> tuple[Router, Router, Phone]:
    """The phone sleeps at the first router. The second has a hostapd."""
    old, new = net.line(2)
    new.settings.update(hostapd=[new.folder / "hostapd"], control_socket=new.folder / "control")
    net.start(old)
    new.start()
    wait_for("the routers to meet", lambda: old.number("routers") == 2)
    phone = net.phone("phone", old)
    phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    phone.lease()
    phone.sysctl("net.ipv4.conf.all.arp_ignore", 8)
    time.sleep(5)  # Clocks cannot order closer sightings.
    return old, new, phone


def place(asked: Router) -> str:
    (lease,) = asked.ctl("leases")
    return str(lease["location"]["router_name"])


@pytest.mark.parametrize("detail", ["connected_time=0\n", ""], ids=["dated", "undated"])
def test_a_sleeper_that_came_in_a_restart_gets_its_route(net: Network, detail: str) -> None:
    old, new, phone = sleeper_beside_an_access_point(net)
    new.stop()
    phone.associate(new)
    with listing(new, phone, detail):
        new.start()
        wait_for("the route to move", lambda: place(old) == new.name)
        holds_for("the route stays", lambda: place(old) == new.name, 3)


def test_an_undated_entry_from_before_a_restart_takes_no_route(net: Network) -> None:
    here, stale, phone = sleeper_beside_an_access_point(net)
    with listing(stale, phone, ""):
        stale.daemon.wait_for_output("attached to hostapd")
        holds_for("the entry changes nothing", lambda: place(here) == here.name, 2)
        stale.stop()
        stale.start()
        holds_for("the route stays", lambda: place(here) == here.name, 5)
        stale.daemon.wait_for_output("attached to hostapd")
