"""From the last release to this one, by the last release's own --hold and switch."""

import json
import os
import shutil
import socket
from datetime import datetime, timezone
from typing import Any

import pytest

from rig import BUILD, Network, Router, Transfer, holds_for, wait_for
from rig.switching import HELD, install, restart_after_switch, running, start_as_it_is, tidemeshd

OLD = BUILD / "last-release"
PEST, FORGIVEN = "02:00:00:00:99:01", "02:00:00:00:99:02"

pytestmark = pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")


def install_old(router: Router) -> None:
    router.program = [router.folder / "tidemeshd"]
    shutil.copy(OLD / "tidemeshd", router.folder)


def old_ctl(router: Router, *words: str) -> Any:
    return json.loads(router.run(OLD / "tidemeshctl", "--json", *words))


def upgraded(router: Router) -> bool:
    return os.path.samefile(f"/proc/{router.daemon.pid}/exe", router.folder / "tidemeshd")


def test_the_two_releases_stay_apart_and_say_so(net: Network) -> None:
    old, new = net.line(2)
    install_old(old)
    for router in [old, new]:
        router.start()
    for router in [old, new]:
        router.daemon.wait_for_output("another wire format")
    holds_for("each is alone", lambda: old.number("routers") == new.number("routers") == 1, 3)


@pytest.mark.long
def test_no_address_ban_or_history_is_lost_and_a_router_that_was_off_follows(net: Network) -> None:
    district = net.ring(11)
    desk, pier = district[0], net.router("pier")
    net.link(district[5], pier)
    everyone = [*district, pier]
    desk.settings["history_days"] = 7
    for router in everyone:
        install_old(router)
    net.start(*everyone)
    near, far, islander = phones = [net.phone(f"at-{at.name}", at) for at in [district[1], district[7], pier]]
    held = {phone.lease(): phone.mac for phone in phones}
    old_ctl(desk, "ban", PEST, "spam")
    wait_for("the record", lambda: far.mac in desk.attempt(OLD / "tidemeshctl", "history", far.address).stdout)
    before = datetime.now(timezone.utc).isoformat()
    ids = {row["name"]: row["id"] for row in old_ctl(desk, "routers")}

    for router in everyone:
        assert tidemeshd(router, "--hold") == ""
        install(router)
        assert tidemeshd(router, "--stage", "next") == ""
    wait_for("all to be ready", lambda: [row["staged"] for row in old_ctl(desk, "routers")] == ["next"] * 12)
    pier.kill()
    wait_for("the pier to be down", lambda: bool(old_ctl(desk, "routers")[0]["state"] == "down"))

    with Transfer(near, near.address, far) as download:
        assert old_ctl(desk, "switch", "next") == {"switching": 11, "left_behind": 0, "down": 1}
        restart_after_switch(*district)
        net.settle(*district)
        download.wait_for_progress("the switch")

    start_as_it_is(pier)
    restart_after_switch(pier)
    net.settle(*everyone)
    assert all(upgraded(router) for router in everyone)
    near.wait_to_ping(islander.address)
    for router in everyone:
        assert {lease["address"]: lease["phone"] for lease in router.ctl("leases") if lease["holder"]} == held
        assert [(ban["phone"], ban["note"]) for ban in router.ctl("bans")] == [(PEST, "spam")]
    assert {row["name"]: row["id"] for row in desk.ctl("routers")} == ids
    assert desk.ctl("history", far.address, before)["phone"] == far.mac


def test_a_router_goes_back_to_the_last_release_if_this_one_cannot_start(net: Network) -> None:
    router, _ = net.line(2)
    install_old(router)
    net.start(router)
    old_ctl(router, "ban", PEST, "spam")
    assert tidemeshd(router, "--hold") == ""
    install(router)
    router.configure(metrics_listen="127.0.0.1:9100")
    assert tidemeshd(router, "--stage", "next") == ""
    with router.inside():
        squatter = socket.create_server(("127.0.0.1", 9100))
    with squatter:
        old_ctl(router, "switch", "next")
        restart_after_switch(router)
        restart_after_switch(router)
        assert running(router)[1] == HELD
    assert [ban["phone"] for ban in old_ctl(router, "bans")] == [PEST]
