"""One router's access point: a TAP device for the frames, and a stand-in for hostapd's control socket."""

import contextlib
import fcntl
import os
import socket
import struct
from typing import Callable, Iterator

from rig import Router
from rig.packets import octets

from .frames import mac_of, phone_of

TUNSETIFF, TAP_WITHOUT_PREFIX = 0x400454CA, 0x1002


class Radio:
    def __init__(self, router: Router) -> None:
        with router.inside():
            self.tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(self.tap, TUNSETIFF, struct.pack("16sH22x", b"wlan0", TAP_WITHOUT_PREFIX))
        router.run("ip link set wlan0 up")
        self.control = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.control.bind(str(router.folder / "hostapd"))
        self.control.setblocking(False)
        router.settings.update(access="wlan0", hostapd=[router.folder / "hostapd"])
        self._listed: set[int] = set()
        self._listener = ""

    def send(self, frame: bytes) -> None:
        with contextlib.suppress(OSError):  # the daemon takes the interface down to set its MAC address
            os.write(self.tap, frame)

    def frames(self) -> Iterator[bytes]:
        with contextlib.suppress(BlockingIOError):
            while True:
                yield os.read(self.tap, 2048)

    def _say(self, text: str, to: str) -> None:
        with contextlib.suppress(OSError):  # as with hostapd, a dead or slow listener loses it
            self.control.sendto(text.encode(), to)

    def set_listed(self, phone: int, listed: bool) -> None:
        """As in hostapd, a phone that returns while it is still listed makes no event."""
        if listed != (phone in self._listed):
            self._listed ^= {phone}
            self._say(f"<3>AP-STA-{'' if listed else 'DIS'}CONNECTED {mac_of(phone).hex(':')}", self._listener)

    def serve(self, deauthenticate: Callable[[int], None]) -> None:
        request, asker = self.control.recvfrom(256)
        command, *words = request.decode().split()
        phone = phone_of(octets(words[0])) if words else -1
        if command in ("STA-FIRST", "STA-NEXT"):
            later = [other for other in self._listed if other > phone]
            self._say(f"{mac_of(min(later)).hex(':')}\nflags=[AUTHORIZED]\n" if later else "", asker)
            return
        self._say("PONG\n" if command == "PING" else "OK\n", asker)
        if command == "ATTACH":
            self._listener = asker
        elif command == "DEAUTHENTICATE":
            deauthenticate(phone)
            self.set_listed(phone, False)
