"""Known issues of bans, admissions and revocations. Each test states what should happen."""

from rig import Network, holds_for
from rig.open_bug import open_bug, the_bug
from rig.updating import CTL
from test_guards_fail_closed import district
from test_stolen_router import VICTIM, bans


@open_bug("with no operator's key, every router's orders count")
def test_by_default_a_lamppost_cannot_ban_a_phone_everywhere(net: Network) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    lamp.attempt(CTL, "ban", VICTIM)
    with the_bug():
        holds_for("the border has no ban", lambda: not bans(border), 30)
