"""A datagram flow is tracked anew as it leaves, so a border that has forgotten it loses nothing."""

import socket
import time

from rig import Network
from rig.border import SERVER
from rig.providers import Call, Providers
from test_forgotten_connections import FLUSH_TRACKING, NETLINK_NETFILTER


def test_a_quiet_call_loses_no_datagram_after_its_border_has_stopped_tracking_it(net: Network) -> None:
    """As when its first datagram came just before the sweep for its address's last holder."""
    district = Providers(net)
    phone = district.start()
    time.sleep(11)  # for the phone's list to settle, since a change of it sends the call on a tour
    call = Call(district.server, SERVER, phone)
    with call.near, call.far:
        with district.borders[0].socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as netlink:
            netlink.send(FLUSH_TRACKING)
        time.sleep(6)  # two sweeps
        call.near.send(b"again")
        call.far.settimeout(5)
        assert call.far.recv(9) == b"again"
