"""A UDP flow that sends nothing while its phone is beyond a split."""

import contextlib
import time

import pytest

from rig import Network, wait_for
from rig.border import SERVER
from rig.providers import Call, Providers
from rig.waiting import repeating

MERGES = 5


@pytest.mark.long
def test_a_quiet_flow_keeps_its_exit_after_a_merge(net: Network) -> None:
    district = Providers(net)
    phone, lamps = district.start(), district.lamps
    side = [lamps[0], district.borders[0]]
    across = [link for link in net.links if (link.a in side) != (link.b in side)]
    first_exit = district.borders[0].ctl("status")["id"].split(".")[0]

    def walk_to(number: int) -> None:
        phone.roam(lamps[number])
        district.wait_for_exit(phone, district.borders[number])

    def first_borders_flows() -> int:
        """As the last lamppost has them."""
        return sum(int(use["connections"]) for lease in lamps[2].ctl("find", phone.address)
                   for use in lease["exits"] or [] if use["id"] == first_exit)

    for _ in range(MERGES):
        with contextlib.closing(Call(district.server, SERVER, phone, insists=True)) as call:
            for link in across:
                link.cut()
            for number in [1, 2]:
                walk_to(number)
                time.sleep(3)  # by which its router has stopped asking for its flows
            known = first_borders_flows()
            for link in across:
                link.mend()
            wait_for("the merge", lambda: not lamps[0].hosts(phone.address))
            due = time.monotonic() + 2
            wait_for("the handover, or its deadline",
                     lambda: time.monotonic() > due or first_borders_flows() > known)
            with repeating(call.step, 0.02):
                call.wait_for_progress("the merge")
        walk_to(0)
