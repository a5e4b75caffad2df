"""One border, with a VXLAN tunnel to each of as many routers as it may have neighbours."""

import pytest

from rig import BUILD, Network, Router, Transfer, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet

TUNNELS = 255


def tunnel(net: Network, border: Router, lamp: Router, number: int) -> None:
    """The underlay needs no ARP, whose table all namespaces share. The border gets the lowest id."""
    macs = [f"02:00:00:0{end}:01:{number:02x}" for end in range(2)]
    net.wire(border, f"eth{number}", lamp, f"eth{number}")
    for end, router in enumerate([border, lamp]):
        own, far = f"172.20.{number}.{end}", f"172.20.{number}.{1 - end}"
        # The first end's tunnel speaks at once, which can make a neighbour entry at the second.
        router.run("ip -batch -", stdin=f"""address add {own}/31 dev eth{number}
            link set eth{number} address {macs[end]} mtu 1600
            neighbour replace {far} lladdr {macs[1 - end]} dev eth{number}
            link add tunnel{number} up address {macs[end]} mtu 1500 type vxlan id {number + 1} \
                local {own} remote {far} dstport 4789
            """)
        router.mesh.append(f"tunnel{number}")


@pytest.mark.alone
def test_one_border_serves_255_tunnels_and_refuses_one_more(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server)
    lamps = [net.router(f"lamp{number}", number in (0, TUNNELS - 1)) for number in range(TUNNELS)]
    for number, lamp in enumerate(lamps):
        tunnel(net, border, lamp, number)
    for router in [border, *lamps]:
        router.start()
    border.wait_ready()
    wait_for("every tunnel", lambda: border.number("neighbours") == TUNNELS, 60)
    net.settle(border, *lamps)

    phone = net.phone("phone", lamps[0], "02:00:00:02:00:01")
    phone.lease()
    phone.wait_to_ping(SERVER)
    with Transfer(server, SERVER, phone) as download:
        phone.roam(lamps[-1])
        download.wait_for_progress("the roam")
        border.stop()
        border.start()
        border.wait_ready()
        wait_for("every tunnel again", lambda: border.number("neighbours") == TUNNELS)
        download.wait_for_progress("the border's restart")
    downs = border.number("neighbour_downs")
    holds_for("every tunnel stays up", lambda: border.number("neighbour_downs") == downs, 5)
    links = lamps[0].ctl("topology")["links"]
    assert len([link for link in links if link["cost"] < 10]) == TUNNELS

    refusal = border.attempt(BUILD / "tidemeshd", "--check", "--config",
                             border.configure(mesh=[*border.mesh, "one-more"]))
    assert refusal.returncode != 0 and "the most is 255" in refusal.stderr
