"""Known issues of updates, switches and the tools. Each test states what should happen."""

import pytest

from rig import Network, holds_for, wait_for
from rig.open_bug import open_bug, the_bug
from rig.switching import SMALL, install, stage, start_as_it_is, switch_among
from rig.updating import CTL, FAST, Desk, progress, supervised, sysupgrade, wait_for_steps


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


@known("nothing signs a bundle anew")
def test_the_bundle_outlasts_a_change_of_the_operators_key(net: Network, desk: Desk) -> None:
    router, added = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    router.run(CTL, "update", desk.sign("next", trial_s=1000))
    router.daemon.wait()
    new = Desk(desk.folder / "new")
    router.start(operator_key=new.key)
    router.wait_ready()
    router.attempt(CTL, "enrol", "--operator-key", new.folder / "secret")
    added.start(operator_key=new.key)
    wait_for("the new router to hear of the bundle", lambda: bool(progress(added)), 10)


@pytest.mark.long
@open_bug("sysupgrade packs no bundle, and the settings alone are not signed")
def test_a_new_router_gets_the_portal_after_every_other_has_had_sysupgrade(net: Network, desk: Desk) -> None:
    router, added = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(router)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", 'portal_page = "http://10.99.0.1/"', trial_s=5))
        wait_for_steps(router, "next", installed=1)
    router.stop()
    sysupgrade(router)
    net.start(*routers)
    assert router.ctl("captive", "02:00:00:00:99:01")["captive"]
    with the_bug():
        wait_for("the new router to hear of the bundle", lambda: bool(progress(added)), 10)
