"""Whole state folders that released daemons wrote, each with what its own release reads from it.

A folder such as 0.5.1-enrolled has `state`, an `earlier` backup whose orders have been undone since, and
`contents.json`. To add a release, run this as root in tests/system, on a machine with no time server:

    TIDEMESH_BUILD=THAT_RELEASES_BUILD python3 -m saved_state VERSION
"""

import json
from pathlib import Path
from typing import Any, Iterable

from rig import BUILD, Network, Router

FOLDER = Path(__file__).parent
PEST, FORGIVEN, SIGNED_PEST, SIGNED_FORGIVEN = (f"02:00:00:00:99:0{number}" for number in range(1, 5))


def keeper(net: Network, name: str = "keeper") -> Router:
    """The machine whose folder is saved, with its mesh interface unplugged."""
    router = net.router(name, False, mesh=["mesh0"], history_days=3660, hostapd=[])
    router.run("ip link add mesh0 up address 00:11:22:33:44:55 type veth peer name cable")
    router.run("ip link add wlan0 up address 00:11:22:33:44:56 type veth peer name radio")
    router.run("ip link set radio up")
    router.settings["access"] = "wlan0"
    return router


def listed(router: Router, *words: str) -> Any:
    """A command that finds nothing for certain exits 1, and 0.4.0 lacks some."""
    return json.loads(router.attempt(BUILD / "tidemeshctl", "--json", *words).stdout or "[]")


def leases(router: Router) -> dict[str, int]:
    return {f"{row['address']} {row['phone']} {row['state']}": int(row["remaining_s"])
            for row in router.ctl("leases")}


def admissions(router: Router) -> dict[str, int]:
    return {row["phone"]: int(row["remaining_s"]) for row in listed(router, "admissions")}


def bans(router: Router) -> dict[str, str]:
    return {row["phone"]: row["note"] for row in router.ctl("bans")}


def routers(router: Router) -> dict[str, str]:
    return {row["id"]: row["name"] for row in router.ctl("routers")}


def own_row(router: Router) -> Any:
    return next(row for row in router.ctl("routers") if row["name"] == "keeper")


def history(router: Router, addresses: Iterable[str], *moment: str) -> dict[str, str | None]:
    """Who had each address for certain, at that moment or now."""
    def holder(answer: Any) -> Any:
        if "leases" not in answer:  # 0.4.0 is not certain while any router is out of reach
            return answer["phone"] or answer["likely"]
        return next((lease["phone"] for lease in answer["leases"]
                     if (lease["when"], lease["kind"]) == ("then", "lease")), None)

    return {address: holder(listed(router, "history", address, *moment)) for address in addresses}
