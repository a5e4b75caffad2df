"""The deployed shape of docs/operating.md: two uplinks are wired to one border, which does NAT.

    server - border - west - r0 - r1 - r2 - east - (border again)
"""

import json

import pytest

from rig import POOL, Network, Router, Transfer

PUBLIC = "198.51.100.1"
SERVER = "198.51.100.2"
NAT = f"""
table ip border {{
  chain out {{
    type nat hook postrouting priority srcnat
    ip saddr {POOL} oifname "wan0" masquerade
  }}
}}
"""


def bytes_sent(border: Router, uplink: Router) -> int:
    link, = json.loads(border.run(f"ip -json -statistics link show dev to-{uplink.name}"))
    return int(link["stats64"]["tx"]["bytes"])


def assert_carried_by(uplink: Router, border: Router, download: Transfer, after: str) -> None:
    download.wait_for_progress(after)
    sent, received = bytes_sent(border, uplink), download.received
    download.wait_for_progress(after)
    received = download.received - received
    assert bytes_sent(border, uplink) - sent > received / 2, f"{uplink.name} is not in use after {after}"


@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_a_download_survives_a_far_roam_and_the_death_of_its_uplink(net: Network, routes: str) -> None:
    district = net.line(3, loss=0.01, routes=routes)
    west, east = net.router("west", routes=routes), net.router("east", routes=routes)
    net.link(west, district[0], loss=0.01)
    net.link(east, district[-1], loss=0.01)
    net.set_rate(2000)

    border, server = net.router("border", access=False, routes=routes, uplink="wan0"), net.node("server")
    net.link(border, west)
    net.link(border, east)
    net.wire(border, "wan0", server, "eth0")
    server.run(f"ip address add {SERVER}/24 dev eth0")
    border.run(f"ip address add {PUBLIC}/24 dev wan0")
    border.run(f"ip route add default via {SERVER}")
    border.nft(NAT)
    net.start(border, west, east, *district)

    phone = net.phone("phone", district[0])
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    with Transfer(server, SERVER, phone) as download:
        assert download.client_seen_as == PUBLIC
        assert_carried_by(west, border, download, "the start")
        phone.roam(district[-1])
        assert_carried_by(east, border, download, "the roam")
        net.cut_off(east)
        east.kill()
        assert_carried_by(west, border, download, "the uplink's death")
