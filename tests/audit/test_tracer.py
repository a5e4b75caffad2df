"""What the tracer makes of the packets that routers take in."""

import socket

import pytest

from . import frames
from .checks import judge
from .internet import SERVER, SERVER6
from .record import INTERNET, Probe
from .samples import A, correct
from .tracer import Sightings

STRAIGHT, TOURING, LAST_STOP = range(3)
BOTH = pytest.mark.parametrize("ipv6", [False, True])


def packet(ipv6: bool, ttl: int, purpose: int, left: int = 0, size: int = frames.TOUR) -> bytes:
    """Probe 0, wrapped, with so many stops left after the next."""
    rest = (bytes([1 | purpose << 1, 0, 0, 7]) + bytes([1, 0, 0, 8]) * left).ljust(size - 4, b"\0")
    ports = (frames.PROBE_PORT, frames.PROBE_PORT)
    if not ipv6:
        whole = frames.udp(A, SERVER, ports, bytes(4), bytes([158, size, 0, 1]) + rest)
        return whole[:8] + bytes([ttl]) + whole[9:]
    whole = frames.udp("2001:db8::1", SERVER6, ports, bytes(4))
    return whole[:6] + bytes([socket.IPPROTO_DSTOPTS, ttl]) + whole[8:40] \
        + bytes([socket.IPPROTO_UDP, size // 8 - 1, 0x1e, size - 4]) + rest + whole[40:]


@BOTH
def test_a_tour_is_traced_in_order_and_may_cross_a_link_again(ipv6: bool) -> None:
    """From router 1 to the borders 0 and 2, and back to 0. The routers are read in turn."""
    hops = [(0, 254, TOURING, 1), (1, 254, TOURING, 0), (2, 253, TOURING, 0),
            (1, 254, LAST_STOP, 0), (0, 253, LAST_STOP, 0)]
    sightings = Sightings()
    sightings.note(0, 1, packet(ipv6, 63, TOURING, 1), False)
    sightings.note(0, 9, packet(ipv6, 254, STRAIGHT, size=24), True)
    for router, ttl, purpose, left in sorted(hops):
        sightings.note(0, router, packet(ipv6, ttl, purpose, left), True)
    traced = sightings.traced(0, Probe(0, 0, INTERNET, 1, INTERNET))
    assert (traced.path, traced.legs, sightings.loops) == ((1, 0, 1, 2, 1, 0), (0, 1, 3), [])


@BOTH
@pytest.mark.parametrize("ttl", [2, 254], ids=["between-two-stops", "among-the-stops"])
def test_a_loop_of_tours_breaks_the_promise(ipv6: bool, ttl: int) -> None:
    sightings = Sightings()
    for hop in range(2000 if ttl > 2 else 3):
        sightings.note(60 + hop * (0.001 if ttl > 2 else 0.6), hop % 2, packet(ipv6, ttl, TOURING), True)
    record = correct()
    record.loops = sightings.loops
    assert [*judge(record).broken] == ["no_long_loop.hops"]
