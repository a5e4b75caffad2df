"""Open faults of a switch, where the keys change again after the staging."""

import pytest

from rig import KEY, Network, holds_for, wait_for
from rig.switching import OTHER_KEY, start_as_it_is, started, tidemeshd
from test_held_router import hold, reload_with, stage, switch_among


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it was staged before it knew of the order")
def test_a_router_that_is_given_the_new_key_while_it_is_cut_off_follows(net: Network) -> None:
    *district, late = routers = started(net, 4)
    stage("first", *routers, lease_s=900)
    net.links[-1].cut()
    wait_for("its loss", lambda: late.number("routers") == 1)
    switch_among(net, "first", *district)
    reload_with([KEY, OTHER_KEY], *district)
    reload_with([OTHER_KEY], *routers)
    assert tidemeshd(late, "--stage", "first") == ""
    wait_for("the label", lambda: bool(late.ctl("status")["staged"] == "first"))
    net.links[-1].mend()
    wait_for("it to follow", lambda: not late.daemon.running(), 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reloads leave no notice")
def test_a_router_does_not_follow_a_change_of_key_that_reloads_have_undone(net: Network) -> None:
    *district, late = routers = started(net, 4)
    hold(*routers)
    for router in routers:
        router.write("key", OTHER_KEY)
        assert tidemeshd(router, "--stage", "rekey") == ""
    late.kill()
    switch_among(net, "rekey", *district)
    reload_with([OTHER_KEY, KEY], *district)
    reload_with([KEY], *district)
    start_as_it_is(late)
    holds_for("it keeps running", late.daemon.running, 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the folder is resolved once")
def test_a_router_is_no_longer_ready_once_the_link_to_its_keys_folder_has_moved(net: Network) -> None:
    router, _ = started(net, 2)
    for name, key in ("old", KEY), ("new", OTHER_KEY):
        (router.folder / name).mkdir()
        router.write(f"{name}/key", key)
    link = router.folder / "current"
    link.symlink_to("old")
    stage("next", router, key_file=link / "key")
    wait_for("the label", lambda: bool(router.ctl("status")["staged"] == "next"))
    link.unlink()
    link.symlink_to("new")
    wait_for("it to go", lambda: not router.ctl("status")["staged"], 10)
