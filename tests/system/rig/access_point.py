"""Debian's hostapd, with no radio: NEW_STA stands in for an association."""

from .phone import Phone
from .router import Router
from .waiting import wait_for


def write_hostapd_file(router: Router, interface: str, *settings: str, isolates: bool = True) -> str:
    """Where OpenWrt has it, and so where tidemeshd looks by default."""
    path = f"/var/run/hostapd-{interface}.conf"
    lines = [f"interface={interface}", "ctrl_interface=/var/run/hostapd", *["ap_isolate=1"] * isolates]
    router.run("sh", "-c", f"umask 022; cat >{path}", stdin="\n".join([*lines, *settings, ""]))
    return path


class AccessPoint:
    """Its control socket is where tidemeshd looks by default."""

    def __init__(self, router: Router, *launcher: str, isolates: bool = True) -> None:
        self.router = router
        config = write_hostapd_file(router, "wlan0", "driver=none", isolates=isolates)
        self.process = router.spawn("hostapd", *launcher, "hostapd", config)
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
