"""Known issues of what gets past the guards."""

import os

import pytest

from rig import Capture, Network, holds_for
from rig.open_bug import open_bug, the_bug
from rig.packets import udp_packet
from rig.wifi import Town

# Outside the emulated machine, a test marked `radio` passes if it failed as expected inside.
EMULATED = "TIDEMESH_EMULATED" in os.environ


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
