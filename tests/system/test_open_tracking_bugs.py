"""Known issues of an address that changes hands."""

import pytest

from rig import Network
from rig.border import SERVER
from rig.open_bug import open_bug, the_bug
from rig.providers import connect
from test_border_firewall import online_phone
from test_guards_fail_closed import district
from test_tracking import let_lease_end


@pytest.mark.long
@open_bug("only a daemon tells a border's kernel of a new holder")
def test_a_next_holder_gets_its_own_answers_while_the_borders_daemon_is_stopped(net: Network) -> None:
    server, border, lamp = district(net, lease_s=16)
    first = online_phone(net, border, lamp)
    near, far = connect(server, SERVER, first)
    with near, far:
        let_lease_end(first, border, lamp, 0.1)
        second, other = net.phone("second", lamp), net.phone("other", lamp)
        other.lease(renew=True)
        border.stop()
        second.claim(first.address, lamp)
        assert second.lease(renew=True, wish=first.address) == first.address
        other.wait_to_ping(SERVER)
        with the_bug():
            second.wait_to_ping(SERVER, 5)
