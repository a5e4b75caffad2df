"""Loses frames as they come in. A firewall could not, since the daemon forwards phones' packets before it."""

import ctypes
import os
import platform
import socket
import struct
from typing import BinaryIO

PROGRAM_LOAD, LINK_CREATE = 5, 28
CLASSIFIER, TCX_INGRESS = 3, 46  # which is after packet sockets and before tc's filters, since Linux 6.6
CALL, COPY, SET, IF_ABOVE_32, EXIT = 0x85, 0xbf, 0xb7, 0x26, 0x95
RANDOM, NEXT, DROP = 7, 0xffffffff, 2

_libc = ctypes.CDLL(None, use_errno=True)


def _bpf(command: int, attributes: bytes) -> BinaryIO:
    descriptor = _libc.syscall({"x86_64": 321, "aarch64": 280}[platform.machine()], command, attributes,
                               len(attributes))
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "bpf")
    return os.fdopen(descriptor, "rb", buffering=0)


def attach_loss(interface: str, share: float) -> BinaryIO:
    """The loss lasts until the result is closed."""
    # Each is an operation, its registers, a jump and a number.
    steps = [(CALL, 0, 0, RANDOM), (COPY, 1, 0, 0), (SET, 0, 0, NEXT),
             (IF_ABOVE_32, 1, 1, round(share * 0xffffffff)), (SET, 0, 0, DROP), (EXIT, 0, 0, 0)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("BBhI", *step) for step in steps))
    licence = ctypes.create_string_buffer(1)
    with _bpf(PROGRAM_LOAD, struct.pack("IIQQ", CLASSIFIER, len(steps), ctypes.addressof(code),
                                        ctypes.addressof(licence))) as program:
        return _bpf(LINK_CREATE,
                    struct.pack("IIII", program.fileno(), socket.if_nametoindex(interface), TCX_INGRESS, 0))
