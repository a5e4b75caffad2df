"""Debian's hostapd, with no radio: NEW_STA stands in for an association."""

from .phone import Phone
from .router import Router
from .waiting import wait_for


class AccessPoint:
    """Its control socket is where tidemeshd looks by default."""

    def __init__(self, router: Router, *launcher: str) -> None:
        self.router = router
        config = router.write("hostapd.conf", "driver=none\ninterface=wlan0\nctrl_interface=/var/run/hostapd\n",
                              0o644)
        self.process = router.spawn("hostapd", *launcher, "hostapd", config.name)
        self.wait_until_attached(True)

    def wait_until_attached(self, wanted: bool) -> None:
        wait_for(f"attached to be {wanted} on {self.router.name}",
                 lambda: any(socket["attached"] for socket in self.router.ctl("status")["hostapd"]) == wanted)

    def command(self, verb: str, phone: Phone | str) -> None:
        mac = phone if isinstance(phone, str) else phone.mac
        # Its own socket is named by its process id, so in the shared /tmp it could meet another node's.
        assert self.router.run("hostapd_cli", "-s", "/run", "-i", "wlan0", verb, mac).strip() == "OK"

    def has_dropped(self, phone: Phone) -> bool:
        return f"AP-STA-DISCONNECTED {phone.mac}" in self.process.output()
