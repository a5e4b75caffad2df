"""Known issues of updates and restores in which a router lacks what it needs to know."""

import pytest

from rig import Network, wait_for
from rig.open_bug import open_bug, the_bug
from rig.updating import CTL, UPDATED, Desk, started, supervised, wait_for_steps
from test_restore import restore
from test_restored_id import back_up


@open_bug("0.5.0 wrote such an id once, with no checksum")
def test_damage_to_an_id_that_was_set_by_hand_under_the_last_release_is_named(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    router.stop()
    router.run("sed -i 1s/.*/02:00:00:12:34:56/ state/identity")
    net.start(router)
    backup = back_up(router)
    router.run("sed -i -e 1s/56/57/ -e /^checksum/,$d backup/identity")
    net.start(router)
    done = restore(router, backup)
    with the_bug():
        assert done.returncode != 0, done.stdout


@pytest.mark.long
@open_bug("a later bundle may be meant to call the earlier one off")
def test_an_update_that_is_overtaken_by_one_that_stops_is_passed_on(net: Network, desk: Desk) -> None:
    lead, other = routers = started(net, desk, 2)
    lead.run(CTL, "update", desk.sign("good", trial_s=10))
    lead.daemon.wait()
    other.run(CTL, "update", desk.sign("bad", "lease_s = -1"))
    with supervised(routers):
        wait_for_steps(lead, "bad", went_back=1, waiting=1)
        wait_for("the good one to pass its trial", (lead.folder / UPDATED).exists, 60)
        with the_bug():
            wait_for("it to be passed on", (other.folder / UPDATED).exists, 30)
