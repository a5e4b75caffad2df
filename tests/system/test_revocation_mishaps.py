"""`revoke` after the operator's slips, and through ordinary faults."""

import pytest

from rig import Network, Router, wait_for
from test_stolen_router import NUISANCE, Operator, keys_in_use


def ids(desk: Router) -> dict[str, str]:
    return {row["name"]: row["id"] for row in desk.ctl("routers")}


def test_revoke_takes_no_router_for_another_that_now_has_its_name(net: Network) -> None:
    desk, moved, heir = routers = net.ring(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    before = ids(desk)
    for router, name in [(moved, "pier"), (heir, moved.name)]:
        router.stop()
        router.start(name=name)
    after = {desk.name: before[desk.name], "pier": before[moved.name], moved.name: before[heir.name]}
    net.settle(*routers)
    wait_for("the new names", lambda: ids(desk) == after)
    assert "give the id" in operator.refusal("revoke", moved.name)
    assert "give the id" in operator.refusal("revoke", moved.name, "--force")
    assert operator.signs("revoke", "pier")[0] == {"id": after["pier"], "name": "pier", "result": "revoked"}


def test_a_revoked_router_refuses_the_operators_orders(net: Network) -> None:
    desk, other = net.line(2)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, other)
    operator.signs("revoke", desk.name)
    for order in [("revoke", other.name), ("ban", NUISANCE), ("enrol",)]:
        assert "this router has been revoked" in operator.refusal(*order)


@pytest.mark.long
def test_an_unheard_revocation_outlasts_a_crash_of_all_and_a_full_disk(net: Network) -> None:
    desk, full, beyond, thief = routers = net.ring(4)
    full.run("mount --mkdir -t tmpfs -o size=1m tmpfs state")
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    assert "No space left" in full.attempt("dd if=/dev/zero of=state/filler bs=4k").stderr
    stolen = ids(desk)[thief.name]
    net.cut_off(desk)
    new_key = operator.signs("revoke", stolen, "--force")[-1]["result"].split()[1]
    for router in routers:
        router.kill()
    for link in net.links:
        link.mend()
    for router in routers:
        router.start()
    desk.wait_ready()
    wait_for("the new key at all but the thief",
             lambda: keys_in_use(desk) == {each.name: [new_key] for each in [desk, full, beyond]}, 90)
