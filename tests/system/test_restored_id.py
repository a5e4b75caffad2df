"""Whose backup it is, and what else a restore and a late disk must bring back or leave out."""

import json
import shutil

import pytest

from rig import BUILD, Network, Router, wait_for
from rig.state import kept_by, use
from rig.switching import tidemeshd
from test_restore import restore


def id_of(router: Router) -> str:
    return str(router.ctl("status")["id"][:6])


def back_up(router: Router) -> str:
    router.stop()
    return str(shutil.copytree(router.folder / "state", router.folder / "backup"))


def test_a_running_routers_id_is_not_taken_but_a_dead_ones_can_be(net: Network) -> None:
    one, _, other = routers = net.line(3)
    for router in routers:
        router.run("ip link add stick address 00:11:22:00:00:01 type veth peer name lan0")
    net.start(*routers)
    backup, own = back_up(one), id_of(other)
    net.start(one)
    net.settle(*routers)
    theirs = id_of(one)
    for options in [list[str](), ["--take-id"]]:
        done = restore(other, backup, *options)
        assert done.returncode == 2 and "is running" in done.stderr and id_of(other) == own
    one.kill()
    done = restore(other, backup, "--take-id")
    assert done.returncode == 0 and "enrol" in done.stdout, done.stderr
    other.daemon.wait_for_output(f"started again as router {theirs}")


def test_a_virtual_machine_is_known_by_its_uplink(net: Network) -> None:
    router, _ = net.line(2)
    router.run("ip link add wan0 address 52:54:00:12:34:56 type veth peer name lan0")
    net.start(router)
    own, backup = id_of(router), back_up(router)
    router.run("rm -r state")
    router.run(f"ip link set {router.mesh[0]} address 7a:11:22:33:44:55")
    net.start(router)
    assert restore(router, backup).returncode == 0
    router.daemon.wait_for_output(f"started again as router {own}")


WITHOUT_CHECKSUM = "/^checksum/,$d"


def with_damaged_backup(net: Network, damage: str, by_hand: str = "") -> tuple[Router, str]:
    """`damage` is a sed script for the backup's identity."""
    router, _ = net.line(2)
    router.run(f"ip link set {router.mesh[0]} address 7a:11:22:33:44:55")
    net.start(router)
    if by_hand:
        router.stop()
        router.run(f"sed -i 1s/.*/{by_hand}/ state/identity")
        net.start(router)
    backup = back_up(router)
    router.run("sed", "-i", damage, "backup/identity")
    net.start(router)
    return router, backup


def test_a_damaged_id_is_named_and_left_out(net: Network) -> None:
    router, backup = with_damaged_backup(net, "1s/55/54/")
    done = restore(router, backup)
    assert done.returncode == 1 and "identity" in done.stderr and id_of(router) == "334455"


def test_damage_to_an_id_that_was_set_by_hand_and_has_no_checksum_is_named(net: Network) -> None:
    router, backup = with_damaged_backup(net, f"1s/56/57/;{WITHOUT_CHECKSUM}", "02:00:00:12:34:56")
    done = restore(router, backup)
    assert done.returncode == 1 and "--take-id" in done.stderr and id_of(router) == "123456"


def test_a_damaged_id_in_a_backup_without_its_checksum_is_named(net: Network) -> None:
    router, backup = with_damaged_backup(net, f"1s/55/54/;{WITHOUT_CHECKSUM}")
    done = restore(router, backup)
    assert done.returncode == 1 and "--take-id" in done.stderr and id_of(router) == "334455"
    assert restore(router, backup, "--take-id").returncode == 0
    router.daemon.wait_for_output("started again as router 334454")
    router.run("sed -i 1s/54/55/ backup/identity")
    assert restore(router, backup).returncode == 0
    router.daemon.wait_for_output("started again as router 334455")


@pytest.mark.parametrize("way", ["late disk", "restore"])
def test_a_forgotten_router_stays_forgotten(net: Network, way: str) -> None:
    router, *gone = routers = net.line(3)
    net.start(*routers)
    first, second = [id_of(each) for each in gone]
    router.ctl("routers")
    for each in gone:
        each.kill()
    wait_for("their loss", lambda: router.number("routers") == 1)
    router.ctl("forget", first)
    backup = back_up(router)
    router.run("rm -r state")
    net.start(router)
    if way == "restore":
        assert restore(router, backup).returncode == 0
    else:
        router.run("mount --bind backup state")
    wait_for("the merge", lambda: {row["id"] for row in router.ctl("routers")} == {id_of(router), second})
    router.ctl("forget", second)


def test_a_switch_does_not_count_forgotten_routers(net: Network) -> None:
    router, gone = routers = net.line(2)
    net.start(*routers)
    use(net, router, 1)
    gone_id = id_of(gone)
    gone.stop()
    wait_for("its loss", lambda: router.number("routers") == 1)
    router.ctl("forget", gone_id)
    assert tidemeshd(router, "--hold") == tidemeshd(router, "--stage", "next") == ""
    assert router.ctl("switch", "next")["down"] == 0


def test_a_backups_lease_is_not_vouched_for_by_another_phones_location(net: Network) -> None:
    router, _ = net.line(2, history_days=7)
    net.start(router)
    gone = net.phone("gone", router)
    address = gone.lease()
    gone.leave()
    backup = back_up(router)
    assert tidemeshd(router, "--clean") == ""
    router.run("rm -r state")
    router.settings["lease_s"] = 8
    net.start(router)
    assert net.phone("next", router).lease(wish=address) == address
    wait_for("that lease to end", lambda: not kept_by(router).holders)
    restore(router, backup)
    wait_for("the backup's lease", lambda: kept_by(router).holders == {gone.mac})
    leases = json.loads(router.attempt(BUILD / "tidemeshctl", "--json", "history", address).stdout)["leases"]
    assert [lease["when"] for lease in leases if lease["phone"] == gone.mac][-1] == "perhaps"


@pytest.mark.parametrize("colon", ["_", "%3A"])
def test_history_files_get_their_colons_back(net: Network, colon: str) -> None:
    router, _ = net.line(2, history_days=7)
    net.start(router)
    use(net, router, 1)
    backup = back_up(router)
    files = list(router.folder.glob("backup/history/*"))
    for file in files:
        file.rename(file.with_name(file.name.replace(":", colon)))
    router.run("rm -r state")
    net.start(router)
    assert restore(router, backup).returncode == 0
    assert files and all((router.folder / "state/history" / file.name).exists() for file in files)


def test_a_restore_brings_no_history_to_a_router_that_must_keep_none(net: Network) -> None:
    router, _ = net.line(2, history_days=7)
    net.start(router)
    use(net, router, 1)
    backup = back_up(router)
    assert list(router.folder.glob("backup/history/*"))
    router.start(history_days=0)
    wait_for("the history to go", lambda: not list(router.folder.glob("state/history/*")))
    assert restore(router, backup).returncode == 0 and not list(router.folder.glob("state/history/*"))
    router.run("mount --bind backup state")
    wait_for("a late disk's to go", lambda: not list(router.folder.glob("backup/history/*")))


def test_a_restore_may_come_before_a_wiped_router_has_saved_its_id(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    backup = back_up(router)
    router.run("rm -r state")
    router.program = ["strace", "-f", "-P", router.folder / "state/identity.new",
                      "-einject=fsync:delay_enter=3s", *router.program]
    router.start()
    assert (done := restore(router, backup)).returncode == 0, done.stderr
