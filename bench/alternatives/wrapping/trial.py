"""Sends TCP and merged UDP through each wrapping, between two namespaces. journal/wrapping.md has the results.

    python3 trial.py build FOLDER
    sudo unshare --net python3 trial.py run FOLDER"""

import ctypes
import fcntl
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

WAYS = {"option-8": (1, 8), "option-32": (1, 32), "outer-ip": (2, 0), "shim-8": (3, 8)}
LINKS = {"ethernet": 14, "ethernet, no offloads": 14, "bare tunnel": 0}
RECEIVERS = {socket.AF_INET: "10.9.0.2", socket.AF_INET6: "fd09::2"}
CLONE_NEWNET, TUNSETIFF, TUN_WITHOUT_HEADER, UDP_SEGMENT = 0x40000000, 0x400454ca, 0x1001, 103
LIBC = ctypes.CDLL(None)
DATA = os.urandom(1_000_000)


def run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def new_namespace() -> int:
    assert LIBC.unshare(CLONE_NEWNET) == 0
    Path("/proc/sys/net/ipv6/conf/default/accept_dad").write_text("0")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def enter(namespace: int) -> None:
    assert LIBC.setns(namespace, CLONE_NEWNET) == 0


def tun(namespace: int) -> int:
    enter(namespace)
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", b"mesh", TUN_WITHOUT_HEADER))
    return end


def relay(one: int, other: int) -> None:
    while True:
        for end in select.select([one, other], [], [])[0]:
            try:
                os.write(other if end == one else one, os.read(end, 2000))
            except OSError:
                pass  # a tunnel refuses what is not IP


def phone_behind(router: int) -> int:
    """A router's own merged packets have no checksum offload to rely on, so they would test something else."""
    phone = new_namespace()
    run(f"ip link add air type veth peer name air netns /proc/{os.getpid()}/fd/{router}",
        "ip link set air up mtu 1440", "ip addr add 10.8.0.2/24 dev air", "ip addr add fd08::2/64 dev air",
        "ip route add default via 10.8.0.1", "ip route add default via fd08::1")
    enter(router)
    run("ip link set air up", "ip addr add 10.8.0.1/24 dev air", "ip addr add fd08::1/64 dev air",
        "ip addr add 10.9.0.1/32 dev mesh", "ip addr add fd09::1/128 dev mesh")
    for setting in ("ipv4/ip_forward", "ipv6/conf/all/forwarding"):
        Path("/proc/sys/net", setting).write_text("1")
    return phone


def pair(link: str, program: Path) -> list[int]:
    ends = [new_namespace(), new_namespace()]
    if LINKS[link]:
        run(f"ip link add mesh type veth peer name mesh netns /proc/{os.getpid()}/fd/{ends[0]}")
    else:
        threading.Thread(target=relay, args=[tun(end) for end in ends], daemon=True).start()
    for end in ends:
        enter(end)
        run("ip link set mesh up", "ip route add 10.9.0.0/24 dev mesh", "ip route add fd09::/64 dev mesh",
            "tc qdisc add dev mesh clsact", f"tc filter add dev mesh egress bpf da obj {program} sec wrap",
            f"tc filter add dev mesh ingress bpf da obj {program} sec unwrap")
        if "no offloads" in link:
            run("ethtool -K mesh tx off rx off sg off")
    run("ip addr add 10.9.0.2/32 dev mesh", "ip addr add fd09::2/128 dev mesh",
        "ip route add 10.8.0.0/24 via 10.9.0.1 mtu 1440", "ip route add fd08::/64 via fd09::1 mtu 1440")
    return [phone_behind(ends[0]), ends[1]]


def sockets(ends: list[int], family: socket.AddressFamily, kind: socket.SocketKind) -> list[socket.socket]:
    made = []
    for end in ends:
        enter(end)
        made.append(socket.socket(family, kind))
        made[-1].settimeout(3)
    made[1].bind((RECEIVERS[family], 7000))
    return made


def tcp(ends: list[int], family: socket.AddressFamily) -> bool:
    sender, listener = sockets(ends, family, socket.SOCK_STREAM)
    listener.listen()
    sender.connect(listener.getsockname())
    threading.Thread(target=sender.sendall, args=[DATA], daemon=True).start()
    receiver = listener.accept()[0]
    receiver.settimeout(3)
    return receiver.makefile("rb").read(len(DATA)) == DATA


def merged_udp(ends: list[int], family: socket.AddressFamily) -> bool:
    sender, receiver = sockets(ends, family, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
    sender.sendto(DATA[:20_000], receiver.getsockname())
    return b"".join(receiver.recv(2000) for _ in range(20)) == DATA[:20_000]


def main() -> None:
    verb, folder = sys.argv[1], Path(sys.argv[2])
    for (name, (way, size)), (link, header) in itertools.product(WAYS.items(), LINKS.items()):
        program = folder / f"{name}-{header}.o"
        if verb == "build":
            run(f"clang -target bpf -O2 -I/usr/include/x86_64-linux-gnu -DWAY={way} -DSIZE={size} "
                f"-DLINK={header} -c {Path(__file__).with_name('wrap.bpf.c')} -o {program}")
            continue
        failed = []
        ends = pair(link, program)
        for family, check in itertools.product(RECEIVERS, (tcp, merged_udp)):
            try:
                assert check(ends, family)
            except (OSError, AssertionError):
                failed.append(f"{check.__name__} {family.name}")
        print(f"{name:10} {link:22} {'fails: ' + ', '.join(failed) if failed else 'all arrived'}", flush=True)


if __name__ == "__main__":
    main()
