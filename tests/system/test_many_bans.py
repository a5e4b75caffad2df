"""The last release's file of bans, when it is large."""

import pytest

from rig import BUILD, Network, wait_for

OLD = BUILD / "last-release"
PESTS = [f"02:00:00:00:{number >> 8:02x}:{number & 255:02x}" for number in range(520)]

pytestmark = pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")


def test_hundreds_of_bans_and_an_unban_outlast_an_upgrade_and_a_fallback(net: Network) -> None:
    router, _ = net.line(2)
    new, old = router.program, [OLD / "tidemeshd", *router.program[1:]]
    router.program = old
    router.start()
    router.wait_ready()
    for pest in PESTS:
        router.ctl("ban", pest)
    for lifted, program in enumerate([new, old, new]):
        router.ctl("unban", PESTS[lifted])
        router.stop()
        router.program = program
        router.start()
        router.wait_ready()
        wait_for("the rest", lambda: sorted(ban["phone"] for ban in router.ctl("bans")) == PESTS[lifted + 1:])
