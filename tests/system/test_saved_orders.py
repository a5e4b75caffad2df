"""What the operator is told is done is on the disk, and stays done."""

import contextlib
import re
import shutil
import time
from pathlib import Path

import pytest
from rig import BUILD, Network, Router, holds_for, wait_for
from rig.tracing import traced

PEST = "02:00:00:00:99:01"
RELEASED = Path(__file__).with_name("state_of_0.3.0")


def bans_at(router: Router) -> dict[str, str]:
    return {ban["phone"][-2:]: ban["note"] for ban in router.ctl("bans")}


def disk_of(router: Router, seen_from: Router) -> str:
    return next(str(line["disk"]) for line in seen_from.ctl("routers") if line["name"] == router.name)


def test_ban_and_unban_answer_only_after_file_and_folder_are_synced(net: Network) -> None:
    router, _ = routers = net.line(2)
    net.start(*routers)
    for command in ["ban", "unban"]:
        with traced(router, "-f", "-e", "trace=fsync,sendto", "-e", "inject=fsync:delay_enter=500ms") as calls:
            began = time.monotonic()
            router.ctl(command, PEST)
            assert time.monotonic() - began >= 1
        assert re.search(r"fsync\(\d+<\S*/notices.new>.*fsync\(\d+<\S*/state>.*\"end", calls.read_text(), re.S)


def test_a_ban_that_cannot_be_saved_is_not_confirmed_and_is_saved_later(net: Network) -> None:
    router, other = routers = net.line(2)
    net.start(*routers)
    with traced(router, "-f", "-e", "trace=fsync", "-e", "inject=fsync:error=ENOSPC"):
        answer = router.attempt(BUILD / "tidemeshctl", "ban", PEST, "spam")
        assert answer.returncode == 1 and "No space left" in answer.stderr
        assert disk_of(router, other) == "failing" and bans_at(other) == {"01": "spam"}
    wait_for("the disk to be well", lambda: disk_of(router, other) == "ok")
    other.kill()
    router.kill()
    net.start(router)
    assert bans_at(router) == {"01": "spam"}


@pytest.mark.parametrize("order", ["ban", "admit", "admit-its-phone"])
def test_a_confirmed_order_outlives_its_routers_disk_and_a_blackout(net: Network, order: str) -> None:
    desk, middle, far = routers = net.line(3)
    net.start(*routers)
    phone = net.phone("phone", far)
    phone.lease()
    wait_for("the lease to spread", lambda: bool(desk.ctl("leases")))
    mac = phone.mac if order == "admit-its-phone" else PEST
    slow = ["-f", "-e", "trace=write,pwrite64,fsync", "-e", "inject=write,pwrite64:delay_enter=300ms"]
    files = [f"/state/{name}{end}" for name in ["notices", "admissions"] for end in ["", ".new"]]
    with contextlib.ExitStack() as slow_disks:
        for router in [middle, far]:
            paths = [word for file in files for word in ["-P", f"{router.folder}{file}"]]
            slow_disks.enter_context(traced(router, *slow, *paths))
        desk.ctl(order.split("-")[0], mac)
        for router in [middle, far, desk]:
            router.kill()
    shutil.rmtree(desk.folder / "state")
    net.start(*routers)
    listing = "bans" if order == "ban" else "admissions"
    wait_for("the order to come back", lambda: [line["phone"] for line in desk.ctl(listing)] == [mac])


@pytest.mark.parametrize("order", ["ban", "admit"])
def test_an_order_that_no_neighbour_can_save_is_not_confirmed(net: Network, order: str) -> None:
    desk, other = routers = net.line(2)
    net.start(*routers)
    with traced(other, "-f", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=ENOSPC"):
        answer = desk.attempt(BUILD / "tidemeshctl", order, PEST)
        assert answer.returncode == 1 and "no other router has saved it" in answer.stderr
    desk.ctl(order, PEST)


def test_a_ban_outlives_an_unban_that_had_not_seen_it(net: Network) -> None:
    west, east = routers = net.line(2)
    net.start(*routers)
    west.ctl("ban", "02:00:00:00:99:02", "old")
    wait_for("the ban to spread", lambda: bans_at(east))
    net.links[0].cut()
    for words in [("ban", PEST), ("unban", PEST), ("unban", "02:00:00:00:99:02")]:
        west.ctl(*words)
    east.ctl("ban", PEST, "new")
    for note in "abcde":
        assert "banned already" in east.run(BUILD / "tidemeshctl", "ban", "02:00:00:00:99:02", note)
    net.links[0].mend()
    wait_for("both to agree", lambda: bans_at(west) == bans_at(east) == {"01": "new", "02": "e"})


def test_the_bans_of_0_3_0_open_whole_even_from_a_router_that_was_off(net: Network) -> None:
    """After `earlier` was copied, 02 was lifted, 03 was banned again, and 04 was given a new note."""
    desk, spare = routers = net.line(2)
    for router, name in [(desk, "notices"), (spare, "notices.earlier")]:
        (router.folder / "state").mkdir()
        shutil.copy(RELEASED / name, router.folder / "state/notices")
    net.links[0].cut()
    for router in routers:
        net.start(router)
    assert bans_at(spare) == {"01": "kept", "02": "lifted", "04": "first note", "05": ""}
    assert bans_at(desk) == {"01": "kept", "03": "again", "04": "second note", "05": ""}
    desk.ctl("unban", "02:00:00:00:99:04")
    desk.kill()
    net.start(desk)
    net.links[0].mend()
    expected = {"01": "kept", "03": "again", "05": ""}
    wait_for("both to agree", lambda: bans_at(spare) == expected)
    holds_for("they stay so", lambda: bans_at(desk) == expected, 1)


def test_a_note_cannot_drive_the_terminal_and_an_unwritten_answer_fails(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    router.ctl("ban", PEST, "a\x7f\x9b\u202e\u2066\x1bé€")
    assert "a?????é€" in router.run(BUILD / "tidemeshctl", "bans")
    assert router.attempt("sh", "-c", f"{BUILD}/tidemeshctl bans >/dev/full").returncode == 1
