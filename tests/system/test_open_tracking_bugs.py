"""Known issues of what a border forgets."""

import os

import pytest

from rig import Network, holds_for
from rig.border import SERVER, add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.providers import connect

TRACKED = "/proc/net/nf_conntrack"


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
