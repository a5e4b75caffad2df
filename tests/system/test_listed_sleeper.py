"""A phone that comes to a router while its daemon is away is known only from the access point's list."""

import socket
import threading
import time

import pytest

from rig import Network, holds_for, wait_for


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


@pytest.mark.parametrize("detail", ["connected_time=0\n", ""], ids=["dated", "undated"])
def test_a_sleeper_that_came_in_a_restart_gets_its_route(net: Network, detail: str) -> None:
    old, new = net.line(2)
    path = new.folder / "hostapd"
    new.settings.update(hostapd=[path], control_socket=new.folder / "control")
    net.start(old)
    new.start()
    wait_for("the routers to meet", lambda: old.number("routers") == 2)
    phone = net.phone("phone", old)
    phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    phone.lease()
    phone.sysctl("net.ipv4.conf.all.arp_ignore", 8)
    time.sleep(5)  # Clocks cannot order closer sightings.

    new.stop()
    phone.associate(new)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as server:
        server.bind(str(path))
        entry = f"{phone.mac}\nflags=[AUTH][ASSOC][AUTHORIZED]\n{detail}"
        thread = threading.Thread(target=list_station, args=(server, entry))
        thread.start()
        try:
            new.start()

            def moved() -> bool:
                (lease,) = old.ctl("leases")
                return bool(lease["location"]["router_name"] == new.name)

            wait_for("the route to move", moved)
            holds_for("the route stays", moved, 3)
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()
