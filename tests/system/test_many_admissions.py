"""A whole district's admissions, on real daemons and a slow link."""

import random
import re
import struct
import zlib
from pathlib import Path

import pytest

from rig import Network, Router, wait_for

ADMISSIONS = 250_000
LAST_PHONE = "fe:ff:ff:ff:ff:ff"  # the last that catch-up brings


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def checked(start: bytes) -> bytes:
    return start + struct.pack("!I", zlib.crc32(start))


def file_of_admissions() -> bytes:
    """In the form that docs/wire.md gives. Their ends are spread over a day."""
    draw = random.Random(1)
    phones = sorted(draw.getrandbits(48) & ~(3 << 40) | 2 << 40 for _ in range(ADMISSIONS - 1))
    phones.append(int(LAST_PHONE.replace(":", ""), 16))
    parts = [checked(b"tidemesh\0\1")]
    for first in range(0, ADMISSIONS, 25):
        entry, last_phone, last_end = struct.pack("!I", 1), 0, 0
        for phone in phones[first:first + 25]:
            step = draw.randrange(3600, 86_400) - last_end
            entry += number(phone - last_phone << 2) if last_phone else b"\1\x80" + number(phone) + bytes(5)
            entry += number(2 * step if step >= 0 else -2 * step - 1)
            last_phone, last_end = phone, last_end + step
        parts.append(checked(bytes([0xa7, len(entry)]) + entry))
    return b"".join(parts)


def memory_kb(router: Router, name: str) -> int:
    return int(re.findall(rf"{name}:\s*(\d+)", Path(f"/proc/{router.daemon.pid}/status").read_text())[0])


@pytest.mark.long
def test_an_empty_router_serves_an_admitted_phone_before_it_has_all_admissions(net: Network) -> None:
    full, empty = routers = net.line(2, portal_page="http://10.99.0.1/")
    net.set_rate(2000)
    net.start(*routers)
    friend, phone = net.phone("friend", full), net.phone("phone", empty, LAST_PHONE)
    friend.lease(renew=True)
    phone.lease(renew=True)
    without = memory_kb(empty, "RssAnon")
    for router in routers:
        router.stop()
    (full.folder / "state/expiring").write_bytes(file_of_admissions())
    net.start(full)
    full.ctl("admit", friend.mac)

    net.links[0].set_loss(0.05)
    net.start(empty)
    phone.wait_to_ping(friend.address)
    assert not empty.ctl("captive", phone.address)["captive"]
    assert empty.number("admissions") < ADMISSIONS
    wait_for("all admissions", lambda: empty.number("admissions") == ADMISSIONS + 1, 120)
    for router in routers:
        assert memory_kb(router, "RssAnon") - without < 3500
