"""A border as docs/border.md sets it up, and the internet beyond it."""

from .network import Network
from .node import Node
from .router import Router
from .waiting import wait_for

POOL6 = "2001:db8::/46"
SERVER, SERVER6 = "198.51.100.2", "2001:db8:ffff::2"
SECOND_GATEWAY = "198.51.100.9"  # for a test to give to the server


def add_internet(net: Network) -> Node:
    """One host, which is both the provider's gateway and a server."""
    server = net.node("server")
    server.add_bridge("eth0")
    server.run("ip link set dev eth0 address 02:00:00:00:ff:02")  # or it changes as borders come and go
    server.run(f"ip address add {SERVER}/24 dev eth0")
    server.run(f"ip address add {SERVER6}/64 dev eth0 nodad")
    return server


def add_border(net: Network, server: Node, name: str = "border", number: int = 1, **settings: object) -> Router:
    """Its public address is 198.51.100.NUMBER. The provider routes the IPv6 prefix to the last one added.

    The server is its peer, since phones could not reach it in a subnet of the uplink's."""
    border = net.router(name, False, uplink="wan0", **settings)
    net.wire(border, "wan0", server, name)
    server.run(f"ip link set dev {name} master eth0")
    for gateway in [SERVER, SECOND_GATEWAY]:
        border.run(f"ip address add 198.51.100.{number} peer {gateway} dev wan0")
    border.run(f"ip address add 2001:db8:ffff::{number} peer {SERVER6} dev wan0 nodad")
    wait_for("the kernel to add the peer's route", lambda: border.run(f"ip -6 route show {SERVER6}"))
    for gateway in [SERVER, SERVER6]:
        border.run(f"ip route add default via {gateway}")
    server.run(f"ip route replace {POOL6} via 2001:db8:ffff::{number}")
    return border


def put_behind_a_modem(server: Node, border: Router, number: int) -> None:
    """Gives it an address from a subnet, whose gateway answers apart from the server. NUMBER is 10 to 14."""
    server.run(f"ip address replace {SECOND_GATEWAY}/24 dev eth0")
    border.run("ip -4 -batch -", stdin=f"address flush dev wan0\naddress add 198.51.100.{number}/29 dev wan0\n"
               f"route add default via {SECOND_GATEWAY}\n")


def wait_for_state(border: Router, state: str = "working", timeout: float = 30) -> None:
    wait_for(f"the uplink to be {state}", lambda: str(border.ctl("status")["uplink_state"]) == state, timeout)


def open_uplink(border: Router, *neighbours: str) -> None:
    """For a provider that routes the pool and speaks first, from these addresses on the uplink's subnet."""
    border.settings.update(uplink="wan0", nat=False, inbound_from=["wan0"], open_prefixes=list(neighbours))
