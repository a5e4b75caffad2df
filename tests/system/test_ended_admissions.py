"""An admission that has ended stays ended."""

import pytest

from rig import Network, holds_for, wait_for
from rig.updating import begin_another_boot


@pytest.mark.long
def test_its_givers_second_reboot_revives_no_admission(net: Network) -> None:
    giver, other = routers = net.line(2)
    net.start(*routers)
    giver.ctl("admit", "02:00:00:00:aa:01", "40s")
    for router in routers:
        router.kill()
        begin_another_boot(router)
    net.start(*routers)
    wait_for("the admission", lambda: bool(other.ctl("admissions")))
    giver.kill()
    begin_another_boot(giver)
    wait_for("its end", lambda: not other.ctl("admissions"), 90)
    giver.start()
    net.settle(*routers)
    holds_for("it stays ended", lambda: not other.ctl("admissions"), 4)
