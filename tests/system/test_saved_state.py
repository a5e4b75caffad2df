"""The state folders of released daemons open whole, at a start and by `restore`."""

import json
import re
import shutil
import time
from typing import Any

import pytest

import saved_state
from rig import BUILD, Network, Router, wait_for
from rig.switching import tidemeshd
from saved_state import FOLDER, admissions, bans, history, leases, own_row, routers

RELEASED = ["0.4.0-unsigned", "0.5.0-unsigned", "0.5.0-enrolled", "0.5.1-unsigned", "0.5.1-enrolled",
            "0.6.0-unsigned", "0.6.0-enrolled"]
OWN_ID = "334455"
OPENING_S = 20  # that its own release may have counted down before it was asked


class Saved:
    def __init__(self, net: Network, name: str) -> None:
        self.began, self.folder = time.monotonic(), FOLDER / name
        # A lease that 0.4.0 ended at its phone's release stays ended.
        self.contents = json.loads((self.folder / "contents.json").read_text().replace("released", "revoked"))
        self.router = saved_state.keeper(net)
        self.router.settings["operator_key"] = self.contents["operator_key"]

    def start(self) -> None:
        self.router.start()
        self.router.wait_ready()

    def restore(self, backup: str) -> None:
        self.router.run(BUILD / "tidemeshctl", "restore", self.folder / backup)

    def cut_the_power(self) -> None:
        self.router.kill()
        self.router.run("find /run/tidemesh -mindepth 1 -delete")
        self.start()

    def check_times_left(self, now: dict[str, int], then: dict[str, int]) -> None:
        spent = time.monotonic() - self.began + 1
        assert {name for name, left in then.items() if left > spent} <= now.keys() <= then.keys()
        assert all(then[name] - spent <= left <= then[name] + OPENING_S for name, left in now.items()), now

    def check(self, with_table: bool) -> None:
        """A restore leaves out the table's copy, and so the leases that only it has."""
        router, contents = self.router, self.contents
        assert own_row(router)["id"] == OWN_ID and routers(router) == contents["routers"]
        assert bans(router) == contents["bans"]
        self.check_times_left(admissions(router), contents["admissions"])
        self.check_times_left(leases(router), contents["leases" if with_table else "leases_without_table"])
        assert history(router, contents["history"], contents["moment"]) == contents["history"]
        assert not router.number("disk_damage") and not router.number("disk_entries_ignored")
        assert not list(router.folder.glob("state/*.unread"))


def opened(net: Network, name: str) -> Saved:
    saved = Saved(net, name)
    shutil.copytree(saved.folder / "state", saved.router.folder / "state")
    saved.start()
    return saved


def revoke(router: Router, name: str, *options: Any) -> str:
    (lamp,) = (each for each, its_name in routers(router).items() if its_name == name)
    return router.run(BUILD / "tidemeshctl", "revoke", "--force", lamp, *options)


@pytest.mark.parametrize("name", RELEASED)
def test_a_released_folder_opens_whole_and_outlasts_an_earlier_backup(net: Network, name: str) -> None:
    saved = opened(net, name)
    saved.check(with_table=True)
    assert own_row(saved.router)["keys"] == saved.contents["keys"]
    saved.restore("earlier")
    saved.check(with_table=True)
    saved.cut_the_power()
    saved.check(with_table=True)
    assert own_row(saved.router)["keys"] == saved.contents["keys"]


@pytest.mark.parametrize("name", RELEASED)
def test_a_released_folder_is_restored_whole_on_a_new_disk(net: Network, name: str) -> None:
    saved = Saved(net, name)
    saved.start()
    saved.restore("state")
    saved.check(with_table=False)
    saved.cut_the_power()
    saved.check(with_table=False)


@pytest.mark.parametrize("name", [name for name in RELEASED if name.endswith("enrolled")])
def test_a_released_folder_keeps_its_members_and_its_updates_settings(net: Network, name: str) -> None:
    saved = opened(net, name)
    router = saved.router
    wait_for("its enrolment", lambda: bool(own_row(router)["enrolled"]))
    assert router.ctl("captive", "02:00:00:00:07:77")["captive"]
    secret = router.write("secret", (saved.folder / "operator.secret").read_text())
    # Of eleven members, one was revoked before.
    assert re.search(r"\b9 routers", revoke(router, "r0", "--operator-key", secret))


@pytest.mark.parametrize("name", RELEASED)
def test_a_released_folder_keeps_its_label_from_being_staged_again(net: Network, name: str) -> None:
    router = opened(net, name).router
    assert tidemeshd(router, "--hold") == ""
    assert "an earlier switch was to first" in tidemeshd(router, "--stage", "first")
