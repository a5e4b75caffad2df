"""Known issues of bans, admissions and revocations. Each test states what should happen."""

from rig import KEY, Network, holds_for
from rig.open_bug import open_bug, the_bug
from rig.updating import CTL
from test_changes_of_key import accept, revoke
from test_guards_fail_closed import district
from test_stolen_router import VICTIM, Operator, bans


@open_bug("with no operator's key, every router's orders count")
def test_by_default_a_lamppost_cannot_ban_a_phone_everywhere(net: Network) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    lamp.attempt(CTL, "ban", VICTIM)
    with the_bug():
        holds_for("the border has no ban", lambda: not bans(border), 30)


@open_bug("revoke retires only the keys that its survey shows")
def test_a_thief_with_a_new_id_cannot_use_a_second_key_that_only_it_had(net: Network) -> None:
    desk, late, thief = routers = net.line(3)
    operator, both_keys = Operator(desk), f"{KEY}\n{'5a' * 32}\n"
    operator.start_and_enrol(net, *routers)
    thief.stop()
    revoke(operator, thief, desk, late)
    net.settle(desk, late)
    for router in [thief, late]:
        router.write("key", both_keys)
    accept(operator, late)
    thief.run("find state -mindepth 1 -delete")
    thief.write("state/identity", "02:00:00:12:34:56\n")
    thief.start()
    with the_bug():
        holds_for("the thief's solitude", lambda: late.number("routers") <= 2, 40)
