"""A sleeping phone whose arrival went unreported is known only from the access point's list."""

import contextlib
import socket
import threading
import time
from typing import Iterator

import pytest

from rig import Network, Phone, Router, holds_for, wait_for
from rig.access_point import AccessPoint, write_hostapd_file


class Listing:
    """Answers as a hostapd with one station does, and reports no event unless that station is thrown off."""

    def __init__(self, phone: Phone, dated: bool, present: bool) -> None:
        self.phone, self.dated, self.present = phone, dated, present
        self.associated = time.monotonic()
        self.thrown_off = 0

    def answer(self, verb: str) -> list[str]:
        mac = self.phone.mac
        if verb == "STA-FIRST":
            age = f"connected_time={int(time.monotonic() - self.associated)}\n" if self.dated else ""
            return [f"{mac}\nflags=[AUTH][ASSOC][AUTHORIZED]\n{age}"]
        if verb == "DEAUTHENTICATE" and self.present:
            self.thrown_off += 1
            return ["OK\n", f"<3>AP-STA-DISCONNECTED {mac}", f"<3>AP-STA-CONNECTED {mac}"]
        return [{"PING": "PONG\n", "STA-NEXT": ""}.get(verb, "OK\n")]

    def serve(self, server: socket.socket) -> None:
        while True:
            request, client = server.recvfrom(256)
            if not request:
                return
            with contextlib.suppress(OSError):  # The daemon has stopped.
                for message in self.answer(request.decode().split()[0]):
                    server.sendto(message.encode(), client)


@contextlib.contextmanager
def listing(router: Router, phone: Phone, dated: bool, present: bool) -> Iterator[Listing]:
    hostapd = Listing(phone, dated, present)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as server:
        server.bind(str(router.folder / "hostapd"))
        thread = threading.Thread(target=hostapd.serve, args=(server,))
        thread.start()
        try:
            yield hostapd
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()


def sleeper_beside_an_access_point(net: Network) -> tuple[Router, Router, Phone]:
    """The phone sleeps at the first router. The second has a hostapd."""
    old, new = net.line(2)
    new.settings.update(hostapd=[new.folder / "hostapd"], control_socket=new.folder / "control")
    write_hostapd_file(new, "hostapd")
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


@pytest.mark.parametrize("dated", [True, False], ids=["dated", "undated"])
def test_a_sleeper_that_came_in_a_restart_gets_its_route(net: Network, dated: bool) -> None:
    old, new, phone = sleeper_beside_an_access_point(net)
    new.stop()
    phone.associate(new)
    with listing(new, phone, dated, present=True) as hostapd:
        new.start()
        wait_for("the route to move", lambda: place(old) == new.name)
        holds_for("the route stays", lambda: place(old) == new.name, 3)
    assert hostapd.thrown_off == (0 if dated else 1)


def test_a_sleeper_whose_return_was_lost_in_a_stall_gets_its_route(net: Network) -> None:
    there, here, phone = sleeper_beside_an_access_point(net)
    point = AccessPoint(there)
    phone.associate(here)
    with listing(here, phone, dated=True, present=False) as hostapd:
        wait_for("the route to come", lambda: place(there) == here.name)
        time.sleep(2)
        phone.associate(there)
        point.command("new_sta", phone)
        wait_for("the route to leave", lambda: place(there) == there.name)
        with here.paused():
            time.sleep(3)
            phone.associate(here)
            hostapd.associated = time.monotonic()
            time.sleep(0.5)
        wait_for("the route to return", lambda: place(there) == here.name, 4)
        holds_for("the route stays", lambda: place(there) == here.name and not point.has_dropped(phone), 3)


def test_a_listed_sleeper_is_known_to_have_returned_by_its_layer_2_update(net: Network) -> None:
    there, here, phone = sleeper_beside_an_access_point(net)
    with listing(here, phone, dated=False, present=False):
        here.daemon.wait_for_output("attached to hostapd")
        phone.associate(here)
        holds_for("the entry changes nothing", lambda: place(there) == there.name, 2)
        phone.send_layer_2_update()
        wait_for("the route to move", lambda: place(there) == here.name)


def test_an_undated_entry_from_before_a_restart_takes_no_route(net: Network) -> None:
    here, stale, phone = sleeper_beside_an_access_point(net)
    with listing(stale, phone, dated=False, present=False):
        stale.daemon.wait_for_output("attached to hostapd")
        holds_for("the entry changes nothing", lambda: place(here) == here.name, 2)
        stale.stop()
        stale.start()
        holds_for("the route stays", lambda: place(here) == here.name, 5)
        stale.daemon.wait_for_output("attached to hostapd")
