"""A held router keeps the keys and the change that its operator gave it, through faults and restores."""

from typing import Any

import pytest

from rig import BUILD, GATEWAY, KEY, Network, Router, holds_for, wait_for
from rig.switching import (HELD, OTHER_KEY, SMALL, WIDE, back_up, crash, install, restart_after_switch,
                           running, stage_a_wider_pool, start_as_it_is, started, tidemeshd)


def hold(*routers: Router) -> None:
    for router in routers:
        assert tidemeshd(router, "--hold") == ""


def stage(label: str, *routers: Router, **change: Any) -> None:
    hold(*routers)
    for router in routers:
        router.configure(**change)
        assert tidemeshd(router, "--stage", label) == ""


def switch_among(net: Network, label: str, *routers: Router) -> None:
    wait_for("the loss of the others", lambda: routers[0].number("routers") == len(routers))
    routers[0].ctl("switch", label)
    restart_after_switch(*routers)
    net.settle(*routers)


def reload_with(keys: list[str], *routers: Router) -> None:
    for router in routers:
        before = router.daemon.output().count("reloaded")
        router.write("key", "\n".join(keys))
        router.reload()
        wait_for("the reload", lambda: router.daemon.output().count("reloaded") > before)


def test_an_unrelated_key_is_taken_only_by_a_router_that_is_apart(net: Network) -> None:
    *district, late = routers = started(net, 3)
    hold(late)
    reload_with([OTHER_KEY], late)
    assert "waits for the switch" in late.daemon.output()
    holds_for("it stays in the mesh", lambda: district[0].number("routers") == 3, 3)
    late.stop()
    reload_with([KEY, OTHER_KEY], *district)
    reload_with([OTHER_KEY], *district)
    start_as_it_is(late)
    late.wait_ready()
    reload_with([OTHER_KEY], late)
    net.settle(*routers)
    crash(late)
    net.settle(*routers)


def test_or_by_one_that_remembers_no_other(net: Network) -> None:
    other, late = routers = net.line(2, pool=SMALL)
    install(late)
    other.write("key", OTHER_KEY)
    for router in routers:
        router.start()
        router.wait_ready()
    hold(late)
    reload_with([OTHER_KEY], late)
    net.settle(*routers)


@pytest.mark.parametrize("full_throughout", [False, True])
def test_a_disk_that_is_full_at_the_first_step_does_not_undo_a_change_of_key(net: Network,
                                                                             full_throughout: bool) -> None:
    *_, router = routers = net.line(3, pool=SMALL)
    state = router.folder / "state"
    state.mkdir()
    router.run("mount", "-t", "tmpfs", "-o", f"size={2 * (BUILD / 'tidemeshd').stat().st_size}", "tmpfs", state)
    install(router)
    net.start(*routers)
    hold(router)
    router.attempt("dd", "if=/dev/zero", f"of={state}/filler")
    reload_with([KEY, OTHER_KEY], *routers)
    if not full_throughout:
        router.run("rm", state / "filler")
    reload_with([OTHER_KEY], *reversed(routers))
    crash(router)
    net.settle(*routers)


def test_a_backup_does_not_bring_a_revoked_key_back(net: Network) -> None:
    router, _ = routers = started(net, 2)
    hold(router)
    back_up(router)
    reload_with([KEY, OTHER_KEY], *routers)
    reload_with([OTHER_KEY], *routers)
    router.stop()
    router.run("tar xf backup.tar")
    start_as_it_is(router)
    net.settle(*routers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new key looks like part of the change")
def test_nor_one_that_is_restored_onto_an_empty_disk(net: Network) -> None:
    router, other = routers = started(net, 2)
    hold(router)
    back_up(router)
    reload_with([KEY, OTHER_KEY], *routers)
    reload_with([OTHER_KEY], *routers)
    router.stop()
    router.run("rm -r state")
    router.run("tar xf backup.tar")
    wait_for("its loss", lambda: other.number("routers") == 1)
    start_as_it_is(router)
    router.wait_ready()
    wait_for("its return", lambda: router.number("routers") == 2, 10)


def test_a_backup_from_an_earlier_hold_leaves_the_present_one_alone(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    back_up(router)
    router.ctl("switch", "wider", "--force")
    restart_after_switch(router)
    router.wait_ready()
    hold(router)
    router.run("tar xf backup.tar")
    holds_for("it does not switch", router.daemon.running, 5)
    crash(router)
    assert running(router) == (WIDE, HELD)
    assert tidemeshd(router, "--release") == ""
    hold(router)
    assert len(list(router.folder.glob("state/held/*"))) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cp cannot write over a running program")
def test_plain_cp_restores_a_router_that_runs_its_held_copy(net: Network) -> None:
    router, _ = started(net, 2)
    hold(router)
    crash(router)
    router.wait_ready()
    router.run("cp -r state backup")
    assert router.attempt("cp", "-r", f"{router.folder}/backup/.", router.folder / "state").returncode == 0


def test_a_router_that_was_off_does_not_switch_to_a_change_that_was_undone(net: Network) -> None:
    *district, late = routers = started(net, 3)
    for label, routes, staging in [("there", "plain", routers), ("back", "anchored", district)]:
        hold(*staging)
        for router in staging:
            router.configure(routes=routes)
            assert tidemeshd(router, "--stage", label) == ""
        if late in staging:
            late.kill()
            wait_for("its loss", lambda: district[0].number("routers") == 2)
        district[0].ctl("switch", label)
        restart_after_switch(*district)
        net.settle(*district)
    start_as_it_is(late)
    late.daemon.wait_for_output("does not switch to there")
    holds_for("it keeps running", late.daemon.running, 4)
    net.settle(*routers)


def miss_an_undoing(net: Network, back: bool = True, of_key: bool = False) -> list[Router]:
    """The last but one has missed both switches. The last made only the first, and is off."""
    routers = [net.router(name, pool=SMALL) for name in ["north", "south", "east", "late", "straggler"]]
    *district, late, straggler = routers
    net.radio(*routers)
    for router in routers:
        install(router)
    net.start(*routers)
    keys = {router: router.settings["key_file"] for router in routers}
    for router in routers:
        if of_key:
            stage("there", router, key_file=router.write("new-key", OTHER_KEY))
        else:
            stage("there", router, routes="plain")
    late.kill()
    switch_among(net, "there", *district, straggler)
    straggler.kill()
    for router in district:
        stage("back", router, routes="anchored", key_file=keys[router])
    switch_among(net, "back", *district)
    if back:
        start_as_it_is(late)
        net.settle(*district, late)
    return routers


def test_nor_when_a_router_that_missed_the_undoing_repeats_the_order(net: Network) -> None:
    *_, late, straggler = miss_an_undoing(net)
    start_as_it_is(straggler)
    late.daemon.wait_for_output("staying apart")
    holds_for("it keeps running", late.daemon.running, 8)


@pytest.mark.parametrize("of_key", [False, True])
def test_nor_when_it_hears_only_that_router(net: Network, of_key: bool) -> None:
    *district, late, straggler = miss_an_undoing(net, of_key=of_key)
    for router in district:
        router.kill()
    wait_for("their loss", lambda: late.number("routers") == 1)
    start_as_it_is(straggler)
    late.daemon.wait_for_output("different key" if of_key else "staying apart")
    holds_for("it keeps running", late.daemon.running, 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a switch that the router missed")
def test_nor_when_it_hears_that_router_before_any_other(net: Network) -> None:
    *district, late, straggler = miss_an_undoing(net, back=False)
    for router in district:
        router.kill()
    start_as_it_is(straggler)
    start_as_it_is(late)
    late.daemon.wait_for_output("staying apart")
    holds_for("it keeps running", late.daemon.running, 30)


def test_but_it_follows_if_it_has_missed_a_switch_that_makes_the_change_again(net: Network) -> None:
    *district, late, _ = miss_an_undoing(net)
    late.daemon.wait_for_output("does not switch to there")
    late.stop()
    stage("again", *district, routes="plain")
    switch_among(net, "again", *district)
    start_as_it_is(late)
    restart_after_switch(late)
    net.settle(*district, late)


def test_a_router_that_was_off_follows_though_a_key_was_added_before_a_later_switch(net: Network) -> None:
    *district, late = routers = started(net, 3)
    stage("first", *routers, lease_s=900)
    late.kill()
    switch_among(net, "first", *district)
    reload_with([KEY, OTHER_KEY], *district)
    stage("second", *district, lease_s=800)
    switch_among(net, "second", *district)
    start_as_it_is(late)
    restart_after_switch(late)
    net.settle(*routers)


def test_or_though_the_key_was_replaced_if_it_is_given_that_and_staged_again(net: Network) -> None:
    *district, late = routers = started(net, 3)
    stage("first", *routers, lease_s=900)
    late.kill()
    switch_among(net, "first", *district)
    reload_with([KEY, OTHER_KEY], *district)
    reload_with([OTHER_KEY], *district)
    start_as_it_is(late)
    late.wait_ready()
    reload_with([OTHER_KEY], late)
    net.settle(*routers)
    assert tidemeshd(late, "--stage", "first") == ""
    wait_for("it to follow", lambda: not late.daemon.running(), 20)
    restart_after_switch(late)
    net.settle(*routers)


def test_a_router_with_an_unlike_change_follows_once_the_switch_has_left_it_apart(net: Network) -> None:
    *district, odd = routers = started(net, 3)
    stage("next", *district, pool=WIDE)
    stage("next", odd, pool=WIDE, key_file=odd.write("new-key", OTHER_KEY))
    assert district[0].ctl("switch", "next", "--force")["left_behind"] == 1
    restart_after_switch(*district)
    restart_after_switch(odd)
    net.settle(*district)
    reload_with([KEY, OTHER_KEY], *district)
    net.settle(*routers)


def test_an_order_that_is_repeated_for_a_stranger_does_not_switch_an_unlike_change(net: Network) -> None:
    *district, odd = routers = [net.router(name, pool=SMALL) for name in ["north", "south", "odd"]]
    stranger = net.router("stranger", pool=WIDE)
    net.radio(*routers, stranger)
    for router in routers:
        install(router)
    net.start(*routers)
    hold(*routers)
    odd.configure(pool=WIDE)
    for router in routers:
        assert tidemeshd(router, "--stage", "next") == ""
    district[0].ctl("switch", "next", "--force")
    restart_after_switch(*district)
    net.settle(*routers)
    stranger.start()
    district[0].daemon.wait_for_output("staying apart")
    holds_for("it keeps running", odd.daemon.running, 6)


def test_a_router_that_staged_another_change_switches_only_once_it_has_the_same(net: Network) -> None:
    *district, odd = routers = started(net, 3)
    hold(*routers)
    odd.configure(pool=WIDE)
    for router in routers:
        assert tidemeshd(router, "--stage", "next") == ""
    assert district[0].ctl("switch", "next", "--force")["left_behind"] == 1
    restart_after_switch(*district)
    holds_for("it keeps running", odd.daemon.running, 4)
    assert "does not switch to next" in odd.daemon.output()
    odd.configure(pool=SMALL)
    assert tidemeshd(odd, "--stage", "next") == ""
    restart_after_switch(odd)
    net.settle(*routers)


def test_clean_undoes_what_was_set_up_before_the_control_socket_moved(net: Network) -> None:
    router, _ = started(net, 2)
    hold(router)
    router.configure(control_socket="/run/tidemesh/moved")
    assert tidemeshd(router, "--stage", "moved") == ""
    router.ctl("switch", "moved", "--force")
    restart_after_switch(router)
    router.daemon.wait_for_output("started as")
    router.stop()
    assert tidemeshd(router, "--clean") == "" and f"inet {GATEWAY}/" not in router.run("ip address")


@pytest.mark.parametrize("unlike", [False, True])
def test_a_forced_switch_is_followed_though_most_routers_have_more_keys(net: Network, unlike: bool) -> None:
    routers = started(net, 7)
    if unlike:
        reload_with([KEY, OTHER_KEY], *routers[3:5])
        reload_with([KEY, OTHER_KEY, "d4" * 32], *routers[5:])
    stage("wider", *routers, pool=WIDE)
    counts = routers[0].ctl("switch", "wider", "--force")
    restart_after_switch(*routers[:3])
    wait_for("the next to follow", lambda: not routers[3].daemon.running(), 20)
    restart_after_switch(*routers[3:])
    net.settle(*routers)
    assert counts == {"switching": 7, "left_behind": 0, "down": 0}


def test_a_router_that_would_share_no_key_with_the_rest_stays_held(net: Network) -> None:
    *district, odd = routers = started(net, 3)
    stage("next", *district, lease_s=900)
    stage("next", odd, lease_s=900, key_file=odd.write("new-key", OTHER_KEY))
    assert district[0].ctl("switch", "next", "--force")["left_behind"] == 1
    restart_after_switch(*district)
    net.settle(*routers)
    holds_for("it keeps running", odd.daemon.running, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its keys are compared only with the majority's")
def test_nor_does_one_that_would_share_none_with_its_only_neighbour_leave_the_mesh(net: Network) -> None:
    *most, near, far = routers = started(net, 5)
    for router in most:
        stage("next", router, key_file=router.write("new-key", f"{KEY}\n{OTHER_KEY}"))
    stage("next", near)
    stage("next", far, key_file=far.write("new-key", OTHER_KEY))
    most[0].ctl("switch", "next", "--force")
    restart_after_switch(*most, near)
    if not far.daemon.running():
        restart_after_switch(far)
    far.wait_ready()
    wait_for("its return", lambda: far.number("routers") == len(routers), 15)


def test_a_router_is_no_longer_ready_once_the_link_to_its_program_has_moved(net: Network) -> None:
    router, _ = started(net, 2)
    link = router.folder / "tidemeshd"
    link.symlink_to(link.rename(router.folder / "checked"))
    stage("next", router)
    wait_for("the label", lambda: bool(router.ctl("status")["staged"] == "next"))
    link.unlink()
    link.symlink_to(router.write("unchecked", "", 0o700))
    wait_for("it to go", lambda: not router.ctl("status")["staged"], 10)


def test_but_it_stays_ready_without_the_folder_from_which_it_was_staged(net: Network) -> None:
    router, _ = started(net, 2)
    assert tidemeshd(router, "--hold") == ""
    folder = router.folder / "work"
    folder.mkdir()
    router.run("env", "-C", folder, "../tidemeshd", "--config", router.configure(), "--stage", "next")
    folder.rmdir()
    wait_for("the label", lambda: bool(router.ctl("status")["staged"] == "next"))
    holds_for("the label", lambda: bool(router.ctl("status")["staged"] == "next"), 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the daemon takes the link for removed")
def test_or_if_it_was_staged_through_a_link_that_the_daemon_cannot_see(net: Network) -> None:
    router, _ = started(net, 2)
    assert tidemeshd(router, "--hold") == ""
    home = router.folder / "home"
    home.mkdir()
    router.run("unshare", "--mount", "sh", "-ec", 'mount -t tmpfs home "$0"; ln -s ../tidemeshd "$0/link"; '
               '"$0/link" --config "$1" --stage next', home, router.configure())
    wait_for("the label", lambda: bool(router.ctl("status")["staged"] == "next"), 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="under the old mask it is the broadcast address")
def test_an_older_phone_reaches_one_that_asks_for_the_last_address_of_the_former_pool(net: Network) -> None:
    west, east = routers = started(net, 2)
    older = net.phone("older", west)
    older.lease()
    stage("wider", *routers, pool=WIDE)
    switch_among(net, "wider", *routers)
    newer = net.phone("newer", east)
    newer.lease(wish="100.64.3.255")
    newer.wait_to_ping(older.address, timeout=10)
