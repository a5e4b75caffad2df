"""Gives a district of twelve a busy few minutes, cuts its power, and saves one router's folder."""

import contextlib
import json
import shutil
import sys
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from rig import BUILD, Network, Router, wait_for
from rig.state import kept_by
from rig.station import DECLINE, DISCOVER, RELEASE, REQUEST, Station
from rig.switching import install, restart_after_switch, stage
from rig.updating import FAST, Desk, begin_another_boot, progress, supervised

from . import (FOLDER, FORGIVEN, PEST, SIGNED_FORGIVEN, SIGNED_PEST, admissions, bans, history, keeper, leases,
               own_row, routers)

VISITOR, LEAVER, STRANGER, THIEFS_FRIEND = (f"02:00:00:00:aa:0{number}" for number in range(1, 5))
SAVED_S = 7  # what came from another router is on the disk by then


class District:
    def __init__(self, net: Network, version: str) -> None:
        self.net, self.version = net, version
        self.keeper, self.posts = keeper(net), net.line(11)
        *_, self.thief, self.gone = self.posts
        self.keeper.settings["link_kbps"] = FAST
        net.move("cable", self.keeper, self.posts[0])
        self.posts[0].run("ip link set cable up")
        self.posts[0].mesh.append("cable")
        radio = net.node("radio")
        net.move("radio", self.keeper, radio)
        radio.run("ip link set radio name wlan0 up")
        self.radios = [radio, *(net.phone(f"at-{post.name}", post) for post in self.posts[:8:7])]
        self.everyone = [self.keeper, *self.posts]
        for router in self.everyone:
            install(router)
            begin_another_boot(router)
        self.phones = 0
        net.start(*self.everyone)

    def station(self, radio: int) -> Station:
        self.phones += 1
        return Station(self.radios[radio], f"02:00:00:00:07:{self.phones:02x}")

    def switch(self) -> None:
        stage("first", *self.everyone)
        wait_for("all to be ready", lambda: all(row["staged"] for row in self.keeper.ctl("routers")))
        self.keeper.ctl("switch", "first")
        restart_after_switch(*self.everyone)
        self.net.settle(*self.everyone)
        wait_for("the trials", lambda: not any(router.folder.joinpath("tidemesh.toml.held").exists()
                                               for router in self.everyone), 90)

    def lose_a_router(self) -> None:
        gone = self.gone.ctl("status")["id"][:6]
        self.everyone.pop().stop()
        wait_for("its loss", lambda: self.keeper.number("routers") == len(self.everyone))
        if self.version != "0.4.0":
            wait_for("it to be forgotten",
                     lambda: self.keeper.attempt(BUILD / "tidemeshctl", "forget", gone).returncode == 0)

    def lease(self) -> None:
        """At the keeper, at a neighbour whose witness it is, and far away. Some are renewed or ended."""
        for radio in range(len(self.radios)):
            stations = [self.station(radio) for _ in range(6)]
            addresses = [station.ask(DISCOVER).address for station in stations]
            stations[0].ask(REQUEST, addresses[0])
            stations[1].send_dhcp(RELEASE, addresses[1])
            stations[2].send_dhcp(DECLINE, addresses[2])
        time.sleep(SAVED_S)
        self.moment = datetime.now(timezone.utc).isoformat()
        self.addresses = [lease["address"] for lease in self.keeper.ctl("leases")]

    def lease_apart(self) -> None:
        self.keeper.lose("mesh0", 1)
        self.posts[0].lose("cable", 1)
        wait_for("the split", lambda: self.keeper.number("routers") == 1)
        self.station(0).ask(DISCOVER)
        self.keeper.lose("mesh0", 0)
        self.posts[0].lose("cable", 0)
        self.net.settle(*self.everyone)

    def back_up(self) -> None:
        time.sleep(SAVED_S)
        self.keeper.run("sh", "-c", "rm -rf earlier; mkdir earlier; cd state; "
                        "cp $(ls identity notices expiring admissions) ../earlier")

    def give_orders(self) -> None:
        self.keeper.ctl("ban", PEST, "sent spam")
        self.posts[3].ctl("ban", FORGIVEN)
        if self.version != "0.4.0":
            self.keeper.ctl("admit", VISITOR, "366d")
            self.keeper.ctl("admit", LEAVER, "30d")
            self.posts[3].ctl("admit", STRANGER, "7d")
            self.thief.ctl("admit", THIEFS_FRIEND, "7d")
        self.back_up()
        assert kept_by(self.keeper).bans == {PEST, FORGIVEN}
        self.keeper.ctl("unban", FORGIVEN)
        if self.version != "0.4.0":
            self.posts[5].ctl("unadmit", LEAVER)

    def enrol_and_revoke(self, desk: Desk) -> None:
        signed = "--operator-key", str(desk.folder / "secret")
        for router in self.everyone:
            router.reload(operator_key=desk.key)
        wait_for("the keys", lambda: all(row["public_key"] for row in self.keeper.ctl("routers")))
        self.keeper.ctl("enrol", *signed)
        self.keeper.ctl("ban", SIGNED_PEST, "scans ports", *signed)
        self.posts[3].ctl("ban", SIGNED_FORGIVEN, *signed)
        self.back_up()
        self.keeper.ctl("unban", SIGNED_FORGIVEN, *signed)
        stolen = own_row(self.keeper)["keys"]
        self.keeper.ctl("revoke", self.thief.name, *signed)
        self.everyone.pop().kill()
        wait_for("the old key to go", lambda: not set(stolen) & set(own_row(self.keeper)["keys"]), 120)

    def update(self, desk: Desk) -> None:
        bundle = desk.sign("portal", 'portal_page = "http://10.99.0.1/"', trial_s=5)
        with supervised(self.everyone):
            self.keeper.run(BUILD / "tidemeshctl", "update", bundle)
            wait_for("its trial", lambda: "installed" in progress(self.keeper).get("routers", {}), 120)

    def open(self, saved: Path, name: str, *left_out: str) -> Router:
        reader = keeper(self.net, name)
        shutil.copytree(saved / "state", reader.folder / "state", ignore=shutil.ignore_patterns(*left_out))
        reader.start(name="keeper", operator_key=self.keeper.settings.get("operator_key"))
        reader.wait_ready()
        return reader

    def save(self, kind: str) -> None:
        """As a power cut would leave it, less the programs."""
        time.sleep(SAVED_S)
        saved = FOLDER / f"{self.version}-{kind}"
        shutil.rmtree(saved, ignore_errors=True)
        with self.keeper.paused():
            shutil.copytree(self.keeper.folder / "state", saved / "state",
                            ignore=shutil.ignore_patterns("tidemeshd", "bundle", "proven", "given", "held"))
        shutil.copytree(self.keeper.folder / "earlier", saved / "earlier")

        reader = self.open(saved, kind)
        contents = {"operator_key": reader.settings["operator_key"], "keys": own_row(reader)["keys"],
                    "leases": leases(reader), "bans": bans(reader), "admissions": admissions(reader),
                    "routers": routers(reader), "moment": self.moment,
                    "history": history(reader, self.addresses, self.moment),
                    "leases_without_table": leases(self.open(saved, f"{kind}2", "table"))}
        (saved / "contents.json").write_text(json.dumps(contents, indent=1) + "\n")


def main(version: str) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as folder, contextlib.closing(Network(Path(folder))) as net:
        district = District(net, version)
        district.switch()
        district.lose_a_router()
        district.lease_apart()
        district.lease()
        district.give_orders()
        district.save("unsigned")
        if version != "0.4.0":
            desk = Desk(net.folder / "desk")
            district.enrol_and_revoke(desk)
            district.update(desk)
            district.save("enrolled")
            shutil.copy(desk.folder / "secret", FOLDER / f"{version}-enrolled/operator.secret")


if __name__ == "__main__":
    main(sys.argv[1])
