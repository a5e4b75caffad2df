"""The main job on bare veth pairs, with no lab and no hostapd: frames alone show where a phone is."""

import pytest

from rig import Network, Transfer

# Near and far, back and forth, and to the router of the other end (0).
WALK = [2, 3, 2, 3, 4, 0, 1, 4, 2, 0, 3, 1, 2, 1, 4, 3, 0, 2, 4, 1]


@pytest.mark.long
@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_tcp_survives_twenty_silent_roams_over_lossy_links(net: Network, routes: str) -> None:
    routers = net.ring(5, loss=0.05, routes=routes)
    net.set_rate(2000)
    net.start(*routers)
    still, walker = net.phone("still", routers[0]), net.phone("walker", routers[1])
    still.lease(renew=True)
    walker.lease(renew=True)

    with Transfer(still, still.address, walker) as download:
        for number, place in enumerate(WALK, 1):
            walker.roam(routers[place])
            download.wait_for_progress(f"roam {number}, to r{place}")
            assert routers[place].hosts(walker.address)
