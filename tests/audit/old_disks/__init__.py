"""Lease files that earlier releases wrote, each with the table that its own release reads from it.

To add one, run this as root in tests/, with TIDEMESH_BUILD set to that release's build folder:

    PYTHONPATH=system python3 -m audit.old_disks VERSION
"""

from pathlib import Path

from rig import Network, Router, wait_for
from rig.packets import IPV4

from .. import frames
from ..device import Device

FOLDER = Path(__file__).parent


class Desk:
    """A router, and a radio on which phones ask it for leases one at a time."""

    def __init__(self, network: Network, name: str) -> None:
        self.router: Router = network.router(name, False, lease_s=3600, hostapd=[])
        self.router.settings["access"] = "wlan0"
        self.radio = Device(self.router, "wlan0")
        self.file = self.router.folder / "state/leases"

    def ask(self, phone: int, kind: int, own: str = frames.NOWHERE, wish: str = "") -> frames.Reply:
        def answers() -> list[frames.Reply]:
            return [frames.read_reply(frame[42:]) for frame in self.radio.frames()
                    if frames.ethertype(frame) == IPV4 and frames.phone_of(frame[:6]) == phone]

        self.radio.send(frames.dhcp(phone, kind, 1, own, wish, frames.RAPID_COMMIT))
        return wait_for(f"an answer to phone {phone}", answers)[0]

    def open(self, file: bytes) -> None:
        """Starts alone, so that all it knows is from that file."""
        self.file.parent.mkdir()
        self.file.write_bytes(file)
        self.router.start(mesh=["absent0"])
        self.router.wait_ready()

    def table(self) -> dict[str, int]:
        """The seconds left of each record, by its address, phone and state."""
        return {f"{row['address']} {row['phone']} {row['state']}": int(row["remaining_s"])
                for row in self.router.ctl("leases")}
