"""802.11s searches for a path to each peer unless it is told not to. See test_radio.py for the rig."""

import time

import pytest

from rig import Network, wait_for
from rig.wifi import Lamppost, Town
from test_radio import Pings, wire_server

pytestmark = pytest.mark.radio


def searches(router: Lamppost) -> bool:
    return router.run("iw dev mesh0 get mesh_param mesh_nolearn").strip() == "0"


def test_a_roam_to_a_router_whose_links_were_idle_waits_for_no_search(net: Network) -> None:
    """The handover leaves by one link and the phone's answers by the other. Paths would expire in 5 s."""
    town = Town(net, 4)
    server = wire_server(net, town)
    town.start()
    phone = town.phone("phone", town.routers[1])
    pings = Pings(server, phone.lease())
    waits = []
    for router in [town.routers[number] for number in [3, 1, 3, 2, 3, 1]]:
        time.sleep(1)
        for path in router.run("iw dev mesh0 mpath dump").splitlines()[1:]:
            router.run(f"iw dev mesh0 mpath del {path.split()[0]}")
        phone.roam(router)
        waits.append(round(pings.after_connection(phone), 3))
    print("from connection to answer:", waits)
    assert max(waits) < 0.1


def test_a_radio_that_joins_again_stops_searching_until_the_router_is_cleaned(net: Network) -> None:
    town = Town(net, 3)
    router, _, forwarder = town.routers
    forwarder.run("iw dev mesh0 set mesh_param mesh_fwding=1")
    town.start()
    assert not searches(router) and searches(forwarder)
    router.run("iw dev mesh0 mesh leave")
    router.join_mesh()
    wait_for("the searches to stop again", lambda: not searches(router), timeout=2)
    router.kill()
    assert not searches(router)
    router.run(*router.program, "--config", router.configure(), "--clean")
    assert searches(router)
