"""Known issues of updates, switches and the tools. Each test states what should happen."""

import pytest

from rig import Network, holds_for
from rig.switching import SMALL, install, stage, start_as_it_is, switch_among


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.long
@known("a straggler that never saw the majority switch repeats the order")
def test_a_straggler_that_was_lost_at_its_switch_spreads_none_that_was_undone(net: Network) -> None:
    desk, late, straggler = routers = [net.router(name, pool=SMALL) for name in ["desk", "late", "straggler"]]
    net.radio(*routers)
    for router in routers:
        install(router)
    net.start(*routers)
    stage("there", *routers, routes="plain")
    late.kill()
    desk.ctl("switch", "there", "--force")
    for router in [desk, straggler]:
        router.daemon.wait()
    start_as_it_is(desk)
    desk.wait_ready()
    stage("back", desk, routes="anchored")
    switch_among(net, "back", desk)
    desk.kill()
    for router in [straggler, late]:
        start_as_it_is(router)
    holds_for("it makes no switch", late.daemon.running, 60)
