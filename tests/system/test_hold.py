"""No hold, stage or switch strands a router or splits the district. The test plays the service manager."""

import os
import re
import shutil
import socket
from typing import Callable

import pytest

from rig import BUILD, GATEWAY, KEY, SOURCE, Network, Router, holds_for, wait_for
from rig.switching import (HELD, OTHER_KEY, SMALL, WIDE, crash, install, restart_after_switch, running,
                           stage_a_wider_pool, start_as_it_is, started, tidemeshd)


def refusal_to_switch(router: Router, *words: str) -> str:
    done = router.attempt(BUILD / "tidemeshctl", "switch", *words)
    assert done.returncode == 2, done.stdout
    return done.stderr


def test_a_copy_that_cannot_run_neither_holds_nor_stops_a_router(net: Network) -> None:
    router, _ = net.line(2, pool=SMALL)
    install(router)
    state = router.folder / "state"
    state.mkdir()
    router.run("mount", "-t", "tmpfs", "-o", "noexec", "tmpfs", state)
    net.start(router)
    assert "noexec" in tidemeshd(router, "--hold") and not router.ctl("status")["held"]

    router.run("mount", "-o", "remount,exec", state)
    stage_a_wider_pool(router)
    router.run("mount", "-o", "remount,noexec", state)
    crash(router)
    assert running(router) == (SMALL, "tidemeshd")


def test_what_is_held_is_what_runs(net: Network) -> None:
    router, _ = started(net, 2)
    router.configure(pool="10.0.0.0/16")
    assert "has changed since the daemon read it" in tidemeshd(router, "--hold")
    router.configure(pool=SMALL, control_socket="/run/elsewhere")
    assert "not with these settings" in tidemeshd(router, "--hold")
    router.write("tidemesh.toml", "# Only a remark.\n" + router.configure(control_socket=None).read_text())

    install(router)
    with open(router.folder / "tidemeshd", "ab") as newer:
        newer.write(b"a later release")
    assert tidemeshd(router, "--hold") == ""
    assert (router.folder / HELD).stat().st_size == (BUILD / "tidemeshd").stat().st_size


def test_a_held_router_keeps_its_key_and_can_still_change_it(net: Network) -> None:
    router, other = started(net, 2)
    assert tidemeshd(router, "--hold") == ""
    for change in [f"echo {OTHER_KEY} > key", "rm key"]:
        router.run("sh", "-c", change)
        crash(router)
        net.settle(router, other)

    for keys in [[KEY, OTHER_KEY], [OTHER_KEY]]:
        for each in [router, other]:
            each.write("key", "\n".join(keys))
            each.reload()
        wait_for(f"each to have {len(keys)} keys",
                 lambda: [len(row["keys"] or []) for row in other.ctl("routers")] == [len(keys)] * 2)
    crash(router)
    net.settle(router, other)
    assert [len(row["keys"]) for row in router.ctl("routers")] == [1, 1]


def test_any_change_to_a_staged_file_is_noticed(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    for name, place in [("tidemesh.toml", 12), ("key", 0), ("tidemeshd", 9)]:
        path = router.folder / name
        before, original = path.stat(), path.read_bytes()
        for content, staged in [(original[:place] + b"7" + original[place + 1:], None), (original, "wider")]:
            path.unlink()
            path.write_bytes(content)
            path.chmod(before.st_mode)
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            wait_for(f"{name} to make it {staged}", lambda: bool(router.ctl("status")["staged"] == staged))


def test_a_change_that_cannot_start_is_refused_or_undone(net: Network) -> None:
    router, _ = started(net, 2, metrics_listen="127.0.0.1:9641")
    assert tidemeshd(router, "--hold") == ""
    for clash in ["127.0.0.1:9641", "0.0.0.0:9641", "[::]:9641"]:
        router.configure(map_listen=clash)
        assert "another port" in tidemeshd(router, "--stage", "map")
    router.configure(map_listen="127.0.0.1:9642", pool=WIDE)
    with router.socket(socket.AF_INET, socket.SOCK_STREAM) as squatter:
        assert tidemeshd(router, "--stage", "map") == ""
        squatter.bind(("127.0.0.1", 9642))
        squatter.listen()
        assert "could not start" in tidemeshd(router, "--stage", "map")
        router.ctl("switch", "map", "--force")
        restart_after_switch(router)
        restart_after_switch(router)
        assert running(router) == (SMALL, HELD)
        holds_for("it does not try again", router.daemon.running, 4)


def test_files_that_the_confined_daemon_could_not_use_are_not_staged(net: Network) -> None:
    router, _ = net.line(2, pool=SMALL)
    install(router)
    program = router.program
    router.program = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", *program]
    net.start(router)
    router.program = program
    assert tidemeshd(router, "--hold") == ""
    for path in [router.configure(pool=WIDE), router.folder / "key"]:
        os.chown(path, 4242, 4242)
        assert f"cannot read {path}" in tidemeshd(router, "--stage", "wider")
        os.chown(path, 0, 0)
    assert tidemeshd(router, "--stage", "wider") == ""


def test_a_port_is_tried_with_the_rights_that_the_daemon_starts_with(net: Network) -> None:
    confined, free = routers = net.line(2, pool=SMALL)
    for router in routers:
        install(router)
    program = confined.program
    confined.program = ["setpriv", "--bounding-set=-net_bind_service", *program]
    net.start(*routers)
    confined.program = program
    for router in routers:
        assert tidemeshd(router, "--hold") == ""
        router.configure(map_listen="127.0.0.1:80")
    assert "cannot listen on port 80" in tidemeshd(confined, "--stage", "map")
    assert tidemeshd(free, "--stage", "map") == ""


def test_a_held_setting_that_the_new_program_refuses_does_not_stop_a_stage(net: Network) -> None:
    router, _ = started(net, 2)
    assert tidemeshd(router, "--hold") == ""
    # An earlier release runs with these, and holds them.
    shutil.copy(router.configure(portal="portal.example/api", map_listen="[fe80::1]:9642"),
                router.folder / "tidemesh.toml.held/tidemesh.toml")
    assert "must be a URI" in tidemeshd(router, "--stage", "next")
    router.configure(portal="https://portal.example/api", map_listen=None)
    assert tidemeshd(router, "--stage", "next") == ""


def test_a_router_whose_file_system_has_stopped_itself_is_not_ready(net: Network) -> None:
    desk, sick = routers = net.line(2, pool=SMALL)
    state, image = sick.folder / "state", sick.folder / "disk"
    state.mkdir()
    if not shutil.which("mkfs.ext4"):
        pytest.skip("needs mkfs.ext4")
    sick.run("mkfs.ext4", "-q", image, f"{2 * (BUILD / 'tidemeshd').stat().st_size // 2**20 + 32}M")
    if sick.attempt("mount", "-o", "loop,errors=remount-ro", image, state).returncode != 0:
        pytest.skip("needs loop devices and ext4")
    net.start(*routers)
    for router in routers:
        stage_a_wider_pool(router)
    wait_for("it to be ready", lambda: bool(sick.ctl("status")["staged"] == "wider"))
    sick.run("mount", "-o", "remount,abort", state)
    wait_for("it not to be ready", lambda: sick.ctl("status")["staged"] is None)
    assert "such as: r1" in refusal_to_switch(desk, "wider")


def test_switch_is_refused_if_one_label_stands_for_unlike_changes(net: Network) -> None:
    *district, odd = started(net, 3)
    for router in district:
        stage_a_wider_pool(router)
    assert tidemeshd(odd, "--hold") == ""
    changes: list[dict[str, object]] = [{}, {"pool": WIDE, "routes": "plain"}]
    for change in changes:
        odd.configure(**change)
        assert tidemeshd(odd, "--stage", "wider") == ""
        assert "1 of 3 routers" in (refusal := refusal_to_switch(odd, "wider")) and "r2 (its change" in refusal


def test_a_router_that_cannot_end_its_hold_is_not_ready_and_keeps_running(net: Network) -> None:
    desk, locked, jammed = routers = net.line(3, pool=SMALL)
    (locked.folder / "state").mkdir()
    locked.run("mount", "-t", "tmpfs", "tmpfs", locked.folder / "state")
    for router in routers:
        install(router)
    net.start(*routers)
    for router in routers:
        stage_a_wider_pool(router)
    locked.run("mount", "-o", "remount,bind,ro", locked.folder / "state")
    (jammed.folder / "tidemesh.toml.held/previous").mkdir()
    assert "1 of 3 routers have not staged wider, such as: r1" in refusal_to_switch(desk, "wider")
    desk.ctl("switch", "wider", "--force")
    jammed.daemon.wait_for_output("does not switch")
    holds_for("both keep running", lambda: locked.daemon.running() and jammed.daemon.running(), 3)
    assert jammed.ctl("status")["routers"] == 2


def test_a_held_router_waits_for_its_disk(net: Network) -> None:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    router.kill()
    router.run("mount", "-t", "tmpfs", "tmpfs", router.folder / "state")
    start_as_it_is(router)
    holds_for("it does not start", lambda: router.attempt(BUILD / "tidemeshctl", "status").returncode != 0, 2)
    router.run("umount", router.folder / "state")
    assert running(router) == (SMALL, HELD)


def test_a_release_just_before_a_stop_is_saved(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    phone = net.phone("phone", router)
    address = phone.lease()
    fields = bytes([1, 1, 6, 0]) + bytes(8) + socket.inet_aton(address) + bytes(12)
    fields += bytes.fromhex(phone.mac.replace(":", "")).ljust(208, b"\0")
    phone.send_udp(address, GATEWAY, fields + bytes([99, 130, 83, 99, 53, 1, 7, 255]), port=67)

    def leased() -> bool:
        return any(lease["holder"] for lease in router.ctl("leases"))

    wait_for("the release", lambda: not leased())
    router.stop()
    net.start(router)
    assert not leased()


def test_the_recipe_adds_a_key_to_any_file_and_clean_needs_none(net: Network) -> None:
    router, _ = net.line(2)
    router.write("key", KEY + "  # no line's end")
    recipe, = re.findall(r"\(umask.*\)", (SOURCE / "packaging/tidemesh.toml").read_text())
    router.run("sh", "-c", recipe.replace("/etc/tidemesh", str(router.folder)))
    net.start(router)
    assert len(router.ctl("routers")[0]["keys"]) == 2
    router.stop()
    (router.folder / "key").unlink()
    assert tidemeshd(router, "--clean") == "" and "tidemesh0" not in router.run("ip link")


@pytest.mark.long
def test_a_backup_does_not_bring_the_hold_back(net: Network) -> None:
    router, _ = started(net, 2)
    state, backup = router.folder / "state", router.folder / "backup"
    stage_a_wider_pool(router)
    shutil.copytree(state, backup)
    router.ctl("switch", "wider", "--force")
    restart_after_switch(router)
    assert running(router) == (WIDE, "tidemeshd")
    for on_trial in [True, False]:
        if not on_trial:
            wait_for("the copies to go", lambda: not any(state.glob("held/*/*")), 60)
        router.stop()
        shutil.copytree(backup, state, dirs_exist_ok=True)
        start_as_it_is(router)
        assert running(router) == (WIDE, "tidemeshd")


def test_nor_when_it_takes_the_whole_folders_place_during_the_trial(net: Network) -> None:
    router, _ = started(net, 2)
    state, backup = router.folder / "state", router.folder / "backup"
    stage_a_wider_pool(router)
    shutil.copytree(state, backup)
    router.ctl("switch", "wider", "--force")
    restart_after_switch(router)
    assert running(router) == (WIDE, "tidemeshd")
    router.stop()
    shutil.rmtree(state)
    shutil.copytree(backup, state)
    start_as_it_is(router)
    assert running(router) == (WIDE, "tidemeshd")
    # The trial goes on, and its way back lasts.
    (router.folder / "key").unlink()
    crash(router)
    restart_after_switch(router)
    assert running(router) == (SMALL, HELD)


def test_the_next_change_is_held_after_such_a_restore_under_a_running_daemon(net: Network) -> None:
    router, _ = started(net, 2)
    state, backup = router.folder / "state", router.folder / "backup"
    assert tidemeshd(router, "--hold") == ""
    shutil.copytree(state, backup)
    assert tidemeshd(router, "--stage", "first") == ""
    router.ctl("switch", "first", "--force")
    restart_after_switch(router)
    router.wait_ready()
    with router.paused():
        shutil.rmtree(state)
        shutil.copytree(backup, state)
    assert "not held" in tidemeshd(router, "--stage", "second")
    stage_a_wider_pool(router)
    crash(router)
    assert running(router) == (SMALL, HELD)


def test_switch_asks_again_however_fresh_the_last_survey(net: Network) -> None:
    routers = started(net, 5, link_kbps=64)  # so that a survey is used again for long
    for router in routers:
        stage_a_wider_pool(router)
    assert {row["staged"] for row in routers[0].ctl("routers")} == {"wider"}
    routers[3].configure(lease_s=900)
    assert "such as: r3" in refusal_to_switch(routers[0], "wider")


def test_switch_is_refused_where_most_of_the_district_is_out_of_reach(net: Network) -> None:
    desk, *_ = started(net, 4)
    stage_a_wider_pool(desk)
    wait_for("the others to be on its disk", lambda: (desk.folder / "state/leases").stat().st_size > 0)
    desk.stop()
    net.cut_off(desk)
    start_as_it_is(desk)
    wait_for("it to answer", lambda: desk.attempt(BUILD / "tidemeshctl", "status").returncode == 0)
    assert "--force" in refusal_to_switch(desk, "wider")
    desk.wait_ready()
    assert "3 of the 4 routers" in refusal_to_switch(desk, "wider")


@pytest.mark.parametrize("change", [{}, {"mac_algorithm": "hmac-sha256"}], ids=["pool", "mac"])
def test_a_router_that_missed_two_switches_follows_the_first(net: Network, change: dict[str, object]) -> None:
    *district, late = routers = started(net, 3)
    for router in routers:
        assert tidemeshd(router, "--hold") == ""
        router.configure(pool=WIDE, **change)
        assert tidemeshd(router, "--stage", "first") == ""
    late.kill()
    wait_for("it to be missed", lambda: district[0].number("routers") == 2)
    for label in ["first", "second"]:
        district[0].ctl("switch", label)
        restart_after_switch(*district)
        net.settle(*district)
        for router in district:
            assert tidemeshd(router, "--hold") == "" and "new label" in tidemeshd(router, "--stage", "first")
            assert tidemeshd(router, "--stage=second" if label == "first" else "--release") == ""
    start_as_it_is(late)
    restart_after_switch(late)
    net.settle(*routers)


def miss_a_switch(net: Network, off: bool, change: Callable[[Router], object]) -> list[Router]:
    """The last of the routers misses it, and has just come back."""
    *district, late = routers = started(net, 3)
    for router in routers:
        assert tidemeshd(router, "--hold") == ""
        change(router)
        assert tidemeshd(router, "--stage", "next") == ""
    late.kill() if off else net.links[-1].cut()
    wait_for("it to be missed", lambda: district[0].number("routers") == 2)
    district[0].ctl("switch", "next")
    restart_after_switch(*district)
    net.settle(*district)
    start_as_it_is(late) if off else net.links[-1].mend()
    return routers


@pytest.mark.parametrize("off, key_file", [(False, "key"), (True, "key"), (True, "new-key")])
def test_a_router_that_missed_a_change_of_key_follows(net: Network, off: bool, key_file: str) -> None:
    routers = miss_a_switch(net, off, lambda each: each.configure(key_file=each.write(key_file, OTHER_KEY)))
    restart_after_switch(routers[-1])
    net.settle(*routers)


def end_authentication(router: Router) -> None:
    router.configure(authentication=False, key_file=None)


@pytest.mark.parametrize("off", [False, True])
def test_a_router_that_missed_the_end_of_authentication_follows(net: Network, off: bool) -> None:
    routers = miss_a_switch(net, off, end_authentication)
    restart_after_switch(routers[-1])
    net.settle(*routers)


def test_a_router_without_the_key_cannot_order_the_end_of_authentication(net: Network) -> None:
    router, outsider = net.line(2, pool=SMALL)
    outsider.settings["key_file"] = outsider.write("other-key", OTHER_KEY)
    for each in [router, outsider]:
        install(each)
        net.start(each)
        assert tidemeshd(each, "--hold") == ""
        end_authentication(each)
        assert tidemeshd(each, "--stage", "next") == ""
    outsider.ctl("switch", "next", "--force")
    restart_after_switch(outsider)
    wait_for("its Hellos", lambda: bool(router.ctl("status")["counters"].get("babel_no_mac")))
    holds_for("the router stays", router.daemon.running, 8)


def switched_alone(net: Network) -> Router:
    router, _ = started(net, 2)
    stage_a_wider_pool(router)
    router.ctl("switch", "wider", "--force")
    restart_after_switch(router)
    return router


def test_a_router_whose_new_program_keeps_crashing_goes_back_to_its_copies(net: Network) -> None:
    router = switched_alone(net)
    for _ in range(4):
        assert running(router) == (WIDE, "tidemeshd")
        crash(router)
    assert running(router) == (WIDE, "tidemeshd")
    crash(router)
    restart_after_switch(router)
    assert running(router) == (SMALL, HELD) and router.ctl("status")["staged"] is None


def test_restarts_and_a_few_crashes_do_not_undo_a_switch(net: Network) -> None:
    router = switched_alone(net)
    for _ in range(3):
        assert running(router) == (WIDE, "tidemeshd")
        router.stop()
        start_as_it_is(router)
        assert running(router) == (WIDE, "tidemeshd")
        crash(router)
    assert running(router) == (WIDE, "tidemeshd")


def test_a_router_follows_an_order_that_full_disks_lost_though_it_is_staged_later(net: Network) -> None:
    *district, late = routers = net.line(3, pool=SMALL)
    for router in routers:
        install(router)
        (router.folder / "state").mkdir()
        size = 2 * (BUILD / "tidemeshd").stat().st_size
        router.run("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", router.folder / "state")
    net.start(*routers)
    for router in district:
        stage_a_wider_pool(router)
        router.attempt("dd", "if=/dev/zero", f"of={router.folder}/state/filler")
    district[0].ctl("switch", "wider", "--force")
    late.kill()
    restart_after_switch(*district)
    late.run("rm", "-f", late.folder / "state/notices")
    start_as_it_is(late)
    late.daemon.wait_for_output("different pool")
    stage_a_wider_pool(late)
    restart_after_switch(late)
    net.settle(*routers)
