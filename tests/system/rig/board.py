"""A router of another processor, which qemu emulates, with OpenWrt's package installed."""

import json
import shutil
import socket
from typing import Any

from .router import BUILD, SOURCE, Router
from .waiting import wait_for

# The emulator, its console, and OpenWrt's name for the processor. The 24Kc has no floating-point unit.
BOARDS = {
    "mips": ("qemu-system-mips -M malta -cpu 24Kc -vga none", "ttyS0", "mips_24kc"),
    "mipsel": ("qemu-system-mipsel -M malta -cpu 24Kc -vga none", "ttyS0", "mipsel_24kc"),
    "aarch64": ("qemu-system-aarch64 -M virt -cpu cortex-a53", "ttyAMA0", "aarch64_cortex-a53"),
}


class Board:
    """It stands in for the node's daemon. Its cards are bridged to the node's interfaces: eth0 to the access
    side, then one to each mesh interface, and one to each of `others`."""

    def __init__(self, node: Router, processor: str, *others: str) -> None:
        self.node = node
        emulator, console, architecture = BOARDS[processor]
        built = BUILD / "cross" / processor / "boot"
        root = node.folder / "root"
        shutil.copytree(SOURCE / "tests/boot/router", root)
        (root / "usr/sbin").mkdir(parents=True)
        shutil.copy(built / "busybox", root / "bin")
        shutil.copy(built / "nft", root / "usr/sbin")
        version = node.run(BUILD / "tidemeshd", "--version").split()[1]
        shutil.copy(BUILD / f"cross/tidemesh_{version}_{architecture}.ipk", root / "tidemesh.ipk")
        shutil.copy(node.folder / "key", root)
        mesh = [f"eth{number + 1}" for number in range(len(node.mesh))]
        shutil.copy(node.configure(access="eth0", mesh=mesh, key_file="key", state_dir=None), root)
        node.run("sh", "-c", "cd root && find . | cpio --create --format newc --file ../initrd")

        node.spawn("qemu", *emulator.split(), "-m", 128, "-display", "none", "-no-reboot", *self._cards(others),
                   "-chardev", "socket,id=console,path=console,server=on,logfile=/dev/stdout,logappend=on",
                   "-serial", "chardev:console", "-kernel", built / "kernel", "-initrd", "initrd",
                   "-append", f"console={console} quiet panic=-1").wait_for_output("waiting for connection")
        with socket.socket(socket.AF_UNIX) as cable:
            cable.settimeout(120)
            cable.connect(str(node.folder / "console"))
            self._console = cable.makefile("rwb")
        self._read_until("booted")
        self.run("opkg install /tidemesh.ipk && cp /tidemesh.toml /key /etc/tidemesh")

    def _cards(self, others: tuple[str, ...]) -> list[str]:
        self.node.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        bridges, cards = ["br-guest"], []
        for interface in [*self.node.mesh, *others]:
            bridges.append(f"br-{interface}")
            self.node.add_bridge(bridges[-1])
            self.node.run(f"ip link set dev {interface} master {bridges[-1]}")
        for number, bridge in enumerate(bridges):
            self.node.run(f"ip tuntap add dev tap{number} mode tap")
            self.node.run(f"ip link set dev tap{number} up master {bridge}")
            cards += ["-netdev", f"tap,id=n{number},ifname=tap{number},script=no,vnet_hdr=off",
                      "-device", f"virtio-net-pci,netdev=n{number},romfile=,addr={number + 18:x}"]
        return cards

    def _read_until(self, mark: str) -> str:
        text = ""
        while mark not in text:
            line = self._console.readline()
            assert line and b"Kernel panic" not in line, f"the machine has stopped: {text}"
            text += line.decode(errors="replace")
        return text

    def run(self, command: str) -> str:
        """Types a command that must succeed at the console, and returns its output."""
        self._console.write(f"{command}; echo exit status $?\n".encode())
        self._console.flush()
        output, status = self._read_until("exit status").rsplit("exit status", 1)
        assert int(status) == 0, f"{command} gave {status}: {output}"
        return output

    def ctl(self, *words: str) -> Any:
        return json.loads(self.run(" ".join(["tidemeshctl --json", *words])))

    def start(self) -> None:
        self.run("/etc/init.d/tidemesh start")
        self.wait_ready()

    def wait_ready(self) -> None:
        wait_for("the board to be ready",
                 lambda: '"ready":true' in self.run("sleep 1; tidemeshctl --json status || cat /tmp/log"), 60)
