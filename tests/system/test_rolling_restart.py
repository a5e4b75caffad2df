"""An upgrade of the whole district, one router at a time, while phones are busy."""

import contextlib
from typing import Callable

import pytest

from rig import Network, Router, Transfer


@pytest.mark.long
@pytest.mark.parametrize("end", [Router.stop, Router.kill], ids=["stopped", "killed"])
@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_no_connection_breaks(net: Network, routes: str, end: Callable[[Router], None]) -> None:
    routers = net.ring(6, routes=routes)
    net.set_rate(2000)
    net.start(*routers)
    # Every second router serves a phone, and the others only carry their traffic.
    phones = [net.phone(f"at-{router.name}", router) for router in routers[::2]]
    for phone in phones:
        phone.lease(renew=True)

    with contextlib.ExitStack() as stack:
        transfers = [stack.enter_context(Transfer(server, server.address, client))
                     for server, client in zip(phones, phones[1:] + phones[:1])]
        for router in routers:
            end(router)
            router.start()
            net.settle(*routers)
            for transfer in transfers:
                transfer.wait_for_progress(f"the restart of {router.name}")

    for router in routers:
        holders = {lease["address"]: lease["phone"] for lease in router.ctl("leases") if lease["holder"]}
        assert holders == {phone.address: phone.mac for phone in phones}, router.name
