"""Open bugs that only real daemons show. Each test states what should happen, and is expected to fail."""

import contextlib
import socket
import time
from typing import Iterator

import pytest

from rig import GATEWAY, GATEWAY_MAC, KEY, Capture, Network, wait_for
from rig.packets import ARP, arp_request


@contextlib.contextmanager
def setting_up() -> Iterator[None]:
    """A failure in here is not the expected one."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the test did not reach its subject") from error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel answers only a holder's source")
def test_a_phone_that_asks_from_a_stray_source_finds_the_gateway_in_a_restart(net: Network) -> None:
    with setting_up():
        router, other = net.line(2)
        net.start(router, other)
        phone = net.phone("phone", router)
        phone.lease()
        wire = Capture(phone)

        def answered(source: str) -> bool:
            wire.send(GATEWAY_MAC, phone.mac, *arp_request(phone.mac, source, GATEWAY))
            return any(frame.kind == ARP and frame.data[38:42] == socket.inet_aton(source)
                       for frame in wire.received())

        wait_for("the daemon's answer", lambda: answered("192.168.8.1"))
        router.kill()
        wire = Capture(phone)
        wait_for("the kernel to stand in", lambda: answered(phone.address))
    wait_for("the kernel's answer", lambda: answered("192.168.8.2"), timeout=3)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both routes become last resorts")
def test_packets_follow_a_phone_that_sleeps_after_a_roam_across_babeld(net: Network) -> None:
    with setting_up():
        old, edge, new = (net.router(name, routes="plain") for name in ["old", "edge", "new"])
        stock = net.node("stock")
        for one, another in [(old, edge), (edge, stock), (stock, new)]:
            net.link(one, another)
        # With babeld's own half-life of 4 s, the new route sometimes wins in time.
        config = (f"key id mesh type blake2s128 value {KEY}\ndefault key mesh type wireless\n"
                  "smoothing-half-life 12\ninterface to-edge\ninterface to-new\n")
        stock.sysctl("net.ipv4.ip_forward", 1)
        stock.spawn("babeld", "babeld", "-c", stock.write("babeld.conf", config))
        net.start(old, edge)
        net.start(new)
        sleeper, caller = net.phone("sleeper", old), net.phone("caller", edge)
        sleeper.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        caller.lease(renew=True)
        resident = net.phone("resident", new)
        resident.lease(renew=True)
        resident.wait_to_ping(sleeper.lease(), 60)
        time.sleep(12)  # so that the old route may become a last resort at once
        sleeper.roam(new)
        wait_for("the new router to serve it", lambda: int(new.ctl("status")["phones"]) == 2)
        sleeper.run("ip link set wlan0 arp off")
        wire = Capture(sleeper)

    def reached() -> bool:
        caller.send_udp(caller.address, sleeper.address, b"wake up")
        return bool(wire.received(b"wake up"))

    wait_for("a packet at the new router", reached, timeout=30)
