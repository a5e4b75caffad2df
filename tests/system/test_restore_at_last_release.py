"""After going back by an update, this release's tidemeshctl stays installed beside the last one's daemon."""

import pytest

from rig import BUILD, Network, wait_for
from test_restored_id import back_up, id_of
from test_update_from_last_release import OLD


@pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")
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
