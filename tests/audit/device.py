"""A TAP or TUN device in a node, whose far side is this program."""

import contextlib
import fcntl
import os
import struct
from typing import Iterator

from rig import Node

TUNSETIFF, NO_PREFIX = 0x400454CA, 0x1000
TUN, TAP = 1, 2


class Device:
    def __init__(self, node: Node, name: str, kind: int = TAP) -> None:
        with node.inside():
            self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), kind | NO_PREFIX))
        node.run(f"ip link set {name} up")

    def send(self, frame: bytes) -> None:
        with contextlib.suppress(OSError):  # the daemon takes the interface down to set its MAC address
            os.write(self.descriptor, frame)

    def frames(self) -> Iterator[bytes]:
        with contextlib.suppress(BlockingIOError):
            while True:
                yield os.read(self.descriptor, 2048)
