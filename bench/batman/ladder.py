"""Ten routers in two rows of five, which run tidemesh or batman-adv. It needs the emulated machine's kernel."""

import json
import re
import socket
import struct
import time
from pathlib import Path

from rig import GATEWAY, GATEWAY_MAC, POOL, Network, Node, Phone
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.packets import arp_request, octets

ROUTERS = range(10)  # router n is in column n // 2, and router 0 is the border
LINKS = [(n, n + 1) for n in ROUTERS[::2]] + [(n, n + 2) for n in ROUTERS[:-2]]
MTU = 1560  # has room for batman-adv's header, so that it need not fragment
# Linux's Wi-Fi queues with fq_codel too. Its target must be longer than a full frame takes.
SHAPERS = ["root handle 1: netem delay 2ms limit 10000",
           "parent 1:1 handle 2: tbf rate 2mbit burst 1600 limit 1m",
           "parent 2:1 handle 3: fq_codel target 20ms"]
NAT = 'table ip nat { chain out { type nat hook postrouting priority srcnat; oifname "wan0" masquerade; }; }'
LAYER_2_UPDATE = bytes.fromhex("0006 0001af 810100")  # what an access point broadcasts for a new station
RTM_SETLINK, IFLA_MASTER, REQUEST_WITH_ACK = 19, 10, 5


def hops(a: int, b: int) -> int:
    return abs(a // 2 - b // 2) + abs(a % 2 - b % 2)


def batch(node: Node, *lines: str, program: str = "ip") -> None:
    node.run(f"{program} -batch -", stdin="".join(f"{line}\n" for line in lines))


class Ladder:
    """Each link is a bridge in the air, so that its queues and cuts are outside the routers."""

    def __init__(self, net: Network) -> None:
        self.net = net
        self.server = add_internet(net)
        self.routers = [add_border(net, self.server, "r0"), *(net.router(f"r{n}") for n in ROUTERS[1:])]
        net.give_access(self.routers[0])
        for a, b in LINKS:
            net.air.add_bridge(f"link{a}-{b}")
            for near, far in (a, b), (b, a):
                router, port = self.routers[near], f"port{near}-{far}"
                net.wire(router, f"to{far}", net.air, port)
                net.air.run(f"ip link set {port} mtu {MTU} master link{a}-{b}")
                batch(net.air, *(f"qdisc add dev {port} {shaper}" for shaper in SHAPERS), program="tc")
                router.run(f"ip link set to{far} mtu {MTU}")
                router.mesh.append(f"to{far}")
        self.routers[0].nft(NAT)
        self._netlink = net.air.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        self._radios: dict[Phone, socket.socket] = {}  # kept open, since closing one takes milliseconds

    def start_tidemesh(self) -> None:
        for router in self.routers:
            router.start()
            router.wait_to_listen()
        self.net.settle(*self.routers)
        wait_for_state(self.routers[0])

    def start_batman(self, algorithm: str, interval_ms: int, stock: bool) -> None:
        self.server.run("busybox rmmod 8021q")  # VLAN 0, like a bridge's VLAN 1, would lengthen every message
        for router in self.routers:
            router.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
            batch(router, "link set br-guest type bridge vlan_default_pvid 0",
                  f"link add bat0 type batadv ra {algorithm}",
                  *(f"link set {name} master bat0" for name in router.mesh), "link set bat0 up master br-guest")
            router.run(f"batctl meshif bat0 orig_interval {interval_ms}")
            if not stock:
                router.run("batctl meshif bat0 aggregation 0")
                router.run("batctl meshif bat0 bridge_loop_avoidance 0")
            for name in router.mesh if algorithm == "BATMAN_V" else []:
                router.run(f"batctl hardif {name} throughput_override 2mbit")  # or it believes veth's 10 Gbit/s
                router.run(f"batctl hardif {name} elp_interval {min(interval_ms, 500)}")
        border = self.routers[0]
        running = json.loads(border.run("batctl meshif bat0 mesh_json"))
        assert [running[key] for key in ("algo_name", "orig_interval", "aggregated_ogms_enabled")] == [
            algorithm, interval_ms, stock], running
        border.sysctl("net.ipv4.ip_forward", 1)
        batch(border, f"link set br-guest address {GATEWAY_MAC}", f"address add {GATEWAY} dev br-guest",
              f"route add {POOL} dev br-guest")

    def add_phone(self, name: str, router: int, dhcp: bool) -> Phone:
        phone = self.net.phone(name, self.routers[router])
        phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        if dhcp:
            phone.lease()
        else:
            phone.address = f"100.64.1.{len(self.net.nodes)}"
            batch(phone, f"address add {phone.address}/14 dev wlan0", f"route add default via {GATEWAY}")
        self._radios[phone] = phone.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._radios[phone].bind(("wlan0", 0))
        phone.wait_to_ping(SERVER)  # batman-adv knows no way to a gateway that has never spoken
        return phone

    def join(self, phone: Phone, router: int) -> float:
        """Associates, and asks for the gateway by ARP. Returns when it did."""
        self.plug(phone.name, f"r{router}")
        moment = time.time()
        kind, request = arp_request(phone.mac, phone.address, GATEWAY)
        self._radios[phone].send(b"\xff" * 6 + octets(phone.mac) + LAYER_2_UPDATE)
        self._radios[phone].send(octets(GATEWAY_MAC) + octets(phone.mac) + struct.pack("!H", kind) + request)
        return moment

    def plug(self, port: str, bridge: str | None) -> None:
        """Moves a port of the air, with no change of carrier. Starting `ip` for it would delay the probes."""
        with self.net.air.inside():
            body = struct.pack("4xi8xHHI", socket.if_nametoindex(port), 8, IFLA_MASTER,
                               socket.if_nametoindex(bridge) if bridge else 0)
        self._netlink.send(struct.pack("IHH8x", 16 + len(body), RTM_SETLINK, REQUEST_WITH_ACK) + body)
        if error := struct.unpack_from("i", self._netlink.recv(4096), 16)[0]:
            raise OSError(-error, f"moving {port}")

    def bytes_sent(self) -> list[int]:
        """By each router on each of its links, with Ethernet's headers."""
        counters = Path(f"/proc/{self.net.air.pid}/net/dev").read_text()
        return [int(count) for count in re.findall(r"port\S+: *(\d+)", counters)]
