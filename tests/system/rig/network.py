"""Builds nodes and wires them together."""

import functools
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from .node import Node
from .phone import Phone
from .router import Router
from .waiting import wait_for

N = TypeVar("N", bound=Node)


@dataclass
class Link:
    """A veth pair."""

    a: Node
    a_interface: str
    b: Node
    b_interface: str

    def set_loss(self, forward: float, back: float | None = None) -> None:
        """The share of frames lost from a to b, and back (the same, if left out). Nothing retries them."""
        self.b.lose(self.b_interface, forward)
        self.a.lose(self.a_interface, forward if back is None else back)

    def cut(self) -> None:
        """With no carrier signal."""
        self.set_loss(1)

    def mend(self) -> None:
        self.set_loss(0)

    def set_rate(self, kbps: int) -> None:
        for node, interface in [(self.a, self.a_interface), (self.b, self.b_interface)]:
            node.run(f"tc qdisc replace dev {interface} root tbf rate {kbps}kbit burst 8k latency 100ms")


class Network:
    """Names are at most 12 characters, since interfaces are named after them."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes: list[Node] = []
        self.links: list[Link] = []  # those made by link()

    def close(self) -> None:
        for node in self.nodes:
            node.close()

    def last_words(self) -> str:
        """A line for each program: first those that crashed, then those that wrote last."""
        processes = sorted((process for node in self.nodes for process in node.processes),
                           key=lambda process: (process.crashed(), process.log.stat().st_mtime), reverse=True)
        lines = []
        for process in processes:
            newest_first = list(dict.fromkeys(reversed(process.output().splitlines())))
            lines.append(f"last of {process.title()}: {' < '.join(newest_first[:3])}\n")
        return "".join(lines)

    def keep(self, node: N) -> N:
        self.nodes.append(node)
        return node

    @functools.cached_property
    def air(self) -> Node:
        """Holds the bridges that stand in for radio cells. It sends nothing of its own."""
        air = self.node("air")
        air.sysctl("net.ipv6.conf.default.disable_ipv6", 1)
        return air

    def node(self, name: str) -> Node:
        """A plain host, or a router that runs some other daemon."""
        return self.keep(Node(name, self.folder / name))

    def router(self, name: str, access: bool = True, **settings: object) -> Router:
        """Not yet started. Its access side is the bridge br-guest, with the one port wlan0."""
        router = self.keep(Router(name, self.folder / name))
        if access:
            self.give_access(router)
        router.settings.update(settings)
        return router

    def give_access(self, router: Router) -> None:
        router.add_bridge("br-guest")
        self.air.add_bridge(router.name)
        self._plug(router, "wlan0", router.name, f"ap-{router.name}")
        router.run("ip link set wlan0 master br-guest")
        router.settings["access"] = "br-guest"

    def phone(self, name: str, at: Router, mac: str | None = None) -> Phone:
        """Associated, but with no address until lease() or another DHCP client gets one."""
        mac = mac or f"02:00:00:00:01:{len(self.nodes):02x}"
        phone = self.keep(Phone(name, self.folder / name, self.air, mac))
        self.wire(phone, "wlan0", self.air, name, mac)
        phone.associate(at)
        return phone

    def wire(self, a: Node, a_interface: str, b: Node, b_interface: str, a_mac: str = "") -> Link:
        """A bare cable, up at both ends."""
        address = ["address", a_mac] if a_mac else []
        subprocess.run(["ip", "link", "add", "name", a_interface, *address, "netns", str(a.pid), "type", "veth",
                        "peer", "name", b_interface, "netns", str(b.pid)], check=True)
        ends = [(a, a_interface), (b, b_interface)]
        for node, interface in ends:
            # Without offloads, frames have real checksums and real sizes, and are lost one at a time.
            node.run(f"ethtool --offload {interface} tx off tso off gso off")
            node.run(f"ip link set dev {interface} up")
        # Frames are dropped until the kernel acts on the carrier, from a queue that all namespaces share.
        wait_for(f"{a_interface} to carry frames",
                 lambda: all("state UP" in node.run(f"ip link show dev {name}") for node, name in ends))
        return Link(a, a_interface, b, b_interface)

    def move(self, interface: str, source: Node, target: Node) -> None:
        with source.inside():
            subprocess.run(["ip", "link", "set", interface, "netns", str(target.pid)], check=True)

    def _plug(self, node: Node, interface: str, bridge: str, port: str) -> Link:
        link = self.wire(node, interface, self.air, port)
        self.air.run(f"ip link set dev {port} master {bridge}")
        return link

    def link(self, a: Node, b: Node, loss: float = 0) -> Link:
        """A mesh link. Each end is named to-PEER, and a Router adds its end to its `mesh` setting."""
        link = self.wire(a, f"to-{b.name}", b, f"to-{a.name}")
        _add_to_mesh(a, link.a_interface)
        _add_to_mesh(b, link.b_interface)
        if loss:
            link.set_loss(loss)
        self.links.append(link)
        return link

    def set_rate(self, kbps: int) -> None:
        for link in self.links:
            link.set_rate(kbps)

    def cut_off(self, node: Node) -> None:
        for link in self.links:
            if node in (link.a, link.b):
                link.cut()

    def radio(self, *nodes: Node) -> list[Link]:
        """One channel on which all hear all, on mesh0. Returns each node's link to it."""
        self.air.add_bridge("channel")
        for node in nodes:
            _add_to_mesh(node, "mesh0")
        return [self._plug(node, "mesh0", "channel", f"ch-{node.name}") for node in nodes]

    def line(self, count: int, loss: float = 0, **settings: object) -> list[Router]:
        """Routers r0, r1, ... in a row, not yet started."""
        routers = [self.router(f"r{index}", True, **settings) for index in range(count)]
        for a, b in zip(routers, routers[1:]):
            self.link(a, b, loss)
        return routers

    def ring(self, count: int, loss: float = 0, **settings: object) -> list[Router]:
        routers = self.line(count, loss, **settings)
        self.link(routers[-1], routers[0], loss)
        return routers

    def start(self, *routers: Router) -> None:
        """Starts these routers, and waits until each is ready and has a route to as many routers."""
        for router in routers:
            router.start()
        self.settle(*routers)

    def settle(self, *routers: Router) -> None:
        for router in routers:
            router.wait_ready()
        wait_for("routes between all routers",
                 lambda: all(router.ctl("status")["routers"] >= len(routers) for router in routers))


def _add_to_mesh(node: Node, interface: str) -> None:
    if isinstance(node, Router):
        node.mesh.append(interface)
