"""A border whose daemon is paused costs the flows of other borders nothing."""

import contextlib
import socket
import time

from rig import Network
from rig.border import SERVER, add_border, add_internet
from rig.providers import calling, seen_as
from rig.waiting import wait_for

PAUSE_S = 14  # Its neighbours would give up its routes after 10 s, if its kernel were silent too.
GAP_S = 0.02


def test_no_tour_is_lost_when_a_paused_borders_routes_end(net: Network) -> None:
    server = add_internet(net)
    west, east = (add_border(net, server, name, host) for name, host in [("west", 11), ("east", 12)])
    lamps = net.line(3)
    net.link(west, lamps[0])
    net.link(east, lamps[-1])
    net.start(west, east, *lamps)
    phone = net.phone("phone", lamps[0])
    phone.lease(renew=True)
    wait_for("calls to leave by west", lambda: seen_as(server, phone, 0) == "198.51.100.11")
    with calling(server, SERVER, phone), server.socket(kind=socket.SOCK_DGRAM) as far:
        phone.roam(lamps[-1])
        wait_for("calls to leave by east", lambda: seen_as(server, phone, 0) == "198.51.100.12")
        far.bind((SERVER, 0))
        far.settimeout(GAP_S)
        missing: dict[bytes, float] = {}

        def hear() -> None:
            with contextlib.suppress(TimeoutError):
                while True:
                    missing.pop(far.recv(99))

        with west.paused():
            start = time.monotonic()
            while (elapsed := time.monotonic() - start) < PAUSE_S:
                with phone.socket(kind=socket.SOCK_DGRAM) as near:
                    missing[text := str(elapsed).encode()] = round(elapsed, 2)
                    near.sendto(text, far.getsockname())
                hear()
        far.settimeout(1)
        hear()
    assert not [elapsed for elapsed in missing.values() if elapsed > 5]
