"""Whole machines under qemu-system: the cross-built daemons, and the unit under systemd."""

import shutil
import subprocess

import pytest

from rig import BUILD, GATEWAY, SOURCE, Capture, Network, Node, Router, Transfer, wait_for

pytestmark = pytest.mark.boot

BOARDS = {
    "mips": ("mips-linux-gnu", "qemu-system-mips -M malta -vga none", "ttyS0"),
    "arm64": ("aarch64-linux-gnu", "qemu-system-aarch64 -M virt -cpu cortex-a53", "ttyAMA0"),
}


def boot_router(board: Router, name: str) -> None:
    """Runs the router in an emulated machine, whose network cards are bridged to the node's interfaces."""
    triple, emulator, console = BOARDS[name]
    board.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    for interface in board.mesh:
        board.add_bridge(f"br-{interface}")
        board.run(f"ip link set dev {interface} master br-{interface}")
    cards = []
    for number, bridge in enumerate(["br-guest", *(f"br-{interface}" for interface in board.mesh)]):
        board.run(f"ip tuntap add dev tap{number} mode tap")
        board.run(f"ip link set dev tap{number} up master {bridge}")
        cards += ["-netdev", f"tap,id=n{number},ifname=tap{number},script=no,vnet_hdr=off",
                  "-device", f"virtio-net-pci,netdev=n{number},romfile=,addr={number + 18:x}"]
    board.configure(access="eth0", mesh=["eth1", "eth2"], key_file="key", state_dir=None)
    shutil.copy(BUILD / "cross" / name / "tidemeshd", board.folder)
    board.run(f"{triple}-g++", "-static", "-o", "init", SOURCE / "tests/boot/init.cpp")
    board.run("cpio --create --format newc --file initrd", stdin="init\ntidemeshd\ntidemesh.toml\nkey\n")
    board.spawn("qemu", *emulator.split(), "-m", 128, "-nographic", "-no-reboot", *cards,
                "-kernel", BUILD / "cross" / name / "kernel", "-initrd", "initrd",
                "-append", f"console={console} quiet").wait_for_output("\nready", timeout=60)


@pytest.mark.parametrize("name", BOARDS)
def test_another_processor_routes_between_two_of_ours(net: Network, name: str) -> None:
    west, board, east = net.line(3, ipv6="2001:db8::/46")
    for router in [west, east]:
        router.start()
    boot_router(board, name)
    wait_for("routes across the board", lambda: int(west.ctl("status")["routers"]) == 3)
    still, walker = net.phone("still", west), net.phone("walker", board)
    walker.lease(renew=True)
    walker.wait_to_ping(GATEWAY)
    assert west.ctl("find", walker.mac)[0]["address"] == walker.address

    still.lease(renew=True)
    walker.address6()
    for address in [still.address, still.address6()]:
        with Transfer(still, address, walker) as download:
            for router in [east, west, board]:
                walker.roam(router)
                download.wait_for_progress(f"the roam to {router.name}")

    view = Capture(still)
    walker.send_udp("192.0.2.1", still.address, b"forged")

    def honest_packet_arrives() -> bool:
        walker.send_udp(walker.address, still.address, b"honest")
        return bool(view.received(b"honest"))

    wait_for("an honest packet", honest_packet_arrives)
    assert not view.received(b"forged")

    for address in [still.address, still.address6()]:  # the board makes these errors, in its own byte order
        assert "exceeded" in walker.attempt(f"ping -n -c1 -W5 -t1 {address}").stdout


def install_operator(host: Node) -> None:
    """Lays out a root file system that runs tests/boot/operator once it has booted."""
    host.run("cpack", "-G", "DEB", "--config", BUILD / "CPackConfig.cmake", "-B", "cpack")
    root = host.folder / "root"
    subprocess.run(["cp", "--archive", BUILD / "debian", root], check=True)
    package, = (host.folder / "cpack").glob("tidemesh_*.deb")
    shutil.copy(package, root / "tidemesh.deb")
    shutil.copy(SOURCE / "tests/boot/operator", root)
    unit = root / "etc/systemd/system/operator.service"
    unit.write_text("[Service]\nExecStart=/operator\nStandardOutput=tty\n")
    host.run("mke2fs -t ext4 -d root disk 1G")


def test_the_package_serves_reloads_restarts_and_leaves_under_systemd(net: Network) -> None:
    host = net.node("host")
    install_operator(host)
    console = host.run(
        "qemu-system-x86_64", "-m", 512, "-smp", 2, "-nographic", "-no-reboot", "-nic", "none",
        "-drive", "file=disk,format=raw,if=virtio", "-kernel", "root/vmlinuz", "-initrd", "root/initrd.img",
        "-append", "root=/dev/vda rw console=ttyS0 quiet panic=-1 systemd.wants=operator.service "
                   "systemd.mask=serial-getty@ttyS0.service", timeout=500)
    assert "\nThe operator is content." in console, console
