"""Known issues of leases, and of what phones are told with them. Each test states what should happen."""

import re
import time

from rig import Network, wait_for
from rig.border import POOL6
from rig.open_bug import open_bug, the_bug
from rig.station import ACK, REQUEST, Station
from rig.updating import begin_another_boot
from test_guards_fail_closed import served_phone

# Whatever the state of this machine's clock.
UNSYNCHRONISED = ["strace", "-Df", "--seccomp-bpf", "-o/dev/null", "-etrace=/adjtime",
                  "-einject=/adjtime:error=EPERM"]


@open_bug("only hostapd can prompt a phone to ask again")
def test_without_hostapd_a_loser_is_told_within_ten_seconds(net: Network) -> None:
    routers = net.line(2)
    net.links[0].cut()
    stations = []
    for number, router in enumerate(routers):
        net.start(router)
        stations.append(Station(net.phone(f"p{number}", router), f"02:00:00:00:40:0{number}"))
        assert stations[-1].ask(REQUEST, "100.64.7.7").kind == ACK
    net.links[0].mend()
    winner = routers[0].wait_for_winner()
    (loser,) = [station for station in stations if station.mac != winner]
    with the_bug():
        wait_for("word to the loser", lambda: any(reply.kind != ACK for reply in loser.replies(False)), 10)


@open_bug("with no synchronised clock, a lease does not age while the power is off")
def test_a_prefix_that_is_told_after_a_power_cut_does_not_outlast_its_lease(net: Network) -> None:
    side, other = routers = net.line(2, ipv6=POOL6)
    for router in routers:
        router.program = [*UNSYNCHRONISED, *router.program]
    net.start(*routers)
    phone = served_phone(net, side)
    net.cut_off(side)
    side.kill()
    side.run("rm -rf /run/tidemesh")
    begin_another_boot(side)
    phone.run("ip link set wlan0 down")
    time.sleep(15)  # with no power
    net.start(side)
    phone.run("ip link set wlan0 up")
    phone.address6()
    net.links[0].mend()
    net.settle(*routers)
    (told,) = re.findall(r"valid_lft (\d+)", phone.run("ip -6 address show dev wlan0 scope global"))
    (lease,) = other.ctl("leases")
    with the_bug():
        assert int(told) <= lease["remaining_s"] + 5
