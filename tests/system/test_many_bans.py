"""More bans than the last release has room to carry with their names."""

import pytest

from rig import BUILD, Network, holds_for, wait_for

OLD = BUILD / "last-release"
PESTS = [f"02:00:00:00:{number >> 8:02x}:{number & 255:02x}" for number in range(520)]

pytestmark = pytest.mark.skipif(not (OLD / "tidemeshd").exists(), reason="tests/last-release has not built it")


@pytest.mark.parametrize("count", [512, pytest.param(520, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="over 512 bans come forward under new names"))])
def test_a_router_that_went_back_alone_brings_no_lifted_ban_back(net: Network, count: int) -> None:
    pests = PESTS[:count]
    desk, lone = routers = net.line(2)
    net.start(*routers)
    for pest in pests[:-1]:
        lone.ctl("ban", pest)
    wait_for("the bans", lambda: len(desk.ctl("bans")) == len(pests) - 1)
    lone.stop()
    program, lone.program = lone.program, [OLD / "tidemeshd"]
    lone.start()
    wait_for("one more ban", lambda: lone.attempt(OLD / "tidemeshctl", "ban", pests[-1]).returncode == 0)
    file = lone.folder / "state/notices"
    wait_for("the last release's file", lambda: b"since 0.4.0" not in file.read_bytes())
    desk.ctl("unban", pests[0])
    lone.stop()
    lone.program = program
    lone.start()
    net.settle(*routers)

    def agreed() -> bool:
        return all(sorted(ban["phone"] for ban in router.ctl("bans")) == pests[1:] for router in routers)

    wait_for("all but the lifted one", agreed)
    holds_for("it stays lifted", agreed, 2)
