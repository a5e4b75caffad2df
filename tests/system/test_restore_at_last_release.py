"""After going back by an update, this release's tidemeshctl stays installed beside the last one's daemon."""

import shutil
from pathlib import Path

import pytest

from rig import BUILD, Network, wait_for
from test_restored_id import back_up, id_of
from test_update_from_last_release import OLD

pytestmark = pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")


def test_the_last_release_is_given_no_file_that_it_would_leave(net: Network) -> None:
    router, gone = net.line(2)
    net.start(router, gone)
    forgotten = id_of(gone)
    gone.stop()
    wait_for("forget", lambda: router.attempt(BUILD / "tidemeshctl", "forget", forgotten).returncode == 0, 60)
    wait_for("its file", lambda: (router.folder / "state/forgotten").exists())
    backup = back_up(router)
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    router.run(BUILD / "tidemeshctl", "restore", backup)


def test_the_last_release_is_given_the_orders_that_a_backups_plain_file_lacks(net: Network) -> None:
    ended, kept, latest = (f"02:00:00:00:aa:0{number}" for number in range(3))
    router, _ = net.line(2)
    net.start(router)
    for phone in (ended, kept):
        router.ctl("admit", phone)
    lagging = (router.folder / "state/expiring").read_bytes()
    router.ctl("unadmit", ended)
    router.ctl("admit", latest, "1h")
    backup = back_up(router)
    (Path(backup) / "expiring").write_bytes(lagging)
    shutil.rmtree(router.folder / "state")
    router.program = [OLD / "tidemeshd"]
    net.start(router)
    router.run(BUILD / "tidemeshctl", "restore", backup)
    left = {each["phone"]: each["remaining_s"] for each in router.ctl("admissions")}
    assert left.keys() == {kept, latest} and left[latest] <= 3601 < left[kept]
