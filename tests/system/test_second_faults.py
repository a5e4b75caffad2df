"""A switch or a split that meets a second fault."""

import os
import time

import pytest

from rig import BUILD, Network, wait_for
from rig.switching import (HELD, SMALL, START_AGAIN, WIDE, back_up, crash, install, restart_after_switch,
                           running, stage_a_wider_pool, start_as_it_is, started, tidemeshd)
from test_history import ask, moment_with_only_the_cut_in_doubt, phone_beside_a_cut


@pytest.mark.parametrize("keeper_off", [False, True])
def test_a_merge_that_brings_no_news_still_puts_the_cut_in_doubt(net: Network, keeper_off: bool) -> None:
    (keeper, _, _), phone = phone_beside_a_cut(net)
    when = moment_with_only_the_cut_in_doubt(keeper, phone)
    if keeper_off:
        keeper.stop()
    net.links[1].mend()
    if keeper_off:
        time.sleep(2)
        net.start(keeper)
    wait_for("the doubt", lambda: "other news" in (ask(keeper, phone.address, when)["doubt"] or ""))


def test_refused_settings_go_back_though_the_first_start_was_cut_short(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    router.ctl("switch", "wider", "--force")
    assert router.daemon.wait() == START_AGAIN
    key = router.folder / "key"
    key.unlink()
    os.mkfifo(key)  # holds the start up
    start_as_it_is(router)
    starts = router.folder / "tidemesh.toml.held/starts"
    wait_for("the start to be counted", lambda: starts.exists() and bool(starts.read_text().strip()))
    router.kill()
    key.unlink()
    start_as_it_is(router)
    assert router.daemon.wait() == START_AGAIN


def test_crashes_are_counted_on_a_full_disk(net: Network) -> None:
    router, _ = net.line(2, pool=SMALL)
    install(router)
    state = router.folder / "state"
    state.mkdir()
    router.run("mount", "-t", "tmpfs", "-o", f"size={2 * (BUILD / 'tidemeshd').stat().st_size}", "tmpfs", state)
    net.start(router)
    stage_a_wider_pool(router)
    router.attempt("dd", "if=/dev/zero", f"of={state}/filler", "bs=64k")
    router.ctl("switch", "wider", "--force")
    restart_after_switch(router)
    for _ in range(5):
        router.wait_ready()
        router.attempt("dd", "if=/dev/zero", f"of={state}/filler", "bs=4k", "oflag=append", "conv=notrunc")
        crash(router)
    wait_for("it to go back", lambda: not router.daemon.running(), 5)
    restart_after_switch(router)
    assert running(router) == (SMALL, HELD)


def test_a_router_goes_back_though_a_restore_has_linked_its_two_copies(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    router.ctl("switch", "wider", "--force")
    assert router.daemon.wait() == START_AGAIN
    os.link(router.folder / "tidemesh.toml.held/previous", router.folder / HELD)
    (router.folder / "key").unlink()
    start_as_it_is(router)
    restart_after_switch(router)
    assert running(router) == (SMALL, HELD)


def test_a_backup_brings_no_hold_back_through_a_link_that_could_not_be_removed(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    back_up(router)
    router.stop()
    # As under the service manager, only the state can be written.
    folder = router.folder
    router.run("unshare", "--mount", "sh", "-ec",
               f"mount --bind {folder}/state {folder}/state; mount --rbind {folder} {folder};"
               f"mount -o remount,bind,ro {folder};"
               f"{folder}/tidemeshd --config {folder}/tidemesh.toml --release")
    assert (folder / "tidemesh.toml.held").is_symlink()
    router.run("tar xf backup.tar")
    start_as_it_is(router)
    assert running(router) == (WIDE, "tidemeshd")
    assert tidemeshd(router, "--hold") == ""
    crash(router)
    assert running(router) == (WIDE, HELD)
