"""Routers and phones on Linux's own Wi-Fi stack, with radios that mac80211_hwsim simulates."""

import contextlib
import re
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .access_point import write_hostapd_file
from .network import Network
from .node import Node
from .packets import EVERY_PROTOCOL
from .phone import Phone
from .router import Router
from .waiting import wait_for

MESH_MHZ, ACCESS_MHZ, ACCESS_CHANNEL = 2412, 2437, 6
QOS_DATA = 0x88
PASSPHRASE = "a long walk"


@dataclass(frozen=True)
class Security:
    """Settings for hostapd and for wpa_supplicant."""

    point: tuple[str, ...]
    phone: tuple[str, ...]


def _rsn(management: str, *point: str, protected: bool = False) -> Security:
    both = ["ieee80211w=2"] * protected
    return Security(("wpa=2", "rsn_pairwise=CCMP", f"wpa_key_mgmt={management}", f"wpa_passphrase={PASSPHRASE}",
                     *both, *point), (f"key_mgmt={management}", f'psk="{PASSPHRASE}"', *both))


SECURITY = {
    "open": Security((), ("key_mgmt=NONE",)),
    "wpa2": _rsn("WPA-PSK"),
    # Many drivers have no control port, and hostapd then reads the handshake from the bridge.
    "wpa2-no-control-port": _rsn("WPA-PSK", "driver_params=control_port=0"),
    "802.11r": _rsn("FT-PSK", "mobility_domain=7469", "nas_identifier=lamppost", "ft_psk_generate_local=1",
                    "ft_over_ds=0", "wpa_key_mgmt=WPA-PSK FT-PSK"),
    "wpa3": _rsn("SAE", protected=True),
    "owe": _rsn("OWE", protected=True),
}


class Radio:
    """The next unused one, with a single interface, given to a node."""

    def __init__(self, node: Node, interface: str, kind: str, mac: str) -> None:
        folder = min(Path("/sys/class/ieee80211").iterdir())
        self.mac = mac
        self._groups = Path("/sys/kernel/debug/ieee80211", folder.name, "hwsim/group")
        for command in [f"dev {next((folder / 'device/net').iterdir()).name} del",
                        f"phy {folder.name} interface add fresh type {kind} addr {mac}",
                        f"phy {folder.name} set netns {node.pid}"]:
            subprocess.run(["iw", *command.split()], check=True)
        node.run(f"ip link set dev fresh name {interface}")

    def tune(self, groups: int) -> None:
        """Two radios hear each other if their groups share a bit. All begin with bit 0."""
        self._groups.write_text(str(groups))


class Monitor:
    """Hears every radio, from now on."""

    def __init__(self) -> None:
        subprocess.run(["ip", "link", "set", "hwsim0", "up"], check=True)
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._socket.bind(("hwsim0", EVERY_PROTOCOL))
        self._socket.setblocking(False)

    def priorities(self, payload: bytes) -> dict[str, int]:
        """By transmitter, the 802.11 priority (TID) of the new frames that hold this."""
        found = {}
        with contextlib.suppress(BlockingIOError):
            while packet := self._socket.recv(4096):
                frame = packet[int.from_bytes(packet[2:4], "little"):]  # after the radiotap header
                if frame[0] == QOS_DATA and payload in frame:
                    four_addresses = frame[1] & 3 == 3
                    found[frame[10:16].hex(":")] = frame[30 if four_addresses else 24] & 15
        return found


class Lamppost(Router):
    """An 802.11s radio, mesh0, and an access radio, wlan0."""

    def __init__(self, name: str, folder: Path, number: int, security: Security) -> None:
        super().__init__(name, folder)
        self.security = security
        self.channel = ACCESS_CHANNEL
        self.mesh_radio = Radio(self, "mesh0", "mp", f"02:00:00:0b:00:{number:02x}")
        self.bssid = Radio(self, "wlan0", "__ap", f"02:00:00:0a:00:{number:02x}").mac
        self.mesh.append("mesh0")

    def join_mesh(self) -> None:
        self.run("ip link set mesh0 up")
        self.run(f"iw dev mesh0 mesh join district freq {MESH_MHZ} HT20 mesh_fwding=0")

    def start_hostapd(self, *extra: str) -> None:
        """Without 802.11n. Its request to aggregate frames can outrun the phone's key, and mac80211 then holds
        every frame for a second."""
        config = write_hostapd_file(self, "wlan0", "ssid=Town", f"channel={self.channel}", "hw_mode=g",
                                    "wmm_enabled=1", *self.security.point, *extra)
        self.hostapd = self.spawn("hostapd", "hostapd", "-t", config)
        self.hostapd.wait_for_output("AP-ENABLED")

    def lists(self, phone: Phone) -> bool:
        return "[AUTHORIZED]" in self.run("hostapd_cli", "-s", "/run", "-i", "wlan0", "sta", phone.mac)


class Handset(Phone):
    """Linux with wpa_supplicant, and the kernel's default settings."""

    def __init__(self, name: str, folder: Path, air: Node, mac: str) -> None:
        super().__init__(name, folder, air, mac)
        self.radio = Radio(self, "wlan0", "managed", mac)
        self._control = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._control.settimeout(30)

    def _tell(self, text: str, then: str = "") -> None:
        """Returns once wpa_supplicant has agreed, and has sent the event `then`."""
        self._control.send(text.encode())
        while (answer := self._control.recv(4096)).startswith(b"<"):
            pass
        assert answer == b"OK\n", f"{text}: {answer!r}"
        while then and then.encode() not in self._control.recv(4096):
            pass

    def associate(self, router: Router) -> None:
        assert isinstance(router, Lamppost)
        lines = [f"ctrl_interface={self.folder}/control", "p2p_disabled=1", f"freq_list={ACCESS_MHZ}",
                 "network={", 'ssid="Town"', "disabled=1", f"bssid={router.bssid}", *router.security.phone, "}"]
        self.supplicant = self.spawn("wpa_supplicant", "wpa_supplicant", "-t", "-i", "wlan0",
                                     "-c", self.write("wpa.conf", "\n".join(lines)))
        wait_for("wpa_supplicant's socket", (self.folder / "control/wlan0").exists)
        self._control.bind(str(self.folder / "replies"))
        self._control.connect(str(self.folder / "control/wlan0"))
        self._tell("ATTACH")
        self._tell("ENABLE_NETWORK 0", then="CTRL-EVENT-CONNECTED")

    def roam(self, router: Router, dark_s: float = 0) -> None:
        """The radio takes the time that it needs, and the old access point is told nothing."""
        assert isinstance(router, Lamppost) and not dark_s
        self._tell("SCAN TYPE=ONLY", then="CTRL-EVENT-SCAN-RESULTS")
        self._tell(f"BSSID 0 {router.bssid}")
        self._tell(f"ROAM {router.bssid}", then=f"CTRL-EVENT-CONNECTED - Connection to {router.bssid}")

    def ask_for_neighbours(self) -> list[tuple[str, int]]:
        """The BSSIDs and channels in its access point's 802.11k report."""
        before = len(self.supplicant.output())
        self._tell("NEIGHBOR_REP_REQUEST", then="RRM-NEIGHBOR-REP-")
        self._tell("NOTE the whole report has been logged")
        return [(bssid, int(channel)) for bssid, channel in re.findall(
            r"RRM-NEIGHBOR-REP-RECEIVED bssid=(\S+) .* chan=(\d+)", self.supplicant.output()[before:])]

    def times_of(self, event: str) -> list[float]:
        """From wpa_supplicant's log."""
        return [float(t) for t in re.findall(rf"^([\d.]+): wlan0: {event}", self.supplicant.output(), re.M)]


class Town:
    """Lampposts in a ring. Each hears only the two beside it, and every phone."""

    def __init__(self, net: Network, count: int, security: str = "open", **settings: object) -> None:
        self._net = net
        self.routers = [net.keep(Lamppost(f"r{n}", net.folder / f"r{n}", n, SECURITY[security]))
                        for n in range(count)]
        self._links = {frozenset([a, self.routers[n - 1]]): 2 << n for n, a in enumerate(self.routers)}
        self.cut()
        for router in self.routers:
            router.settings.update(settings)
            router.join_mesh()

    def cut(self, *links: tuple[Lamppost, Lamppost]) -> None:
        """Silently, and mends all others."""
        working = self._links.keys() - {frozenset(ends) for ends in links}
        for router in self.routers:
            router.mesh_radio.tune(sum(self._links[ends] for ends in working if router in ends))

    def start(self, *for_hostapd: str) -> None:
        """With hostapd on a bridge, as docs/operating.md has it."""
        for router in self.routers:
            router.add_bridge("br-guest")
            router.start_hostapd("bridge=br-guest", *for_hostapd)
            router.start(access="br-guest")
        self._net.settle(*self.routers)

    def phone(self, name: str, at: Lamppost) -> Handset:
        mac = f"02:00:00:0c:00:{len(self._net.nodes):02x}"
        phone = self._net.keep(Handset(name, self._net.folder / name, self._net.air, mac))
        phone.associate(at)
        return phone
