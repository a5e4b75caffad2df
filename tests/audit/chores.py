"""The operator's rarer work: an update, a restore and a revocation."""

import json
import shutil
import time
from pathlib import Path

from rig.updating import CANNOT_START, Desk

from .district import District
from .record import Inspection
from .tables import rows_of

MARK, MANAGEMENT = b"updated", "fd00:7:"
THIEF = 4  # No order is given there, since its revocation would undo them.
PATIENCE_S = 10
UPDATE_S = 600
NEW_KEY_S = 70  # until every router has dropped the old one


class Chores:
    def __init__(self, district: District, desk: Desk) -> None:
        self._district, self._desk = district, desk
        self._everyone = range(len(district.routers))
        district.signed = ["--operator-key", str(desk.folder / "secret")]
        desk.program.write_bytes(desk.program.read_bytes() + MARK)

    def _inspect(self, after: str, *routers: int) -> None:
        district = self._district
        for router in routers:
            t = district.now()
            (status,), leases = (rows_of(district.ask(router, PATIENCE_S, command=command))
                                 for command in ("status", "leases"))
            program = Path(f"/proc/{district.routers[router].daemon.pid}/exe").read_bytes()
            district.record.inspections.append(Inspection(
                t, router, after, program.endswith(MARK), MANAGEMENT in district.routers[router].run("ip -6 a"),
                status["routers"],
                {f"{row['address']} of {row['phone']}": t + row["remaining_s"] for row in leases
                 if row["holder"] and (after != "backup" or row["location"] and row["location"]["here"])}))

    def _must(self, router: int, *words: str | Path) -> None:
        done = self._district.order(router, *words)
        assert done.returncode == 0, done.stdout + done.stderr

    def update(self, lead: int) -> None:
        district = self._district
        for name, settings, step, count in [("bad", CANNOT_START, "went_back", 1),
                                            ("good", "", "installed", len(self._everyone))]:
            bundle = self._desk.sign(name, f'management = "{MANAGEMENT}:/64"\n{settings}', 10)
            self._must(lead, "update", bundle)
            end = time.monotonic() + UPDATE_S
            with district.supervised():
                while time.monotonic() < end:
                    progress = json.loads(district.order(lead, "--json", "update").stdout or "{}") or {}
                    if progress.get("label") == name and progress["routers"].get(step) == count:
                        break
                    time.sleep(2)
            self._inspect(f"{name} update", *self._everyone)

    def restore(self, victim: int) -> None:
        district, folder = self._district, self._district.routers[victim].folder
        district.cut_only({link for link in district.record.links if victim in link})
        self._inspect("backup", victim)
        district.stop(victim)
        backup = shutil.copytree(folder / "state", folder / f"backup-{district.now()}")
        district.forget(victim)
        district.start(victim, "restored")
        district.routers[victim].wait_to_listen()
        self._must(victim, "restore", backup)
        district.routers[victim].daemon.wait_for_output("\nready\n")  # Until then it lists no lease.
        self._inspect("restore", victim)
        district.cut_only(set())

    def revoke(self, desk: int, sleeper: int) -> None:
        district = self._district
        self._must(desk, "enrol", *district.signed)
        district.kill(THIEF, sleeper)
        for router in (THIEF, sleeper):
            district.forget(router)
        district.count_as_cut_off(THIEF)
        time.sleep(PATIENCE_S)
        self._must(desk, "revoke", f"{district.record.hardware[THIEF]:06x}", *district.signed)
        time.sleep(NEW_KEY_S)
        district.start(sleeper)
        time.sleep(2 * PATIENCE_S)
        district.start(THIEF)
        time.sleep(2 * PATIENCE_S)
        self._inspect("revoke", *self._everyone)
