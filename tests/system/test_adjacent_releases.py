"""Today's daemon in one mesh with the pretended next release of tests/next_release."""

import pytest

from rig import BUILD, Network, Router, Transfer, wait_for
from rig.border import SERVER, add_border, add_internet

NEXT = BUILD / "tests/next_release/tidemeshd"
NUISANCE, VISITOR = "3a:11:0c:5e:72:9d", "3a:11:0c:5e:72:9e"


def versions(router: Router) -> dict[str, str]:
    return {row["name"]: row["version"] for row in router.ctl("routers")}


@pytest.mark.long
@pytest.mark.parametrize("first_new", [0, 1], ids=["new border", "old border"])
def test_a_phone_walks_through_routers_of_two_releases(net: Network, first_new: int) -> None:
    server = add_internet(net)
    posts = net.ring(5)
    routers = [add_border(net, server), *posts]
    net.link(routers[0], posts[0])
    net.set_rate(2000)
    new = routers[first_new::2]
    for router in new:
        router.program = [NEXT]
    net.start(*routers)
    phone = net.phone("walker", posts[0])
    address = phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    with Transfer(server, SERVER, phone) as download:
        for at in [1, 2, 3, 4, 2, 0, 3, 1]:
            phone.roam(posts[at])
            download.wait_for_progress(f"the roam to {posts[at].name}")

    def places(router: Router) -> list[str]:
        return [lease["location"]["router"] for lease in router.ctl("leases") if lease["address"] == address]

    assert posts[1].hosts(address)
    today = routers[1 - first_new].ctl("status")["version"]
    expected = {router.name: "next+0" if router in new else today for router in routers}
    for router in routers:
        wait_for("the phone's place", lambda: places(router) == places(posts[1]))
        wait_for("every router's row", lambda: versions(router) == expected)
        counters = router.ctl("status")["counters"]
        assert not [name for name, count in counters.items() if "malformed" in name and count]
        assert router in new or counters["unknown_messages"] > 0


def test_a_router_saves_and_passes_on_the_records_of_the_next_release(net: Network) -> None:
    source, old, late = net.line(3)
    source.program = late.program = [NEXT]
    net.start(source, old)
    source.ctl("admit", VISITOR)
    source.ctl("ban", NUISANCE, "sent spam")
    wait_for("the records", lambda: old.number("bans") == old.number("admissions") == 1)
    source.stop()
    old.stop()
    net.start(old, late)
    wait_for("both new records", lambda: versions(old).get(late.name) == "next+2")
    assert old.ctl("bans") == late.ctl("bans") == [{"phone": NUISANCE, "note": "sent spam"}]
