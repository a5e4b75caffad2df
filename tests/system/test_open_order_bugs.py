"""Known issues of bans, admissions and revocations. Each test states what should happen."""

from rig import Network, holds_for
from rig.open_bug import open_bug, the_bug
from rig.updating import CTL
from test_changes_of_key import revoke
from test_guards_fail_closed import district
from test_stolen_router import VICTIM, Operator, bans


@open_bug("with no operator's key, every router's orders count")
def test_by_default_a_lamppost_cannot_ban_a_phone_everywhere(net: Network) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    lamp.attempt(CTL, "ban", VICTIM)
    with the_bug():
        holds_for("the border has no ban", lambda: not bans(border), 30)


@open_bug("only state_dir says that the key in key_file was revoked")
def test_a_router_whose_disk_is_late_keeps_a_revoked_one_out(net: Network) -> None:
    late, thief = routers = net.line(2)
    operator = Operator(late)
    operator.start_and_enrol(net, *routers)
    revoke(operator, thief, late)
    late.stop()
    late.run("mount -t tmpfs tmpfs state")
    late.start()
    with the_bug():
        holds_for("the thief's solitude", lambda: late.number("neighbours") == 0, 30)
