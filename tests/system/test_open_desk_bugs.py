"""Known issues of `revoke` and updates in a district with an operator's key."""

import pytest

from rig import Network, holds_for, wait_for
from rig.open_bug import open_bug, the_bug
from rig.switching import install
from rig.updating import CTL, FAST, Desk, supervised, wait_for_steps
from test_orders_after_revoke import PAGE, enrol, retire, split
from test_set import setting


@pytest.mark.long
@open_bug("a key is handed only to a member that is known, and the member's record cannot cross without it")
def test_a_member_from_beyond_a_split_gets_the_key_by_its_own_link(net: Network, desk: Desk) -> None:
    names = ["retired", "west", "east", "new"]
    retired, west, east, new = [net.router(name, operator_key=desk.key) for name in names]
    net.link(retired, west)
    net.link(east, new)
    old_link, new_link = net.link(west, east), net.link(west, new)
    net.start(retired, west, east)
    enrol(desk, west, retired, west, east)
    old_link.cut()
    new_link.cut()
    split(east, into=1)
    new.start()
    net.settle(east, new)
    enrol(desk, east, new, by_id=True)
    retire(desk, west, retired)
    new_link.mend()
    with the_bug():
        wait_for("the merge", lambda: west.number("routers") == 3, 20)


@pytest.mark.long
@open_bug("a router that has met no other publishes a bundle's settings for phones")
def test_a_new_router_spreads_no_settings_of_an_update_that_has_stopped(net: Network, desk: Desk) -> None:
    lead, lamp, new = routers = net.line(3, operator_key=desk.key, link_kbps=FAST)
    for router in routers:
        install(router)
    net.links[1].cut()
    net.start(lead, lamp)
    net.start(new)
    bundle = desk.sign("next", f'metrics_listen = "127.0.0.1:9641"\nportal_page = "{PAGE}"\n', trial_s=10)
    with lead.socket() as taken, supervised(routers):
        taken.bind(("127.0.0.1", 9641))
        taken.listen()
        lead.run(CTL, "update", bundle)
        assert wait_for_steps(lead, "next", went_back=1, waiting=1)["stopped"]
        new.run(CTL, "update", bundle)
        wait_for_steps(new, "next", installed=1)
        new.daemon.wait_for_output("has sent new settings")
        assert setting(lamp, "portal_page")[0] is None
        net.links[1].mend()
        net.settle(*routers)
        with the_bug():
            holds_for("that there is no portal", lambda: setting(lamp, "portal_page")[0] is None, 10)
