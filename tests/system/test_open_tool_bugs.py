"""Known issues of updates in which a router lacks what it needs to know."""

import pytest

from rig import Network, wait_for
from rig.open_bug import open_bug, the_bug
from rig.updating import CANNOT_START, CTL, UPDATED, Desk, started, supervised, wait_for_steps


@pytest.mark.long
@open_bug("a later bundle may be meant to call the earlier one off")
def test_an_update_that_is_overtaken_by_one_that_stops_is_passed_on(net: Network, desk: Desk) -> None:
    lead, other = routers = started(net, desk, 2)
    lead.run(CTL, "update", desk.sign("good", trial_s=10))
    lead.daemon.wait()
    other.run(CTL, "update", desk.sign("bad", CANNOT_START))
    with supervised(routers):
        wait_for_steps(lead, "bad", went_back=1, waiting=1)
        wait_for("the good one to pass its trial", (lead.folder / UPDATED).exists, 60)
        with the_bug():
            wait_for("it to be passed on", (other.folder / UPDATED).exists, 30)
