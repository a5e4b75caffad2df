"""Calls at a border that has forgotten them, or their ages."""

import socket
import time

from rig import Network
from rig.border import SERVER
from rig.providers import Call, Providers, calling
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


def test_a_call_goes_back_though_its_other_border_has_started_with_no_restart_file(net: Network) -> None:
    """Only the kernel's programs then know that the call is younger there."""
    district = Providers(net)
    phone, lost = district.start(), district.borders[0]
    with calling(district.server, SERVER, phone) as call:
        with call.may_move():
            net.cut_off(lost)
            district.wait_for_exit_of_calls(phone, *district.borders[1:])
            call.wait_to_move()
            for border in district.borders[1:]:
                border.kill()
                border.run("rm /run/tidemesh/control.restart")
                border.start()
            for border in district.borders[1:]:
                border.wait_ready()
            call.wait_to_move()
            district.mend_links()
            call.wait_to_go_back("the merge")
        call.wait_for_progress("the merge")
