"""Known issues of what gets past the guards, and of what a border forgets."""

import os

import pytest

from rig import Capture, Network, holds_for
from rig.border import SERVER, add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.packets import udp_packet
from rig.providers import connect
from rig.wifi import Town

# Outside the emulated machine, a test marked `radio` passes if it failed as expected inside.
EMULATED = "TIDEMESH_EMULATED" in os.environ
TRACKED = "/proc/net/nf_conntrack"


@pytest.mark.radio
@open_bug("only a running daemon sets ap_isolate", EMULATED)
def test_stations_are_kept_apart_by_a_hostapd_that_starts_while_no_daemon_runs(net: Network) -> None:
    town = Town(net, 2)
    town.start()
    router = town.routers[0]
    router.kill()
    router.hostapd.stop()
    router.start_hostapd("bridge=br-guest")
    sender, victim = town.phone("sender", router), town.phone("victim", router)
    out, frames = Capture(sender), Capture(victim)

    def is_spared() -> bool:
        out.send(victim.mac, sender.mac, *udp_packet("100.64.0.1", "100.64.0.77", b"forged", 68))
        return not frames.received(b"forged")

    with the_bug():
        holds_for("no frame passes", is_spared, 10)


@pytest.mark.long
@pytest.mark.skipif(not os.path.exists(TRACKED), reason="this kernel does not list its connections")
@open_bug("a border sweeps when the claim that it knows runs out")
def test_an_idle_connection_outlasts_a_renewal_of_which_its_border_has_not_heard(net: Network) -> None:
    server = add_internet(net)
    border, beyond = add_border(net, server, lease_s=30), net.router("beyond")
    net.give_access(border)
    net.link(border, beyond).cut()
    for router in [border, beyond]:
        net.start(router)
    phone = net.phone("phone", border)
    phone.lease()
    phone.wait_to_ping(SERVER)
    near, far = connect(server, SERVER, phone)
    with near, far:
        port = f" dport={far.getsockname()[1]} "
        assert port in border.run(f"cat {TRACKED}")
        phone.roam(beyond)
        phone.claim(phone.address, beyond)
        phone.roam(border)
        with the_bug():
            holds_for("it is tracked", lambda: port in border.run(f"cat {TRACKED}"), 100)
