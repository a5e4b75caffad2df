"""A state folder that is mounted or restored under a running daemon loses nothing."""

import signal
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from rig import BUILD, Network, Router, holds_for, wait_for
from rig.station import DISCOVER, Station
from rig.switching import back_up
from rig.tracing import traced


def holders(router: Router) -> set[str]:
    return {lease["phone"] for lease in router.ctl("leases") if lease["holder"]}


def bans(router: Router) -> set[str]:
    return {ban["phone"] for ban in router.ctl("bans")}


def use(net: Network, router: Router, number: int) -> tuple[str, str]:
    """Leaves a lease and a ban."""
    phone = net.phone(f"p{number}", router)
    phone.run("busybox udhcpc -i wlan0 -s /bin/true -fnq -t 30 -T 1")
    phone.leave()
    router.ctl("ban", pest := f"02:00:00:00:99:0{number}")
    return phone.mac, pest


def with_backup(net: Network) -> tuple[Router, set[str], set[str]]:
    """A lone router with some of these phones and bans. Its `backup` and `backup.tar` have the rest."""
    router, _ = net.line(2)
    net.start(router)
    used = [use(net, router, number) for number in range(3)]
    back_up(router)
    router.kill()
    router.run("mv state backup")
    net.start(router)
    used.append(use(net, router, 3))
    return router, {phone for phone, _ in used}, {pest for _, pest in used}


RESTORES = pytest.mark.parametrize("restore", ["mount --bind backup state", "tar xf backup.tar",
                                               "cp -r backup/. state"])


def test_a_disk_that_comes_late_is_taken_in_and_is_given_what_it_missed(net: Network) -> None:
    router, _ = net.line(2, history_days=1)
    state, disk = router.folder / "state", router.folder / "disk"
    disk.mkdir()
    (disk / "identity").write_text("02:00:00:12:34:56\n")
    router.configure(state_dir=disk)
    net.start(router)
    first = use(net, router, 1)
    router.kill()
    router.configure(state_dir=state)
    net.start(router)
    second = use(net, router, 2)

    router.run("mount", "--bind", disk, state)
    router.daemon.wait_for_output("started again as router 123456")
    router.wait_ready()
    phones, pests = {first[0], second[0]}, {first[1], second[1]}
    assert (holders(router), bans(router)) == (phones, pests)
    router.kill()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


def test_a_backup_that_is_copied_over_the_files_is_neither_cut_nor_overwritten(net: Network) -> None:
    router, phones, pests = with_backup(net)
    router.run("cp -r backup/. state")
    phone, pest = use(net, router, 4)
    phones, pests = phones | {phone}, pests | {pest}
    wait_for("all of both", lambda: (holders(router), bans(router)) == (phones, pests))
    router.kill()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


@RESTORES
def test_files_that_come_while_a_lease_is_being_synced_are_taken_in(net: Network, restore: str) -> None:
    router, phones, _ = with_backup(net)
    station, file = Station(net.phone("late", router), "02:00:00:00:40:01"), router.folder / "state/leases"
    with traced(router, "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=1500ms"):
        size = file.stat().st_size
        station.send_dhcp(DISCOVER)
        wait_for("the write", lambda: file.stat().st_size != size)
        router.run(restore)
        wait_for("the leases of both", lambda: holders(router) >= phones)
    router.stop()
    net.start(router)
    assert holders(router) >= phones


def test_notices_that_come_while_a_ban_is_being_synced_are_taken_in(net: Network) -> None:
    router, _, pests = with_backup(net)
    with traced(router, "-f", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=1s"):
        order = router.spawn("ban", BUILD / "tidemeshctl", "ban", pest := "02:00:00:00:99:09")
        wait_for("the write", (router.folder / "state/notices.new").exists)
        router.run("cp backup/notices state")
    assert order.wait() == 0
    router.kill()
    net.start(router)
    assert bans(router) == pests | {pest}


def copy_in_halves(router: Router, name: str, between: Callable[[], None]) -> None:
    whole, file = (router.folder / "backup" / name).read_bytes(), router.folder / "state" / name
    with file.open("wb", buffering=0) as copy:
        inode = file.stat().st_ino
        copy.write(whole[:len(whole) // 2])
        wait_for("the daemon to put its own file there", lambda: file.stat().st_ino != inode)
        between()
        copy.write(whole[len(whole) // 2:])


@pytest.mark.parametrize("name", ["leases", "notices"])
def test_a_copy_that_stalls_half_way_is_taken_in_whole(net: Network, name: str) -> None:
    router, phones, pests = with_backup(net)
    copy_in_halves(router, name, between=lambda: None)
    router.stop()
    net.start(router)
    assert holders(router) == phones if name == "leases" else bans(router) == pests


@pytest.mark.parametrize("name", ["leases", "notices"])
def test_a_copy_that_outlasts_the_daemon_is_taken_in_by_the_next(net: Network, name: str) -> None:
    router, phones, pests = with_backup(net)
    copy_in_halves(router, name, between=router.stop)
    net.start(router)
    wait_for("all of both", lambda: holders(router) == phones if name == "leases" else bans(router) == pests)
    wait_for("the second name to go", lambda: not list(router.folder.glob("state/*.part*")))


def test_a_stop_in_a_copy_that_never_stands_still_keeps_both(net: Network) -> None:
    router, phones, _ = with_backup(net)
    whole = (router.folder / "backup/leases").read_bytes()
    with (router.folder / "state/leases").open("wb", buffering=0) as copy, ThreadPoolExecutor() as pool:
        copy.write(whole)
        stop = pool.submit(router.stop)
        while not stop.done():
            copy.write(bytes(1))
            time.sleep(0.02)
        stop.result()
    net.start(router)
    wait_for("the leases of both", lambda: holders(router) == phones)


@pytest.mark.parametrize("restore", ["tar xf backup.tar", "cp -r backup/. state"])
def test_a_kill_just_after_a_restore_keeps_both(net: Network, restore: str) -> None:
    router, phones, pests = with_backup(net)
    router.daemon.send(signal.SIGSTOP)
    router.run(restore)
    router.kill()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)
    router.kill()
    router.run("rm /run/tidemesh/control.leases /run/tidemesh/control.notices")
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests), "the disk has them again"


def test_so_does_a_clean_after_that_kill(net: Network) -> None:
    router, phones, pests = with_backup(net)
    router.daemon.send(signal.SIGSTOP)
    router.run("cp -r backup/. state")
    router.kill()
    router.run(*router.program, "--clean", "--config", router.configure())
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backup overwrites the only lasting copy")
def test_a_power_cut_just_after_a_restore_keeps_both(net: Network) -> None:
    router, phones, _ = with_backup(net)
    router.daemon.send(signal.SIGSTOP)
    router.run("cp -r backup/. state")
    router.kill()
    router.run("find /run/tidemesh -mindepth 1 -delete")
    net.start(router)
    assert holders(router) == phones


def test_files_that_are_removed_after_a_kill_are_forgotten(net: Network) -> None:
    router, _, _ = with_backup(net)
    router.kill()
    router.run("find state -mindepth 1 -delete")
    net.start(router)
    assert (holders(router), bans(router)) == (set(), set())


def test_a_disk_with_no_room_for_a_second_copy_goes_on_saving(net: Network) -> None:
    router, _ = net.line(2, state_dir="/run/flash/state")
    router.run("mkdir /run/flash")
    router.run("mount -t tmpfs -o size=256k tmpfs /run/flash")
    net.start(router)
    first, _ = use(net, router, 1)
    router.kill()
    router.attempt("dd if=/dev/zero of=/run/flash/ballast")
    net.start(router)
    phone = net.phone("second", router)
    phone.run("busybox udhcpc -i wlan0 -s /bin/true -fnq -t 10 -T 1")
    assert router.number("disk_cramped") > 0
    router.kill()
    net.start(router)
    assert holders(router) == {first, phone.mac}


def test_a_stop_after_a_restore_that_fills_the_disk_keeps_both(net: Network) -> None:
    router, _ = net.line(2, state_dir="/run/flash/state")
    router.run("mkdir /run/flash")
    router.run("mount -t tmpfs -o size=256k tmpfs /run/flash")
    net.start(router)
    first, pest = use(net, router, 1)
    router.run("cp /run/flash/state/leases /run/flash/state/notices .")
    second, other_pest = use(net, router, 2)
    router.attempt("dd if=/dev/zero of=/run/flash/ballast")
    with router.paused():
        router.run("cp leases notices /run/flash/state")
    router.stop()
    router.run("rm /run/flash/ballast")
    net.start(router)
    assert (holders(router), bans(router)) == ({first, second}, {pest, other_pest})


def test_the_file_of_a_later_release_is_left_alone_after_a_kill(net: Network) -> None:
    router, _, _ = with_backup(net)
    router.kill()
    header, file = b"tidemesh\0\2", router.folder / "state/leases"
    file.write_bytes(later := header + zlib.crc32(header).to_bytes(4, "big") + b"what is to come")
    net.start(router)
    holds_for("the file", lambda: file.read_bytes() == later, 4)


@RESTORES
def test_a_stop_just_after_a_restore_keeps_both(net: Network, restore: str) -> None:
    router, phones, pests = with_backup(net)
    router.run(restore)
    router.stop()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


def test_files_that_come_just_after_another_id_are_merged(net: Network) -> None:
    router, phones, pests = with_backup(net)
    (router.folder / "state/identity").write_text("02:00:00:12:34:56\n")
    router.daemon.wait_for_output("identity has been replaced")
    time.sleep(0.2)
    router.run("cp backup/leases backup/notices state")
    router.daemon.wait_for_output("started again as router 123456")
    router.wait_ready()
    wait_for("all of both", lambda: (holders(router), bans(router)) == (phones, pests))


def test_a_router_that_takes_another_id_goes_on_listening_on_a_low_port(net: Network) -> None:
    router, _ = net.line(2, metrics_listen="127.0.0.1:80")
    net.start(router)
    file = router.folder / "state/identity"
    wait_for("its own id", file.exists)
    file.write_text("02:00:00:12:34:56\n")
    router.daemon.wait_for_output("started again as router 123456")
    assert "tidemesh_" in router.run("busybox wget -qO- http://127.0.0.1/metrics")


def test_routers_from_one_image_start_with_their_own_ids_and_nothing_of_the_model(net: Network) -> None:
    model, *copies = net.line(4)
    net.start(model)
    use(net, model, 1)
    model.stop()
    model.run("find state -mindepth 1 -delete")
    for copy in copies:
        copy.run("cp", "-a", model.folder / "state", "state")
    net.start(*copies)
    assert len({copy.ctl("status")["id"].split(".")[0] for copy in copies}) == len(copies)
    for copy in copies:
        assert (holders(copy), bans(copy)) == (set(), set())
        assert [known["state"] for known in copy.ctl("routers")] == ["up"] * len(copies)
        assert "started again" not in copy.daemon.output()


def test_notices_that_cannot_be_read_are_set_aside(net: Network) -> None:
    router, _ = net.line(2)
    (router.folder / "state").mkdir()
    (router.folder / "state/notices").write_bytes(bytes(5 << 20))
    net.start(router)
    router.ctl("ban", "02:00:00:00:99:01")
    assert (router.folder / "state/notices.unread").stat().st_size == 5 << 20
