"""A switch or a split that meets a second fault."""

import os
import time

import pytest

from rig import BUILD, Network, wait_for
from rig.switching import (HELD, SMALL, START_AGAIN, crash, install, restart_after_switch, running,
                           stage_a_wider_pool, start_as_it_is, started)
from test_history import ask, certain_moment, phone_beside_a_cut


@pytest.mark.parametrize("keeper_off", [False, True])
def test_a_merge_that_brings_no_news_still_puts_the_cut_in_doubt(net: Network, keeper_off: bool) -> None:
    (keeper, _, _), phone = phone_beside_a_cut(net)
    when = certain_moment(keeper, phone)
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
    wait_for("the start to be counted", (router.folder / "tidemesh.toml.held/starts").exists)
    router.kill()
    key.unlink()
    start_as_it_is(router)
    assert router.daemon.wait() == START_AGAIN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the starts are counted in a file on that disk")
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
