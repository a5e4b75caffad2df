"""`tidemeshctl restore` adds what a backup has to a running router, and loses nothing of its own."""

import os
import re
import shutil
import subprocess
import zlib
from datetime import datetime, timezone

import pytest

from rig import BUILD, Network, Router, wait_for
from rig.state import Kept, kept_by, use, with_backup
from rig.tracing import traced


def restore(router: Router, *words: str) -> "subprocess.CompletedProcess[str]":
    return router.attempt(BUILD / "tidemeshctl", "restore", *words)


def cut_the_power(net: Network, router: Router) -> None:
    router.kill()
    router.run("find /run/tidemesh -mindepth 1 -delete")
    net.start(router)


@pytest.mark.parametrize("command", [
    "$ctl restore backup",
    "tar cf b.tar backup; $ctl restore b.tar",
    "tar czf 'my backup.tgz' -C backup .; $ctl restore 'my backup.tgz'",
    "mkdir -p b/var/lib; cp -r backup b/var/lib/tidemesh; touch b/var/lib/leases; tar cz b | $ctl restore -",
], ids=["folder", "tar", "gzip", "pipe"])
def test_a_power_cut_just_after_a_restore_keeps_both(net: Network, command: str) -> None:
    router, both = with_backup(net)
    router.run("env", f"ctl={BUILD}/tidemeshctl", "sh", "-ec", command)
    assert kept_by(router) == both
    cut_the_power(net, router)
    assert kept_by(router) == both


def test_restore_ends_only_after_the_merged_files_are_synced(net: Network) -> None:
    router, both = with_backup(net)
    with traced(router, "-f", "-e", "trace=fsync,unlink", "-e", "inject=fsync:delay_enter=300ms") as calls:
        assert restore(router, "backup").returncode == 0
        assert not (router.folder / "state/restored").exists() and kept_by(router) == both
    for name in ["leases", "notices"]:
        order = (rf'^(\d+) +fsync\(\d+<\S*/{name}.new>.*^\1 +fsync\(\d+<\S*/state>'
                 rf'.*^\1 +unlink\("\S*/restored/{name}"')
        assert re.search(order, calls.read_text(), re.S | re.M), name


def test_a_restore_onto_a_full_disk_fails_and_loses_nothing(net: Network) -> None:
    router, _ = net.line(2, state_dir="/run/flash/state")
    router.run("mkdir /run/flash")
    router.run("mount -t tmpfs -o size=256k tmpfs /run/flash")
    net.start(router)
    earlier = use(net, router, 1)
    router.kill()
    router.run("mv /run/flash/state backup")
    net.start(router)
    own = use(net, router, 2)
    router.attempt("dd if=/dev/zero of=/run/flash/ballast")
    done = restore(router, "backup")
    assert done.returncode != 0 and "No space left" in done.stderr, done.stderr
    router.stop()
    router.run("rm /run/flash/ballast")
    net.start(router)
    assert kept_by(router) == own
    assert restore(router, "backup").returncode == 0
    cut_the_power(net, router)
    assert kept_by(router) == earlier | own


def test_a_lost_disk_gets_its_id_history_and_list_of_routers_back(net: Network) -> None:
    keeper, dead = routers = net.line(2, history_days=1)
    (keeper.folder / "state").mkdir()
    keeper.write("state/identity", "02:00:00:12:34:56\n")
    net.start(*routers)
    phone = net.phone("phone", dead)
    address = phone.lease()

    def history(*time: str) -> str:
        return keeper.attempt(BUILD / "tidemeshctl", "history", address, *time).stdout

    wait_for("the record", lambda: phone.mac in history())
    then = datetime.now(timezone.utc).isoformat()
    keeper.ctl("routers")
    keeper.stop()
    dead.kill()
    keeper.run("mv state backup")
    # As 0.5.0 wrote it, with no checksum.
    keeper.run("sed", "-i", "/^checksum/,$d", "backup/identity")
    net.start(keeper)
    assert phone.mac not in history(then)
    assert restore(keeper, "backup").returncode == 0
    keeper.daemon.wait_for_output("started again as router 123456")
    assert phone.mac in history(then)
    assert dead.name in [row["name"] for row in keeper.ctl("routers")]


def test_the_history_keeps_what_it_gained_since_the_backup(net: Network) -> None:
    router, _ = net.line(2, history_days=1)
    net.start(router)
    use(net, router, 1)
    router.stop()
    file, *_ = router.folder.glob("state/history/*")
    whole = file.read_bytes()
    shutil.copytree(router.folder / "state", router.folder / "backup")
    copy = router.folder / "backup/history" / file.name
    net.start(router)
    for shorter in [copy, file]:
        copy.write_bytes(whole)
        shorter.write_bytes(whole[:len(whole) // 2])
        assert restore(router, "backup").returncode == 0 and file.read_bytes() == whole


def add_history(router: Router, files: int, size: int) -> list[str]:
    """To its backup. Returns the names, oldest first."""
    names = [f"2027-01-01T10:00:{second:02}.000Z.2" for second in range(files)]
    (router.folder / "backup/history").mkdir()
    for name in names:
        (router.folder / "backup/history" / name).write_bytes(os.urandom(size))
    return names


def test_a_restore_leaves_room_for_leases_on_a_small_disk(net: Network) -> None:
    router, _ = net.line(2)
    router.run("sh", "-ec", "mkdir state; mount -t tmpfs -o size=1m tmpfs state")
    net.start(router)
    own = use(net, router, 1)
    router.attempt("cp -r state backup")
    names = add_history(router, 40, 32 << 10)

    router.run("fallocate -l 900k state/other")
    done = restore(router, "backup")
    assert done.returncode == 1 and "nothing is restored" in done.stderr, done.stderr
    router.run("rm state/other")
    done = restore(router, "backup")
    assert done.returncode == 1 and "too full for" in done.stderr, done.stderr
    merged = router.run("ls state/history").split()
    assert merged and merged == names[-len(merged):]
    own |= use(net, router, 2)

    router.run("mount -o remount,size=2m state")
    assert restore(router, "backup").returncode == 0 and router.run("ls state/history").split() == names
    cut_the_power(net, router)
    assert kept_by(router) == own


def test_a_sound_backup_is_not_called_damaged_for_lack_of_room_to_unpack_it(net: Network) -> None:
    router, _ = with_backup(net)
    add_history(router, 4, 32 << 10)
    router.run("sh", "-ec", "tar cf b backup; mkdir small; mount -t tmpfs -o size=100k tmpfs small")
    done = router.attempt("env", "TMPDIR=small", BUILD / "tidemeshctl", "restore", "b")
    assert done.returncode == 1 and "set TMPDIR" in done.stderr and "damaged" not in done.stderr, done.stderr


def test_two_restores_at_once_finish_those_that_were_killed_and_leave_nothing_over(net: Network) -> None:
    router, both = with_backup(net)
    names = add_history(router, 2, 100)
    for sync in ["history/" + names[1] + ".new", "restored.new/leases.new"]:
        file = router.folder / "state" / sync
        killed = router.attempt("strace", "-P", file, "-e", "inject=fsync:signal=KILL",
                                BUILD / "tidemeshctl", "restore", "backup")
        assert killed.returncode != 0 and file.exists(), killed.stderr
        wait_for("the merge", lambda: not list(router.folder.glob("state/restored/*")))
    (router.folder / "backup/history" / names.pop()).unlink()
    restores = [router.spawn("restore", BUILD / "tidemeshctl", "restore", "backup") for _ in range(2)]
    assert [each.wait() for each in restores] == [0, 0]
    assert not list(router.folder.glob("state/restored*")) and router.run("ls state/history").split() == names
    assert kept_by(router) == both


def test_what_is_no_backup_of_this_router_is_refused(net: Network) -> None:
    router, other = net.line(2)
    net.start(other)
    theirs = use(net, other, 1)
    other.stop()
    net.start(router)
    own, own_id = use(net, router, 2), router.ctl("status")["id"]
    router.run("sh", "-ec", 'mkdir all later; cp -r state all/a; cp -r "$0" all/b; tar cf k.tar key',
               other.folder / "state")
    header = b"tidemesh\0\2"
    (router.folder / "later/leases").write_bytes(header + zlib.crc32(header).to_bytes(4, "big"))
    for source, cause in [("nothing", "does not exist"), ("key", "holds no copy"), ("k.tar", "holds no copy"),
                          ("all", "holds 2 copies"), ("later", "a later release"), ("all/b", "another router")]:
        done = restore(router, source)
        assert done.returncode == 2 and cause in done.stderr, source
    assert kept_by(router) == own
    assert restore(router, "all/b", "--force").returncode == 0
    assert kept_by(router) == own | theirs and router.ctl("status")["id"] == own_id
    assert "backup into " + str(router.folder / "state/identity") not in router.daemon.output()
    router.run("mkdir -p state/restored/waiting")
    assert "earlier backup" in restore(router, "all/a").stderr


def test_a_write_that_a_power_cut_tore_is_no_damage(net: Network) -> None:
    router, both = with_backup(net)
    router.run("sh", "-ec", r"printf '\247\036\001\002\003' >> backup/leases")
    done = restore(router, "backup")
    assert done.returncode == 0, done.stderr
    cut_the_power(net, router)
    assert kept_by(router) == both


@pytest.mark.parametrize("damage, cause", [
    ("printf X | dd of=backup/notices bs=1 seek=9 conv=notrunc; tar cf b backup", "notices cannot be read"),
    ("rm backup/notices; echo torn >> backup/leases; tar cf b backup", "5 bytes of leases are lost"),
    ("tar cf - -b1 -C backup identity leases notices | head -c -1536 > b", "tar: "),
    ("tar cf - -b1 -C backup identity leases notices | head -c -2048 > b", "cut short"),
    ("head -c 99999 /dev/urandom > backup/held; "
     "tar cz -C backup identity leases held notices | head -c 70000 > b", "gzip: "),
], ids=["notices", "leases", "cut-short", "cut-between-files", "gzip-cut-short"])
def test_the_sound_part_of_a_damaged_backup_is_merged(net: Network, damage: str, cause: str) -> None:
    router, both = with_backup(net)
    own = kept_by(router)
    router.run("sh", "-ec", damage)
    done = restore(router, "b")
    assert done.returncode == 1 and "damaged" in done.stderr and cause in done.stderr, done.stderr
    cut_the_power(net, router)
    assert kept_by(router) == Kept(both.holders, own.bans)
