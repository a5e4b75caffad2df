"""One router's access point: a TAP device for the frames, and a stand-in for hostapd's control socket."""

import contextlib
import socket
import time
from typing import Callable

from rig import Router
from rig.access_point import write_hostapd_file
from rig.packets import octets

from .device import Device
from .frames import mac_of, phone_of

LAYER_2_UPDATE = bytes.fromhex("0006 0001af 810102")


class Radio(Device):
    def __init__(self, router: Router) -> None:
        super().__init__(router, "wlan0")
        self.control = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.control.bind(str(router.folder / "hostapd"))
        self.control.setblocking(False)
        router.settings.update(access="wlan0", hostapd=[router.folder / "hostapd"])
        write_hostapd_file(router, "hostapd")
        self._listed: dict[int, float] = {}  # since when
        self._listener = ""
        self._denied: list[str] = []
        self.deauthenticate: Callable[[int], None] = lambda phone: None

    def _say(self, text: str, to: str) -> None:
        with contextlib.suppress(OSError):  # as with hostapd, a dead or slow listener loses it
            self.control.sendto(text.encode(), to)

    def associate(self, phone: int) -> None:
        """hostapd says nothing of a phone that it still lists, but the radio sends a layer 2 update."""
        if phone not in self._listed:
            self._say(f"<3>AP-STA-CONNECTED {mac_of(phone).hex(':')}", self._listener)
        self._listed[phone] = time.monotonic()
        self.send(b"\xff" * 6 + mac_of(phone) + LAYER_2_UPDATE)

    def unlist(self, phone: int) -> None:
        if self._listed.pop(phone, None):
            self._say(f"<3>AP-STA-DISCONNECTED {mac_of(phone).hex(':')}", self._listener)

    def _entry(self, phone: int) -> str:
        seconds = int(time.monotonic() - self._listed[phone])
        return f"{mac_of(phone).hex(':')}\nflags=[AUTHORIZED]\nconnected_time={seconds}\n"

    def serve(self) -> None:
        """All that waits, since a turn of the phones' loop can take 0.1 s."""
        with contextlib.suppress(BlockingIOError):
            while True:
                self._answer()

    def _answer(self) -> None:
        request, asker = self.control.recvfrom(256)
        command, *words = request.decode().split()
        if command == "DENY_ACL":
            self._denied += words[1:]
            self._say("OK\n" if words[1:] else "".join(f"{mac} VLAN_ID=0\n" for mac in self._denied), asker)
            return
        phone = phone_of(octets(words[0])) if words and command != "SET" else -1
        if command in ("STA-FIRST", "STA-NEXT"):
            later = [other for other in self._listed if other > phone]
            self._say(self._entry(min(later)) if later else "", asker)
            return
        self._say("PONG\n" if command == "PING" else "OK\n", asker)
        if command == "ATTACH":
            self._listener = asker
        elif command == "DEAUTHENTICATE":
            self.deauthenticate(phone)
            self.unlist(phone)
