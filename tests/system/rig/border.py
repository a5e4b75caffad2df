"""A border as docs/operating.md sets it up, and the internet beyond it."""

from .network import Network
from .node import Node
from .router import SOURCE, Router

POOL6 = "2001:db8::/46"
SERVER, SERVER6 = "198.51.100.2", "2001:db8:ffff::2"


def add_internet(net: Network) -> Node:
    """One host, which is both the provider's gateway and a server."""
    server = net.node("server")
    server.add_bridge("eth0")
    server.run(f"ip address add {SERVER}/24 dev eth0")
    server.run(f"ip address add {SERVER6}/64 dev eth0 nodad")
    return server


def add_border(net: Network, server: Node, name: str = "border", number: int = 1, **settings: object) -> Router:
    """Its public address is 198.51.100.NUMBER. The provider routes the IPv6 prefix to the last one added."""
    border = net.router(name, False, uplink="wan0", **settings)
    net.wire(border, "wan0", server, name)
    server.run(f"ip link set dev {name} master eth0")
    border.run(f"ip address add 198.51.100.{number}/24 dev wan0")
    border.run(f"ip address add 2001:db8:ffff::{number}/64 dev wan0 nodad")
    for gateway in [SERVER, SERVER6]:
        border.run(f"ip route add default via {gateway}")
    server.run(f"ip route replace {POOL6} via 2001:db8:ffff::{number}")
    border.run("nft", "-f", SOURCE / "packaging/border.nft")
    return border
